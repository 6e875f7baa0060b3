package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.LittleEndian;

/** Reads and verifies consecutive buckets of a run. */
final class BucketReader {
  private static final int BUFFER_BYTES = 32 << 10;
  private static final int MAX_READ_AHEAD_BYTES = 4 << 20;

  private final RunFile file;
  private final long start;
  private final long end;
  private byte[] buffer;

  /** The file offset of {@code buffer[0]}. */
  private long bufferPosition;

  private long fetchedEnd;
  private int bufferLength;
  private int bucketStart;
  private int bucketEnd;

  /** The file offsets {@code start} and {@code end} are boundaries of buckets. */
  BucketReader(RunFile file, long start, long end) {
    this.file = file;
    this.start = start;
    this.end = end;
    this.buffer = new byte[Math.clamp(end - start, 0, BUFFER_BYTES)];
    this.bufferPosition = start;
  }

  /** Throws unless {@code data[start..end)} is an intact bucket, including its header. */
  static void verifyBucket(RunFile file, byte[] data, int start, int end) {
    int length = end - start - RunLayout.BUCKET_HEADER_BYTES;
    int flags = LittleEndian.getInt(data, start) & RunLayout.PACKED_FLAG;
    // No bucket is empty, and zeroed bytes would pass as an empty one.
    if (length <= 0
        || LittleEndian.getInt(data, start) != (length | flags)
        || LittleEndian.getInt(data, start + Integer.BYTES)
            != (BatchCodec.computeChecksum(data, end - length, length) ^ flags)) {
      throw file.discardCorruptCopy("bucket");
    }
  }

  /** Returns whether the bucket whose header is at {@code data[start]} is packed. */
  static boolean isPacked(byte[] data, int start) {
    return (LittleEndian.getInt(data, start) & RunLayout.PACKED_FLAG) != 0;
  }

  /** Moves to the next bucket, or returns false at the end. */
  boolean readBucket() {
    bucketStart = bucketEnd;
    if (bufferPosition + bucketStart == end) {
      return false;
    }
    fillBuffer(RunLayout.BUCKET_HEADER_BYTES);
    long length = LittleEndian.getInt(buffer, bucketStart) & ~RunLayout.PACKED_FLAG;
    fillBuffer(RunLayout.BUCKET_HEADER_BYTES + length);
    bucketEnd = getContentStart() + (int) length;
    verifyBucket(file, buffer, bucketStart, bucketEnd);
    return true;
  }

  boolean isBucketPacked() {
    return isPacked(buffer, bucketStart);
  }

  /** Returns the array with the current bucket, which is valid until the next one is read. */
  byte[] getData() {
    return buffer;
  }

  int getContentStart() {
    return bucketStart + RunLayout.BUCKET_HEADER_BYTES;
  }

  int getContentEnd() {
    return bucketEnd;
  }

  /** Makes {@code requiredBytes} available from {@code bucketStart}. */
  private void fillBuffer(long requiredBytes) {
    if (requiredBytes <= bufferLength - bucketStart) {
      return;
    }
    bufferPosition += bucketStart;
    bucketStart = 0;
    if (requiredBytes > end - bufferPosition) {
      throw file.discardCorruptCopy("bucket");
    }
    if (requiredBytes > buffer.length) {
      buffer = new byte[Math.toIntExact(requiredBytes)];
    }
    bufferLength = (int) Math.min(buffer.length, end - bufferPosition);
    if (bufferPosition + bufferLength > fetchedEnd) {
      // The read-ahead grows with the scan, so that a short one fetches little.
      long readAheadBytes = Math.min(MAX_READ_AHEAD_BYTES, 4 * (bufferPosition - start));
      fetchedEnd = Math.min(end, bufferPosition + bufferLength + readAheadBytes);
      file.fetchRange(bufferPosition, fetchedEnd);
    }
    file.readFully(bufferPosition, buffer, bufferLength);
  }
}
