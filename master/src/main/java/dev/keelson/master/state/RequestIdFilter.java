package dev.keelson.master.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * A Bloom filter of at most 1 MiB, with 2% false positives at a million ids. Its size and hash
 * functions are part of the log's format. Not thread-safe.
 */
final class RequestIdFilter {
  private static final int BIT_COUNT = 1 << 23;
  private static final int HASH_COUNT = 5;

  private final BitSet bits;

  RequestIdFilter(ByteString encodedBits) {
    bits = BitSet.valueOf(encodedBits.toByteArray());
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

  private static IntStream computeBitIndexes(String requestId) {
    ByteBuffer digest = ByteBuffer.wrap(Hashing.sha256().hashString(requestId, UTF_8).asBytes());
    return IntStream.range(0, HASH_COUNT)
        .map(index -> digest.getInt(index * Integer.BYTES) & (BIT_COUNT - 1));
  }
}
