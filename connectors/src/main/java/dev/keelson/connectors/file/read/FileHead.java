package dev.keelson.connectors.file.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.formats.text.TextInput;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The first bytes of a monitored file, which identify it under any name and compression. */
final class FileHead {
  static final int MAX_LENGTH = 1024;

  private final byte[] storedBytes;
  private final byte[] text;
  private final int firstLineChecksum;
  private final List<Integer> prefixChecksums;

  private FileHead(byte[] storedBytes, byte[] text) {
    this.storedBytes = storedBytes;
    this.text = text;
    firstLineChecksum = computeFirstLineChecksum(text);
    prefixChecksums = computePrefixChecksums(text);
  }

  static FileHead readHead(MonitoredPath directory, ObjectMetadata file) {
    byte[] storedBytes = new byte[(int) Math.min(file.length(), MAX_LENGTH)];
    if (storedBytes.length > 0) {
      directory
          .store()
          .readRange(directory.getReadableVersion(file), 0, ByteBuffer.wrap(storedBytes));
    }
    if (storedBytes.length == 0 || directory.files().isSplittable(file)) {
      return new FileHead(storedBytes, storedBytes);
    }
    try (TextInput input = directory.files().openFile(file, 0, MAX_LENGTH)) {
      int length = input.hasBytes() ? Math.min(input.getLimit(), MAX_LENGTH) : 0;
      return new FileHead(storedBytes, Arrays.copyOf(input.getBuffer(), length));
    }
  }

  /** Returns whether a line without a line feed is blank or a JSON object. It needs padding. */
  static boolean isCompleteRecord(byte[] paddedBytes, int start, int end) {
    try {
      if (!ByteSearch.isBlank(paddedBytes, start, end)) {
        new JsonDecoder(List.of()).decodeRecord(paddedBytes, start, end);
      }
      return true;
    } catch (KeelsonException e) {
      return false;
    }
  }

  /** Returns whether appending to the file cannot change {@link #getFirstLineChecksum}. */
  boolean hasFirstLine() {
    if (text.length == MAX_LENGTH || findFirstLineEnd(text) < text.length) {
      return true;
    }
    int start = Bytes.indexOf(text, (byte) '{');
    return start >= 0
        && isCompleteRecord(
            Arrays.copyOf(text, text.length + BufferPool.PADDING_BYTES), start, text.length);
  }

  /** Returns whether the file's text before {@code endOffset} is one short line. */
  boolean hasSingleLineBefore(long endOffset) {
    int end = (int) Math.min(endOffset, text.length);
    int lineEnd = Math.min(findFirstLineEnd(text), end);
    return end < MAX_LENGTH
        && hasFirstLine()
        && new String(text, lineEnd, end - lineEnd, UTF_8).isBlank();
  }

  /** Returns the length of the file's text, up to {@link #MAX_LENGTH}. */
  int getLength() {
    return text.length;
  }

  int getChecksum() {
    return BatchCodec.computeChecksum(text, 0, text.length);
  }

  int getFirstLineChecksum() {
    return firstLineChecksum;
  }

  private static int computeFirstLineChecksum(byte[] text) {
    int end = findFirstLineEnd(text);
    while (end > 0 && Character.isWhitespace(text[end - 1])) {
      end--;
    }
    return BatchCodec.computeChecksum(text, 0, end);
  }

  boolean matchesPosition(FilePosition position) {
    return position.hasFirstLineChecksum()
        ? hasHead(text, position) && position.getFirstLineChecksum() == getFirstLineChecksum()
        : hasHead(text, position) || hasHead(storedBytes, position);
  }

  /** Returns {@code position} with this head. */
  FilePosition.Builder applyToPosition(FilePosition position) {
    return position.toBuilder()
        .setHeadLength(text.length)
        .setHeadChecksum(getChecksum())
        .setFirstLineChecksum(getFirstLineChecksum())
        .clearPrefixChecksums()
        .addAllPrefixChecksums(listPrefixChecksums());
  }

  boolean isBlank() {
    return text.length < MAX_LENGTH && new String(text, UTF_8).isBlank();
  }

  /** Returns whether {@code position} is within a first line that the file has continued since. */
  boolean continuesFirstLine(FilePosition position) {
    return position.hasFirstLineChecksum()
        && hasHead(text, position)
        && position.getFirstLineChecksum() != getFirstLineChecksum();
  }

  /**
   * Returns whether the file is shorter than the head of {@code position}, and may be its start.
   */
  boolean mayBeStartOf(FilePosition position) {
    if (text.length >= position.getHeadLength()
        || position.getFirstLineChecksum() != getFirstLineChecksum()) {
      return false;
    }
    List<Integer> checksums = listPrefixChecksums();
    int count = Math.min(checksums.size(), position.getPrefixChecksumsCount());
    return checksums.subList(0, count).equals(position.getPrefixChecksumsList().subList(0, count));
  }

  /** Returns the checksums of the first 2, 4, 8 and so on complete lines. */
  List<Integer> listPrefixChecksums() {
    return prefixChecksums;
  }

  private static List<Integer> computePrefixChecksums(byte[] text) {
    List<Integer> checksums = new ArrayList<>();
    for (int index = 0, lineCount = 0; index < text.length; index++) {
      if (text[index] == '\n' && ++lineCount == 2 << checksums.size()) {
        checksums.add(BatchCodec.computeChecksum(text, 0, index));
      }
    }
    return checksums;
  }

  private static boolean hasHead(byte[] bytes, FilePosition position) {
    return bytes.length >= position.getHeadLength()
        && BatchCodec.computeChecksum(bytes, 0, position.getHeadLength())
            == position.getHeadChecksum();
  }

  /** Returns the end of the first line that is not blank. */
  private static int findFirstLineEnd(byte[] text) {
    int end = 0;
    while (end < text.length && Character.isWhitespace(text[end])) {
      end++;
    }
    while (end < text.length && text[end] != '\n') {
      end++;
    }
    return end;
  }
}
