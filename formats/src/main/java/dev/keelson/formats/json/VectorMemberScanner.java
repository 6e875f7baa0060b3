package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.formats.io.BufferPool;
import java.util.Arrays;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops of {@link GroupScanner} for one prefix, on vectors. Each lane has a range of valid
 * bytes: one byte for a lane of the prefix, and the bytes of a value for the others. So one
 * comparison verifies the prefix and finds the end of the value. A byte is in its lane's range
 * unless {@code (byte ^ flip) + bias > limit}, where the bias moves the range's start to -128.
 */
final class VectorMemberScanner {
  static final int VECTOR_BYTES = 32;

  /** The first byte of the value is in the first vector too. */
  static final int MAX_PREFIX_LENGTH = VECTOR_BYTES - 1;

  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_256;

  /** Exchanges the quote with the space, which makes it adjacent to the control characters. */
  private static final byte TEXT_FLIP = 2;

  private static final byte MIN_FLIPPED_TEXT = '!';

  // The offsets of the vectors in ranges.
  private static final int INTEGER_BIASES = 0;
  private static final int INTEGER_LIMITS = VECTOR_BYTES;
  private static final int STRING_BIASES = 2 * VECTOR_BYTES;
  private static final int STRING_LIMITS = 3 * VECTOR_BYTES;

  private final byte[] ranges = new byte[4 * VECTOR_BYTES];
  private final int prefixLength;

  VectorMemberScanner(byte[] prefix) {
    prefixLength = prefix.length;
    for (int lane = 0; lane < prefixLength; lane++) {
      setRange(INTEGER_BIASES + lane, prefix[lane], prefix[lane]);
      setRange(STRING_BIASES + lane, prefix[lane] ^ TEXT_FLIP, prefix[lane] ^ TEXT_FLIP);
    }
    setRange(INTEGER_BIASES + prefixLength, '1', '9');
    setRange(STRING_BIASES + prefixLength, '"' ^ TEXT_FLIP, '"' ^ TEXT_FLIP);
    for (int lane = prefixLength + 1; lane < VECTOR_BYTES; lane++) {
      setRange(INTEGER_BIASES + lane, '0', '9');
      setRange(STRING_BIASES + lane, MIN_FLIPPED_TEXT, Byte.MAX_VALUE);
    }
  }

  private void setRange(int biasIndex, int minValue, int maxValue) {
    ranges[biasIndex] = (byte) (Byte.MIN_VALUE - minValue);
    ranges[biasIndex + VECTOR_BYTES] = (byte) (Byte.MIN_VALUE + maxValue - minValue);
  }

  /** Returns a call for {@code VectorWarmUp}, in which each loop ends in each possible way. */
  static Runnable createSampleCall() {
    String[] values = {
      "1,",
      "12}",
      "0,",
      "1.5,",
      "\"a\"",
      "\"" + "a".repeat(2 * VECTOR_BYTES) + "\"",
      "1.",
      "\"\\",
      "1,"
    };
    StringBuilder text = new StringBuilder();
    int[] starts = new int[values.length];
    for (int index = 0; index < values.length; index++) {
      starts[index] = text.length();
      text.append(':').append(values[index]);
    }
    byte[] bytes =
        Arrays.copyOf(text.toString().getBytes(UTF_8), text.length() + BufferPool.PADDING_BYTES);
    int[] positions = new int[starts.length];
    long[] tokens = new long[starts.length];
    VectorMemberScanner scanner = new VectorMemberScanner(new byte[] {':'});
    return () -> {
      for (int index = 0; index < starts.length; index++) {
        int endIndex = Math.min(starts.length, index + 2 + index % 3);
        System.arraycopy(starts, 0, positions, 0, starts.length);
        var _ = scanner.scanUnsignedNumbers(bytes, positions, index, endIndex, tokens, 0);
        System.arraycopy(starts, 0, positions, 0, starts.length);
        var _ = scanner.scanPlainStrings(bytes, positions, index, endIndex, tokens, 0);
      }
    };
  }

  // Both loops advance the positions from startIndex on, and return the index of the first object
  // that they cannot scan.

  int scanUnsignedNumbers(
      byte[] bytes, int[] positions, int startIndex, int endIndex, long[] tokens, int slotShift) {
    ByteVector biases = ByteVector.fromArray(BYTES, ranges, INTEGER_BIASES);
    ByteVector limits = ByteVector.fromArray(BYTES, ranges, INTEGER_LIMITS);
    for (int index = startIndex; index < endIndex; index++) {
      int position = positions[index];
      int start = position + prefixLength;
      ByteVector member = ByteVector.fromArray(BYTES, bytes, position);
      int end = position + member.add(biases).compare(GT, limits).firstTrue();
      if (end <= start) {
        if (((end ^ start) | (bytes[start] ^ '0')) != 0) {
          return index;
        }
        end++;
      }
      if (bytes[end] == '.') {
        end = skipFraction(bytes, end);
      }
      if (bytes[end] != ',' && bytes[end] != '}') {
        return index;
      }
      tokens[slotShift + index] = Tokens.createUnquoted(start, end);
      positions[index] = end;
    }
    return endIndex;
  }

  /** Skips a point and 1 to 16 digits. Without a digit, it returns {@code pointOffset}. */
  private static int skipFraction(byte[] bytes, int pointOffset) {
    int firstCount = countDigits(bytes, pointOffset + 1);
    int count = firstCount + countDigits(bytes, pointOffset + 1 + firstCount);
    return pointOffset + count + Integer.signum(count);
  }

  private static int countDigits(byte[] bytes, int offset) {
    return ByteSearch.getFirstIndex(ByteSearch.matchNonDigit(LittleEndian.getLong(bytes, offset)));
  }

  int scanPlainStrings(
      byte[] bytes, int[] positions, int startIndex, int endIndex, long[] tokens, int slotShift) {
    ByteVector biases = ByteVector.fromArray(BYTES, ranges, STRING_BIASES);
    ByteVector limits = ByteVector.fromArray(BYTES, ranges, STRING_LIMITS);
    ByteVector flips = ByteVector.broadcast(BYTES, TEXT_FLIP);
    ByteVector backslashes = ByteVector.broadcast(BYTES, (byte) '\\');
    ByteVector minimums = ByteVector.broadcast(BYTES, MIN_FLIPPED_TEXT);
    for (int index = startIndex; index < endIndex; index++) {
      int offset = positions[index];
      int start = offset + prefixLength + 1;
      ByteVector member = ByteVector.fromArray(BYTES, bytes, offset);
      long stops =
          member.lanewise(XOR, flips).add(biases).compare(GT, limits).toLong()
              | member.eq(backslashes).toLong();
      while (stops == 0) {
        offset += VECTOR_BYTES;
        ByteVector text = ByteVector.fromArray(BYTES, bytes, offset);
        stops = text.lanewise(XOR, flips).lt(minimums).toLong() | text.eq(backslashes).toLong();
      }
      int end = offset + Long.numberOfTrailingZeros(stops);
      if (end < start || bytes[end] != '"') {
        return index;
      }
      tokens[slotShift + index] = Tokens.createDelimited(start, end);
      positions[index] = end + 1;
    }
    return endIndex;
  }
}
