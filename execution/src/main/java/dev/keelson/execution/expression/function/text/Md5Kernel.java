package dev.keelson.execution.expression.function.text;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.execution.expression.function.kernel.Kernel;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the hexadecimal MD5 digests (RFC 1321) of many short values at once. Each step of one
 * digest waits for the previous step, whereas a loop over the same step of many values is
 * vectorized.
 */
final class Md5Kernel implements Kernel {
  private static final int MIN_ROW_COUNT = 128;
  private static final int MAX_VALUE_BYTES = 512;

  /** The state and one block of this many values fit the L1 cache. */
  private static final int LANE_COUNT = 512;

  private static final int BLOCK_BYTES = 64;
  private static final int BLOCK_WORD_COUNT = BLOCK_BYTES / Integer.BYTES;
  private static final int TEXT_BYTES = 32;
  private static final int[] INITIAL_STATE = {0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476};
  private static final int[][] ROTATIONS = {
    {7, 12, 17, 22}, {5, 9, 14, 20}, {4, 11, 16, 23}, {6, 10, 15, 21}
  };
  private static final int[] SINES =
      IntStream.rangeClosed(1, 64)
          .map(step -> (int) (long) (Math.abs(StrictMath.sin(step)) * 0x1p32))
          .toArray();

  private final Kernel rowKernel;
  private @Nullable Lanes lanes;

  /** {@code rowKernel} computes the batches that are small or have a long value. */
  Md5Kernel(Kernel rowKernel) {
    this.rowKernel = rowKernel;
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount) {
    BytesColumn values = (BytesColumn) arguments[0];
    if (rowCount < MIN_ROW_COUNT || values.getMaxLength() > MAX_VALUE_BYTES) {
      return rowKernel.computeColumn(arguments, rowCount);
    }
    lanes = Objects.requireNonNullElseGet(lanes, Lanes::new);
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      offsets[row + 1] = offsets[row] + (values.isNull(row) ? 0 : TEXT_BYTES);
    }
    BytesColumn digests =
        new BytesColumn(rowCount, new byte[offsets[rowCount]], offsets, values.getNulls());
    for (int start = 0; start < rowCount; start += LANE_COUNT) {
      lanes.digestRows(values, start, Math.min(rowCount, start + LANE_COUNT), digests);
    }
    return digests;
  }

  /** Returns the bytes of {@code word}, the lowest first, as 8 hexadecimal digits. */
  private static long formatWord(int word) {
    long bytes = Integer.toUnsignedLong(word);
    bytes = (bytes | bytes << 16) & 0x0000FFFF0000FFFFL;
    bytes = (bytes | bytes << 8) & 0x00FF00FF00FF00FFL;
    long digits = (bytes >>> 4 | bytes << 8) & 0x0F0F0F0F0F0F0F0FL;
    long isLetter = ((digits + 0x0606060606060606L) >>> 4) & 0x0101010101010101L;
    return digits + 0x3030303030303030L + isLetter * ('a' - '0' - 10);
  }

  /** The unfinished digests. Each array has one element per lane. */
  private static final class Lanes {
    private final int[] rows = new int[LANE_COUNT];
    private final int[][] state = new int[INITIAL_STATE.length][LANE_COUNT];
    private final int[][] previousState = new int[INITIAL_STATE.length][LANE_COUNT];
    private final int[][] block = new int[BLOCK_WORD_COUNT][LANE_COUNT];
    private int count;

    void digestRows(BytesColumn values, int startRow, int endRow, BytesColumn digests) {
      count = 0;
      for (int row = startRow; row < endRow; row++) {
        rows[count] = row;
        count += values.isNull(row) ? 0 : 1;
      }
      for (int index = 0; index < state.length; index++) {
        Arrays.fill(state[index], INITIAL_STATE[index]);
      }
      for (int offset = 0; count > 0; offset += BLOCK_BYTES) {
        loadBlocks(values, offset);
        compressBlocks();
        removeFinishedLanes(values, offset, digests);
      }
    }

    private static boolean isLastBlock(int length, int offset) {
      return length + Long.BYTES < offset + BLOCK_BYTES;
    }

    /**
     * Loads the block at {@code offset} of each value, padded with 0x80, zeros and its bit count.
     */
    private void loadBlocks(BytesColumn values, int offset) {
      for (int[] words : block) {
        Arrays.fill(words, 0, count, 0);
      }
      byte[] data = values.getData();
      for (int lane = 0; lane < count; lane++) {
        int start = values.getStart(rows[lane]);
        int length = values.getEnd(rows[lane]) - start;
        int wordCount = Math.min(BLOCK_WORD_COUNT, (length - offset) >> 2);
        for (int index = 0; index < wordCount; index++) {
          block[index][lane] = LittleEndian.getInt(data, start + offset + Integer.BYTES * index);
        }
        if (wordCount >= 0 && wordCount < BLOCK_WORD_COUNT) {
          int tail =
              (int)
                  LittleEndian.getPaddedLong(
                      data, start + (length & -Integer.BYTES), start + length);
          block[wordCount][lane] = tail | (0x80 << (Byte.SIZE * (length & 3)));
        }
        if (isLastBlock(length, offset)) {
          block[BLOCK_WORD_COUNT - 2][lane] = Byte.SIZE * length;
        }
      }
    }

    private void compressBlocks() {
      for (int index = 0; index < state.length; index++) {
        System.arraycopy(state[index], 0, previousState[index], 0, count);
      }
      for (int step = 0; step < SINES.length; step++) {
        runStep(
            step,
            state[-step & 3],
            state[(1 - step) & 3],
            state[(2 - step) & 3],
            state[(3 - step) & 3]);
      }
      for (int index = 0; index < state.length; index++) {
        addWords(previousState[index], state[index]);
      }
    }

    /** The parameters have the names of the RFC. */
    private void runStep(int step, int[] a, int[] b, int[] c, int[] d) {
      int laneCount = count;
      int sine = SINES[step];
      int round = step / BLOCK_WORD_COUNT;
      int rotation = ROTATIONS[round][step & 3];
      if (round == 0) {
        int[] words = block[step];
        for (int lane = 0; lane < laneCount; lane++) {
          int mixed = d[lane] ^ (b[lane] & (c[lane] ^ d[lane]));
          a[lane] = b[lane] + Integer.rotateLeft(a[lane] + mixed + words[lane] + sine, rotation);
        }
      } else if (round == 1) {
        int[] words = block[(5 * step + 1) % BLOCK_WORD_COUNT];
        for (int lane = 0; lane < laneCount; lane++) {
          int mixed = c[lane] ^ (d[lane] & (b[lane] ^ c[lane]));
          a[lane] = b[lane] + Integer.rotateLeft(a[lane] + mixed + words[lane] + sine, rotation);
        }
      } else if (round == 2) {
        int[] words = block[(3 * step + 5) % BLOCK_WORD_COUNT];
        for (int lane = 0; lane < laneCount; lane++) {
          int mixed = b[lane] ^ c[lane] ^ d[lane];
          a[lane] = b[lane] + Integer.rotateLeft(a[lane] + mixed + words[lane] + sine, rotation);
        }
      } else {
        int[] words = block[7 * step % BLOCK_WORD_COUNT];
        for (int lane = 0; lane < laneCount; lane++) {
          int mixed = c[lane] ^ (b[lane] | ~d[lane]);
          a[lane] = b[lane] + Integer.rotateLeft(a[lane] + mixed + words[lane] + sine, rotation);
        }
      }
    }

    private void addWords(int[] source, int[] target) {
      for (int lane = 0; lane < count; lane++) {
        target[lane] += source[lane];
      }
    }

    /**
     * Writes the digests of the values whose last block is at {@code offset}, and keeps the others.
     */
    private void removeFinishedLanes(BytesColumn values, int offset, BytesColumn digests) {
      int keptCount = 0;
      for (int lane = 0; lane < count; lane++) {
        int row = rows[lane];
        if (isLastBlock(values.getLength(row), offset)) {
          for (int index = 0; index < state.length; index++) {
            LittleEndian.setLong(
                digests.getData(),
                digests.getStart(row) + Long.BYTES * index,
                formatWord(state[index][lane]));
          }
        } else {
          for (int[] words : state) {
            words[keptCount] = words[lane];
          }
          rows[keptCount++] = row;
        }
      }
      count = keptCount;
    }
  }
}
