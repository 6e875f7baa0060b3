package dev.keelson.connectors.file.read;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.connector.FilePosition;
import java.util.Optional;

/** What a {@link DirectoryScanner} passes to its reader. A key names a position in checkpoints. */
sealed interface ScanEvent {
  /** Whole lines of a file, in {@code bytes[0..length)}, and the file's position after them. */
  @SuppressWarnings("ArrayRecordComponent") // Events are never compared.
  record Lines(String key, byte[] bytes, int length, FilePosition position) implements ScanEvent {}

  /** A file has moved or is missing. An empty position removes the key. */
  record PositionChange(String key, ByteString position) implements ScanEvent {}

  /** The rest of a file can no longer be read, and its position is removed. */
  record LostInput(String key, FilePosition position, String reason) implements ScanEvent {}

  /**
   * Follows the other events of a scan.
   *
   * @param deferralCause why the scan has left some input for a later scan, if it has
   */
  record ScanEnd(long startTimeMillis, Optional<String> deferralCause) implements ScanEvent {}
}
