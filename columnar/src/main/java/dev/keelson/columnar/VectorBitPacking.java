package dev.keelson.columnar;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The loops of {@link BitPacking} on 512-bit vectors. A group of 8 values takes exactly {@code
 * width} bytes, so one byte permutation and one shift per lane convert it. A method that returns a
 * count has processed that many leading values, a multiple of 8, and leaves the rest to its caller.
 */
final class VectorBitPacking {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_512;
  private static final VectorSpecies<Byte> BYTES = ByteVector.SPECIES_512;
  private static final int LANE_COUNT = 8;
  private static final int VECTOR_BYTES = 64;
  private static final int TABLE_ROW_COUNT = BitPacking.MAX_PACKED_WIDTH + 1;

  // Each table has one vector per width.
  private static final long[] BIT_POSITIONS = new long[TABLE_ROW_COUNT * LANE_COUNT];
  // For each byte of the lanes, its index in the packed group.
  private static final byte[] UNPACK_INDEXES = new byte[TABLE_ROW_COUNT * VECTOR_BYTES];
  // For each byte of the group, its index in the even or odd lane that overlaps it.
  private static final byte[] EVEN_INDEXES = new byte[TABLE_ROW_COUNT * VECTOR_BYTES];
  private static final byte[] ODD_INDEXES = new byte[TABLE_ROW_COUNT * VECTOR_BYTES];
  // For each byte of the group, all ones if there is such a lane.
  private static final byte[] EVEN_MASKS = new byte[TABLE_ROW_COUNT * VECTOR_BYTES];
  private static final byte[] ODD_MASKS = new byte[TABLE_ROW_COUNT * VECTOR_BYTES];

  static {
    for (int width = 1; width < TABLE_ROW_COUNT; width++) {
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        BIT_POSITIONS[width * LANE_COUNT + lane] = (long) lane * width;
        for (int laneByte = 0; laneByte < Long.BYTES; laneByte++) {
          int groupByte = lane * width / Byte.SIZE + laneByte;
          int vectorByte = lane * Long.BYTES + laneByte;
          UNPACK_INDEXES[width * VECTOR_BYTES + vectorByte] = (byte) groupByte;
          if (groupByte * Byte.SIZE < (lane + 1) * width) {
            byte[] indexes = lane % 2 == 0 ? EVEN_INDEXES : ODD_INDEXES;
            indexes[width * VECTOR_BYTES + groupByte] = (byte) vectorByte;
            byte[] masks = lane % 2 == 0 ? EVEN_MASKS : ODD_MASKS;
            masks[width * VECTOR_BYTES + groupByte] = -1;
          }
        }
      }
    }
  }

  private VectorBitPacking() {}

  static int getPreferredBitCount() {
    return ByteVector.SPECIES_PREFERRED.vectorBitSize();
  }

  static int findRange(long[] values, int offset, int count, long[] range) {
    LongVector min = LongVector.fromArray(LONGS, values, offset);
    LongVector max = min;
    int end = count & -LANE_COUNT;
    for (int index = 0; index < end; index += LANE_COUNT) {
      LongVector lanes = LongVector.fromArray(LONGS, values, offset + index);
      min = min.min(lanes);
      max = max.max(lanes);
    }
    range[0] = min.reduceLanes(VectorOperators.MIN);
    range[1] = max.reduceLanes(VectorOperators.MAX);
    return end;
  }

  static int packLongs(
      long[] values, int offset, int count, long base, int width, byte[] bytes, int start) {
    int groupCount = count / LANE_COUNT;
    if (width <= Byte.SIZE) {
      packNarrowGroups(values, offset, groupCount, base, width, bytes, start);
    } else {
      packWideGroups(values, offset, groupCount, base, width, bytes, start);
    }
    return groupCount * LANE_COUNT;
  }

  /** A group fits one word. */
  private static void packNarrowGroups(
      long[] values, int offset, int groupCount, long base, int width, byte[] bytes, int start) {
    LongVector shifts = LongVector.fromArray(LONGS, BIT_POSITIONS, width * LANE_COUNT);
    for (int group = 0; group < groupCount; group++) {
      long word =
          LongVector.fromArray(LONGS, values, offset + group * LANE_COUNT)
              .sub(base)
              .lanewise(VectorOperators.LSHL, shifts)
              .reduceLanes(VectorOperators.OR);
      LittleEndian.setLong(bytes, start + group * width, word);
    }
  }

  /** A byte of a group has bits of at most one even and one odd lane. */
  private static void packWideGroups(
      long[] values, int offset, int groupCount, long base, int width, byte[] bytes, int start) {
    LongVector shifts = LongVector.fromArray(LONGS, BIT_POSITIONS, width * LANE_COUNT).and(7);
    ByteVector evenIndexes = ByteVector.fromArray(BYTES, EVEN_INDEXES, width * VECTOR_BYTES);
    ByteVector oddIndexes = ByteVector.fromArray(BYTES, ODD_INDEXES, width * VECTOR_BYTES);
    ByteVector evenMask = ByteVector.fromArray(BYTES, EVEN_MASKS, width * VECTOR_BYTES);
    ByteVector oddMask = ByteVector.fromArray(BYTES, ODD_MASKS, width * VECTOR_BYTES);
    for (int group = 0; group < groupCount; group++) {
      ByteVector lanes =
          LongVector.fromArray(LONGS, values, offset + group * LANE_COUNT)
              .sub(base)
              .lanewise(VectorOperators.LSHL, shifts)
              .reinterpretAsBytes();
      evenIndexes
          .selectFrom(lanes)
          .and(evenMask)
          .or(oddIndexes.selectFrom(lanes).and(oddMask))
          .intoArray(bytes, start + group * width);
    }
  }

  static int unpackLongs(
      byte[] bytes, int start, long base, int width, long[] values, int offset, int count) {
    int loadableGroupCount = Math.floorDiv(bytes.length - start - VECTOR_BYTES, width) + 1;
    int groupCount = Math.clamp(loadableGroupCount, 0, count / LANE_COUNT);
    LongVector shifts = LongVector.fromArray(LONGS, BIT_POSITIONS, width * LANE_COUNT).and(7);
    ByteVector indexes = ByteVector.fromArray(BYTES, UNPACK_INDEXES, width * VECTOR_BYTES);
    long mask = (1L << width) - 1;
    for (int group = 0; group < groupCount; group++) {
      indexes
          .selectFrom(ByteVector.fromArray(BYTES, bytes, start + group * width))
          .reinterpretAsLongs()
          .lanewise(VectorOperators.LSHR, shifts)
          .and(mask)
          .add(base)
          .intoArray(values, offset + group * LANE_COUNT);
    }
    return groupCount * LANE_COUNT;
  }

  /**
   * Returns a bit for each of the 64 values from {@code offset}, set if it equals {@code value}.
   */
  static long findEqualValues(long[] values, int offset, long value) {
    long word = 0;
    for (int lane = 0; lane < Long.SIZE; lane += LANE_COUNT) {
      word |= LongVector.fromArray(LONGS, values, offset + lane).eq(value).toLong() << lane;
    }
    return word;
  }

  static long packFlags(boolean[] flags, int offset) {
    return VectorMask.fromArray(BYTES, flags, offset).toLong();
  }

  static void unpackFlags(long word, boolean[] flags, int offset) {
    VectorMask.fromLong(BYTES, word).intoArray(flags, offset);
  }
}
