package dev.keelson.formats.parquet;

import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.HexFormat;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Decodes a run of Snappy elements in three passes. The first two parse the elements with vectors
 * of 512 bits, or of 128 and 256 bits on a CPU with only AVX2. The third moves their bytes, and
 * none of its addresses depends on an earlier element. See journal/parquet.md.
 */
final class VectorSnappyDecoder {
  static final boolean IS_WIDE = IntVector.SPECIES_PREFERRED.vectorBitSize() >= 512;
  private static final VectorSpecies<Integer> INTS =
      IS_WIDE ? IntVector.SPECIES_512 : IntVector.SPECIES_256;
  private static final int LANE_COUNT = INTS.length();

  /** AVX2 cannot permute the bytes of a 256-bit vector in one instruction. */
  private static final VectorSpecies<Byte> BYTES =
      IS_WIDE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_128;

  private static final int VECTOR_BYTES = BYTES.length();

  /** A vector holds the tags in a window of this size together with their 2-byte operands. */
  static final int WINDOW_BYTES = VECTOR_BYTES - 2;

  private static final int MOVE_BYTES = 16;

  /** The successor of an element that ends the run: a long literal, or a 4-byte offset. */
  private static final byte END_OF_RUN = Byte.MAX_VALUE;

  private static final ByteVector INDEXES = createBytes(index -> index);
  private static final ByteVector LAST_INDEX = createBytes(_ -> VECTOR_BYTES - 1);
  private static final ByteVector INDEXES_IN_LANE = createBytes(index -> index % Integer.BYTES);
  private static final VectorMask<Byte> IS_AFTER_WINDOW = INDEXES.compare(GE, WINDOW_BYTES);
  private static final VectorMask<Byte> HAS_LANE_BIT_0 = createLaneMask(0);
  private static final VectorMask<Byte> HAS_LANE_BIT_1 = createLaneMask(1);
  private static final VectorMask<Byte> HAS_LANE_BIT_2 = createLaneMask(2);
  private static final VectorMask<Byte> HAS_LANE_BIT_3 = createLaneMask(3);

  // Each rotates a vector by some lanes. The lanes that wrap around have negative indexes.
  private static final IntVector SHIFT_BY_1 = createLaneShift(1);
  private static final IntVector SHIFT_BY_2 = createLaneShift(2);
  private static final IntVector SHIFT_BY_4 = createLaneShift(4);
  private static final IntVector SHIFT_BY_8 = createLaneShift(8);

  /**
   * For each period from 1 to {@link #VECTOR_BYTES}, a vector of the byte indexes modulo that
   * period.
   */
  private static final byte[] PATTERNS = createPatterns();

  /**
   * Per element, its first 4 bytes, and after the second pass the offset of its source. The sign
   * bit then marks an element that one move cannot decode.
   */
  private final int[] sources;

  /** The output offset of each element, and the end of the last one. */
  private final int[] targets;

  private final byte[] windowExits = new byte[VECTOR_BYTES];
  private final int[] inputEnds = new int[LANE_COUNT];

  VectorSnappyDecoder(int maxRunBytes) {
    sources = new int[maxRunBytes / 2 + 4 * LANE_COUNT];
    targets = new int[sources.length];
  }

  /** Returns a call for {@code VectorWarmUp}, which decodes long, short and interrupted runs. */
  static Runnable createSampleCall() {
    // A literal of 1 byte, then a copy of 7 or 32 bytes.
    String shortCopy = "00ff0d10";
    String longCopy = "00ff7e1000";
    String endOfRun = "ff".repeat(2 * VECTOR_BYTES);
    byte[][] inputs =
        Stream.of(
                (shortCopy.repeat(9) + longCopy).repeat(8),
                shortCopy.repeat(20) + endOfRun,
                "00ff" + endOfRun)
            .map(HexFormat.of()::parseHex)
            .toArray(byte[][]::new);
    byte[] output = new byte[4096];
    VectorSnappyDecoder decoder = new VectorSnappyDecoder(output.length);
    return () -> {
      for (byte[] input : inputs) {
        int count = decoder.findElements(input, 0, input.length - Integer.BYTES);
        decoder.computeOffsets(count, output.length / 2, VECTOR_BYTES);
        decoder.moveElements(output, count);
      }
    };
  }

  private static ByteVector createBytes(IntUnaryOperator generator) {
    byte[] values = new byte[VECTOR_BYTES];
    for (int index = 0; index < values.length; index++) {
      values[index] = (byte) generator.applyAsInt(index);
    }
    return ByteVector.fromArray(BYTES, values, 0);
  }

  /** Selects the bytes of the 32-bit lanes whose index has the bit {@code bitIndex} set. */
  private static VectorMask<Byte> createLaneMask(int bitIndex) {
    return createBytes(index -> ((index / Integer.BYTES) >> bitIndex) & 1).eq((byte) 1);
  }

  private static byte[] createPatterns() {
    byte[] patterns = new byte[VECTOR_BYTES * VECTOR_BYTES];
    for (int index = 0; index < patterns.length; index++) {
      patterns[index] = (byte) (index % VECTOR_BYTES % (index / VECTOR_BYTES + 1));
    }
    return patterns;
  }

  private static IntVector createLaneShift(int laneCount) {
    return IntVector.broadcast(INTS, -laneCount).addIndex(1);
  }

  /**
   * Finds the elements whose tags are in the whole windows of {@code input[start..end)}, up to one
   * that ends the run, and returns their count.
   */
  int findElements(byte[] input, int start, int end) {
    int count = 0;
    int firstTagIndex = 0;
    for (int offset = start; offset <= end - WINDOW_BYTES; offset += WINDOW_BYTES) {
      // Every byte is treated as a tag, and mapped to the index of the tag that would follow it.
      ByteVector tags = ByteVector.fromArray(BYTES, input, offset);
      ByteVector types = tags.and((byte) 3);
      ByteVector literalLengths =
          tags.reinterpretAsInts()
              .lanewise(LSHR, 2)
              .reinterpretAsBytes()
              .and((byte) 63)
              .add((byte) 1);
      ByteVector sizes = types.blend(literalLengths, types.eq((byte) 0)).add((byte) 1);
      ByteVector after1 =
          sizes
              .add(INDEXES)
              .blend(END_OF_RUN, types.eq((byte) 3).or(sizes.compare(GE, (byte) 62)))
              .blend(INDEXES, IS_AFTER_WINDOW);
      // Pointer jumping gives the later successors. An index after the window maps to itself.
      ByteVector after2 = after1.min(LAST_INDEX).selectFrom(after1).max(after1);
      ByteVector after4 = after2.min(LAST_INDEX).selectFrom(after2).max(after2);
      ByteVector after8 = after4.min(LAST_INDEX).selectFrom(after4).max(after4);
      ByteVector afterHalf = after4;
      ByteVector afterAll = after8;
      if (IS_WIDE) {
        afterHalf = after8.min(LAST_INDEX).selectFrom(after8).max(after8);
        afterAll = afterHalf.min(LAST_INDEX).selectFrom(afterHalf).max(afterHalf);
      }
      afterAll.intoArray(windowExits, 0);
      // The 32-bit lane k of low gets the index of tag k, and high continues low.
      ByteVector low = ByteVector.broadcast(BYTES, (byte) firstTagIndex);
      low = low.blend(low.min(LAST_INDEX).selectFrom(after1).max(low), HAS_LANE_BIT_0);
      low = low.blend(low.min(LAST_INDEX).selectFrom(after2).max(low), HAS_LANE_BIT_1);
      if (IS_WIDE) {
        low = low.blend(low.min(LAST_INDEX).selectFrom(after4).max(low), HAS_LANE_BIT_2);
        low = low.blend(low.min(LAST_INDEX).selectFrom(after8).max(low), HAS_LANE_BIT_3);
      }
      ByteVector high = low.min(LAST_INDEX).selectFrom(afterHalf).max(low);
      low.add(INDEXES_IN_LANE).selectFrom(tags).reinterpretAsInts().intoArray(sources, count);
      high.add(INDEXES_IN_LANE)
          .selectFrom(tags)
          .reinterpretAsInts()
          .intoArray(sources, count + VECTOR_BYTES / Integer.BYTES);
      count +=
          (low.lt((byte) WINDOW_BYTES).trueCount() + high.lt((byte) WINDOW_BYTES).trueCount()) >> 2;
      // A literal can extend beyond the next window if the vectors are narrow.
      int exitIndex =
          IS_WIDE
              ? windowExits[firstTagIndex]
              : Math.max(firstTagIndex, windowExits[Math.min(firstTagIndex, VECTOR_BYTES - 1)]);
      if (exitIndex == END_OF_RUN) {
        return count - 1;
      }
      firstTagIndex = exitIndex - WINDOW_BYTES;
    }
    return count;
  }

  /**
   * Computes the sources and targets of {@code count} elements, at least one, and returns their
   * size in the input.
   *
   * @param inputOffset the offset of the first tag in the input's copy, which is in the output
   *     array
   */
  int computeOffsets(int count, int inputOffset, int outputOffset) {
    IntVector zeros = IntVector.zero(INTS);
    IntVector lastLane = IntVector.broadcast(INTS, LANE_COUNT - 1);
    IntVector inputStart = IntVector.broadcast(INTS, inputOffset);
    IntVector outputStart = IntVector.broadcast(INTS, outputOffset);
    targets[0] = outputOffset;
    for (int index = 0; index < count; index += LANE_COUNT) {
      IntVector words = IntVector.fromArray(INTS, sources, index);
      IntVector types = words.and(3);
      VectorMask<Integer> isLiteral = types.eq(zeros);
      VectorMask<Integer> hasShortOffset = types.eq(1);
      IntVector lengthBits = words.lanewise(LSHR, 2);
      IntVector lengths = lengthBits.and(63).add(1).blend(lengthBits.and(7).add(4), hasShortOffset);
      IntVector operands = words.lanewise(LSHR, Byte.SIZE);
      IntVector distances =
          operands
              .and(0xFFFF)
              .blend(operands.and(0xFF).or(words.and(0xE0).lanewise(LSHL, 3)), hasShortOffset);
      // One prefix sum adds the input sizes in the low halves and the lengths in the high halves.
      IntVector sums =
          types.blend(lengths, isLiteral).add(1).or(lengths.lanewise(LSHL, Short.SIZE));
      sums = sums.add(SHIFT_BY_1.selectFrom(sums).blend(zeros, SHIFT_BY_1.lt(zeros)));
      sums = sums.add(SHIFT_BY_2.selectFrom(sums).blend(zeros, SHIFT_BY_2.lt(zeros)));
      sums = sums.add(SHIFT_BY_4.selectFrom(sums).blend(zeros, SHIFT_BY_4.lt(zeros)));
      if (IS_WIDE) {
        sums = sums.add(SHIFT_BY_8.selectFrom(sums).blend(zeros, SHIFT_BY_8.lt(zeros)));
      }
      IntVector inputEnd = sums.and(0xFFFF).add(inputStart);
      IntVector outputEnd = sums.lanewise(LSHR, Short.SIZE).add(outputStart);
      IntVector signBits =
          distances
              .blend(MOVE_BYTES, isLiteral)
              .min(MOVE_BYTES)
              .sub(lengths)
              .and(Integer.MIN_VALUE);
      outputEnd
          .sub(distances)
          .blend(inputEnd, isLiteral)
          .sub(lengths)
          .or(signBits)
          .intoArray(sources, index);
      outputEnd.intoArray(targets, index + 1);
      inputEnd.intoArray(inputEnds, 0);
      inputStart = lastLane.selectFrom(inputEnd);
      outputStart = lastLane.selectFrom(outputEnd);
    }
    return inputEnds[(count - 1) % LANE_COUNT] - inputOffset;
  }

  /** Writes {@code count} elements to {@code output}, and returns the offset of their end. */
  int moveElements(byte[] output, int count) {
    int[] sourceOffsets = sources;
    int[] targetOffsets = targets;
    for (int index = 0; index < count; index++) {
      int source = sourceOffsets[index];
      if (source < 0 && !IS_WIDE) {
        SnappyDecoder.moveLongElement(
            output, source & Integer.MAX_VALUE, targetOffsets[index], targetOffsets[index + 1]);
      } else if (source < 0) {
        // Moves 64 bytes. If the source reaches the target, the bytes between them are repeated.
        // As a separate method, this could be inlined without a type profile, and would allocate.
        int target = targetOffsets[index];
        // A literal's distance is negative. The invalid distance 0 fails the range check of
        // PATTERNS.
        int period = Math.min((target - source) & Integer.MAX_VALUE, VECTOR_BYTES);
        // An invalid source before the start of the output becomes one after its end.
        ByteVector.fromArray(BYTES, PATTERNS, (period - 1) * VECTOR_BYTES)
            .selectFrom(ByteVector.fromArray(BYTES, output, source & Integer.MAX_VALUE))
            .intoArray(output, target);
      } else {
        ByteVector.fromArray(ByteVector.SPECIES_128, output, source)
            .intoArray(output, targetOffsets[index]);
      }
    }
    return targetOffsets[count];
  }
}
