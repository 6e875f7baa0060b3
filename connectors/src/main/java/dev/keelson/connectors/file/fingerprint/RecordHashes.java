package dev.keelson.connectors.file.fingerprint;

import com.google.common.hash.Hashing;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.json.AdjacentObjects;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.formats.text.TextInput;
import java.util.Arrays;
import java.util.List;

/**
 * The hashes and offsets of consecutive records. A record is a line that is not blank, without the
 * whitespace and the byte order mark around it. The hashes of a file's first {@link
 * #HEAD_RECORD_COUNT} records are its <em>head</em>, which any copy of its text has too.
 */
public final class RecordHashes {
  public static final int HEAD_RECORD_COUNT = 16;

  private static final int EXPECTED_HEAD_BYTES = 64 << 10;
  private static final int EXPECTED_TAIL_BYTES = 16 << 10;
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private final long[] hashes;
  private final long[] endOffsets;
  private int recordCount;

  private RecordHashes(int maxRecordCount) {
    hashes = new long[maxRecordCount];
    endOffsets = new long[maxRecordCount];
  }

  /** Hashes up to {@link #HEAD_RECORD_COUNT} complete records of {@code file}. */
  public static RecordHashes readHead(ListedFile file, long startOffset) {
    RecordHashes head = new RecordHashes(HEAD_RECORD_COUNT);
    try (TextInput input = file.openText(startOffset, startOffset + EXPECTED_HEAD_BYTES)) {
      while (head.recordCount < HEAD_RECORD_COUNT && input.hasBytes()) {
        int end = input.findLineEnd();
        if (end < input.getLimit() || isCompleteRecord(input.getBuffer(), input.getOffset(), end)) {
          head.addLine(input, input.getOffset(), end);
        }
        input.skipLine();
      }
    }
    return head;
  }

  /** Reads {@code file} until it finds two consecutive records with {@code tailHash}. */
  public static boolean containsTail(ListedFile file, long tailHash) {
    long currentHash = 0;
    RecordHashes line = new RecordHashes(1);
    try (TextInput input = file.openText(0, Long.MAX_VALUE)) {
      while (currentHash != tailHash && input.hasBytes()) {
        int end = input.findLineEnd();
        line.recordCount = 0;
        line.addLine(input, input.getOffset(), end);
        currentHash = line.extendTailHash(currentHash);
        input.skipLine();
      }
    }
    return tailHash != 0 && currentHash == tailHash;
  }

  /** Hashes the lines in {@code bytes}, which start at {@code fileOffset}. */
  public static RecordHashes hashLines(byte[] bytes, int[] lineEnds, long fileOffset) {
    RecordHashes records = new RecordHashes(lineEnds.length);
    int start = 0;
    for (int lineEnd : lineEnds) {
      records.addLine(bytes, start, lineEnd, fileOffset);
      start = lineEnd + 1;
    }
    return records;
  }

  /** Returns whether a line without a line feed is blank or JSON objects. It needs padding. */
  public static boolean isCompleteRecord(byte[] paddedBytes, int start, int end) {
    try {
      int recordStart = findRecordStart(paddedBytes, start, end);
      if (recordStart < end) {
        new JsonDecoder(List.of())
            .decodeRecord(
                paddedBytes, AdjacentObjects.findLastStart(paddedBytes, recordStart, end), end);
      }
      return true;
    } catch (KeelsonException e) {
      return false;
    }
  }

  /** Returns whether one of two heads starts with the other. */
  public static boolean areCompatible(long[] head, long[] otherHead) {
    int length = Math.min(head.length, otherHead.length);
    return Arrays.equals(head, 0, length, otherHead, 0, length);
  }

  /** Returns whether {@code hashes} are as many as a full head has, and all differ. */
  public static boolean isDistinctive(long[] hashes) {
    return Arrays.stream(hashes).distinct().count() == HEAD_RECORD_COUNT;
  }

  /**
   * Returns the long tail hash of a file. It is 0 unless the last records are {@linkplain
   * #isDistinctive distinctive}. A file that is not plain text is decoded from its start.
   */
  public static long readLongTailHash(ListedFile file) {
    long length = file.isPlainText() ? file.metadata().length() : Long.MAX_VALUE;
    for (long byteCount = EXPECTED_TAIL_BYTES; ; byteCount *= 16) {
      long startOffset = file.isPlainText() ? Math.max(0, length - byteCount) : 0;
      RecordHashes tail = new RecordHashes(HEAD_RECORD_COUNT + 1);
      try (TextInput input = file.openText(startOffset, length)) {
        if (startOffset > 0) {
          input.skipLine();
        }
        while (input.hasBytes()) {
          int end = input.findLineEnd();
          tail.addLine(input, input.getOffset(), end);
          if (tail.recordCount > HEAD_RECORD_COUNT) {
            System.arraycopy(tail.hashes, 1, tail.hashes, 0, --tail.recordCount);
          }
          input.skipLine();
        }
      }
      if (tail.recordCount == HEAD_RECORD_COUNT || startOffset == 0) {
        return isDistinctive(tail.getHead(0)) ? tail.extendLongTailHash(0) : 0;
      }
    }
  }

  /** As {@link #extendTailHash}, for the last {@link #HEAD_RECORD_COUNT} records. */
  public long extendLongTailHash(long tailHash) {
    return extendHash(tailHash, HEAD_RECORD_COUNT);
  }

  /** Returns the hash of the last two records, after these follow a text with {@code tailHash}. */
  public long extendTailHash(long tailHash) {
    return extendHash(tailHash, 2);
  }

  /** Each record shifts the earlier ones, so that only the last {@code tailRecordCount} count. */
  private long extendHash(long tailHash, int tailRecordCount) {
    long result = tailHash;
    for (int index = Math.max(0, recordCount - tailRecordCount); index < recordCount; index++) {
      result = (result << (Long.SIZE / tailRecordCount)) + hashes[index];
    }
    return result;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public long getHash(int recordIndex) {
    return hashes[recordIndex];
  }

  /** Returns the offset in the file's text after the record's last byte. */
  public long getEndOffset(int recordIndex) {
    return endOffsets[recordIndex];
  }

  /** Returns the head of a file that would start at the record {@code startIndex}. */
  public long[] getHead(int startIndex) {
    return Arrays.copyOfRange(
        hashes, startIndex, Math.min(recordCount, startIndex + HEAD_RECORD_COUNT));
  }

  /** Returns the hashes of the records that end at or before {@code endOffset}. */
  public List<Long> listHashesBefore(long endOffset) {
    int count = 0;
    while (count < recordCount && endOffsets[count] <= endOffset) {
      count++;
    }
    return Arrays.stream(hashes, 0, count).boxed().toList();
  }

  private void addLine(TextInput input, int lineStart, int lineEnd) {
    addLine(input.getBuffer(), lineStart, lineEnd, input.getPosition() - input.getOffset());
  }

  private void addLine(byte[] bytes, int lineStart, int lineEnd, long fileOffset) {
    int start = findRecordStart(bytes, lineStart, lineEnd);
    int end = lineEnd;
    while (end > start && isWhitespace(bytes[end - 1])) {
      end--;
    }
    if (start == end) {
      return;
    }
    // Checkpoints store the hashes, so the function must never change.
    hashes[recordCount] =
        Hashing.farmHashFingerprint64().hashBytes(bytes, start, end - start).asLong();
    endOffsets[recordCount++] = fileOffset + end;
  }

  private static int findRecordStart(byte[] bytes, int lineStart, int end) {
    int markEnd = Math.min(end, lineStart + BYTE_ORDER_MARK.length);
    int start =
        Arrays.equals(bytes, lineStart, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
            ? markEnd
            : lineStart;
    while (start < end && isWhitespace(bytes[start])) {
      start++;
    }
    return start;
  }

  private static boolean isWhitespace(byte value) {
    return value == ' ' || value == '\t' || value == '\r';
  }
}
