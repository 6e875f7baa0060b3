package dev.keelson.master.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A Bloom filter, by default of at most 1 MiB, with 2% false positives at a million ids. Its size
 * and hash functions are part of the log's format. Not thread-safe.
 */
final class RequestIdFilter {
  static final int DEFAULT_BIT_COUNT = 1 << 23;
  private static final int HASH_COUNT = 5;

  private final BitSet bits;
  private final int bitCount;

  RequestIdFilter(ByteString encodedBits) {
    this(encodedBits, DEFAULT_BIT_COUNT);
  }

  /** {@code bitCount} is a power of two. */
  RequestIdFilter(ByteString encodedBits, int bitCount) {
    this.bits = BitSet.valueOf(encodedBits.toByteArray());
    this.bitCount = bitCount;
  }

  /** Returns whether false positives have reached 0.1%. */
  boolean isQuarterFull() {
    return bits.cardinality() >= bitCount / 4;
  }

  void addId(String requestId) {
    computeBitIndexes(requestId).forEach(bits::set);
  }

  boolean mayContainId(String requestId) {
    return computeBitIndexes(requestId).allMatch(bits::get);
  }

  ByteString encodeBits() {
    return ByteString.copyFrom(bits.toByteArray());
  }

  private IntStream computeBitIndexes(String requestId) {
    ByteBuffer digest = ByteBuffer.wrap(Hashing.sha256().hashString(requestId, UTF_8).asBytes());
    return IntStream.range(0, HASH_COUNT)
        .map(index -> digest.getInt(index * Integer.BYTES) & (bitCount - 1));
  }
}
