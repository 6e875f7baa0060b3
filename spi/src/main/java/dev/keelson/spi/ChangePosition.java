package dev.keelson.spi;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;

/**
 * A reusable view of a value of {@link Changelog#POSITION}. That is an order key, whose unsigned
 * bytes ascend in the database's log, and for PostgreSQL a suffix with the change's transaction.
 *
 * <p>The suffix has the member digests, the commit bound, the transaction id, the count of the
 * digests, the flags and a marker. No order key ends with that marker. Release e39a200f stored
 * positions without a suffix, and compares those with one as plain bytes.
 */
public final class ChangePosition {
  /** The connector had streamed a commit before this change, so it is no initial snapshot. */
  public static final int FOLLOWS_COMMIT = 1;

  /** The database has logged the change as an insertion. */
  public static final int IS_INSERTION = 1 << 1;

  /** The user accepts the change even if it contradicts its key's row. */
  public static final int IS_UNCHECKED = 1 << 2;

  /** A column that the job reads has the placeholder of an unchanged value. */
  public static final int OMITS_VALUE = 1 << 3;

  /** The value digest of a member that is absent, or a NULL array. */
  public static final int MISSING_VALUE = 0;

  /** As {@link #MISSING_VALUE}, where the database's row may have a value that was not logged. */
  public static final int UNVERIFIED_MISSING_VALUE = 1;

  /**
   * Ends the order key of a database that may give several changes of one key the same position, as
   * MySQL does in a compressed transaction. Other order keys end with 0 or 1.
   */
  public static final byte SHARED_POSITION = 2;

  private static final byte MARKER = -1;
  private static final int DIGEST_BYTES = 2 * Integer.BYTES;

  // The distances from the end of the position.
  private static final int FLAGS_DISTANCE = 2;
  private static final int COUNT_DISTANCE = FLAGS_DISTANCE + Short.BYTES;
  private static final int TRANSACTION_DISTANCE = COUNT_DISTANCE + Integer.BYTES;
  private static final int BOUND_DISTANCE = TRANSACTION_DISTANCE + Long.BYTES;

  private byte[] data = {};
  private int start;
  private int keyEnd;
  private int end;

  /** Appends the digest of one member of a row. All digests directly follow the order key. */
  public static void writeDigest(int nameDigest, int valueDigest, ByteWriter output) {
    output.writeInt(nameDigest);
    output.writeInt(valueDigest);
  }

  /** Ends a position whose order key has {@code keyLength} bytes. */
  public static void writeSuffix(
      int keyLength, long commitBound, int transactionId, int flags, ByteWriter output) {
    int digestCount = (output.getSize() - keyLength) / DIGEST_BYTES;
    output.writeLong(commitBound);
    output.writeInt(transactionId);
    output.writeByte(digestCount);
    output.writeByte(digestCount >>> Byte.SIZE);
    output.writeByte(flags);
    output.writeByte(MARKER);
  }

  /** An empty range precedes all positions. The view keeps a reference to {@code newData}. */
  public void setBytes(byte[] newData, int newStart, int newEnd) {
    data = newData;
    start = newStart;
    end = newEnd;
    keyEnd = end;
    if (end - start > BOUND_DISTANCE && data[end - 1] == MARKER) {
      int digestCount = LittleEndian.getInt(data, end - COUNT_DISTANCE) & 0xFFFF;
      keyEnd = end - BOUND_DISTANCE - digestCount * DIGEST_BYTES;
    }
  }

  public void copyView(ChangePosition other) {
    data = other.data;
    start = other.start;
    keyEnd = other.keyEnd;
    end = other.end;
  }

  public int getLength() {
    return end - start;
  }

  public void writeBytes(ByteWriter output) {
    output.writeBytes(data, start, end - start);
  }

  public boolean isEmpty() {
    return start == end;
  }

  public boolean hasSuffix() {
    return keyEnd != end;
  }

  /** Returns whether another change can have an equal position without being a repetition. */
  public boolean mayBeShared() {
    return !isEmpty() && data[keyEnd - 1] == SHARED_POSITION;
  }

  public boolean hasFlag(int flag) {
    return hasSuffix() && (data[end - FLAGS_DISTANCE] & flag) != 0;
  }

  public int compareOrderKey(ChangePosition other) {
    return Arrays.compareUnsigned(data, start, keyEnd, other.data, other.start, other.keyEnd);
  }

  /**
   * Returns the greater of the change's LSN and that of the previous commit. It precedes the
   * change's own commit, so it ascends with the transactions that change one key, which the LSN
   * alone does not. Without a suffix, the order key must be a length, an LSN's digits and a byte.
   */
  public long getCommitBound() {
    if (hasSuffix()) {
      return LittleEndian.getLong(data, end - BOUND_DISTANCE);
    }
    long lsn = 0;
    for (int index = start + 1; index < keyEnd - 1; index++) {
      lsn = 10 * lsn + data[index] - '0';
    }
    return lsn;
  }

  /** Returns false unless both positions have a suffix. */
  public boolean hasSameTransaction(ChangePosition other) {
    return hasSuffix()
        && other.hasSuffix()
        && LittleEndian.getInt(data, end - TRANSACTION_DISTANCE)
            == LittleEndian.getInt(other.data, other.end - TRANSACTION_DISTANCE);
  }

  public int getDigestCount() {
    return hasSuffix() ? (end - BOUND_DISTANCE - keyEnd) / DIGEST_BYTES : 0;
  }

  public int getNameDigest(int digestIndex) {
    return LittleEndian.getInt(data, keyEnd + digestIndex * DIGEST_BYTES);
  }

  public int getValueDigest(int digestIndex) {
    return LittleEndian.getInt(data, keyEnd + digestIndex * DIGEST_BYTES + Integer.BYTES);
  }
}
