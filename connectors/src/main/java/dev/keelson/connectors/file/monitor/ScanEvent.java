package dev.keelson.connectors.file.monitor;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.connector.FilePosition;
import java.util.Map;
import java.util.Optional;

/** What a {@link DirectoryScanner} passes to its reader. */
sealed interface ScanEvent {
  /** The positions that change with this event, by key. An empty position removes its key. */
  Map<String, ByteString> positionChanges();

  default long getTextBytes() {
    return this instanceof Lines lines ? lines.length() : 0;
  }

  /** Whole lines of a file, in {@code bytes[0..length)}, and the file's position after them. */
  @SuppressWarnings("ArrayRecordComponent") // Events are never compared.
  record Lines(
      byte[] bytes,
      int length,
      int[] lineEnds,
      FilePosition position,
      long modificationTimeMillis,
      Map<String, ByteString> positionChanges)
      implements ScanEvent {}

  /** The rest of a file can no longer be read. */
  record LostInput(FilePosition position, String reason, Map<String, ByteString> positionChanges)
      implements ScanEvent {}

  /**
   * Follows the other events of a scan.
   *
   * @param isComplete false if the scan has left complete lines for a later scan
   * @param waitCause why some text has not been read
   */
  record ScanEnd(
      long startTimeMillis,
      boolean isComplete,
      Optional<String> waitCause,
      Map<String, ByteString> positionChanges)
      implements ScanEvent {}
}
