package dev.keelson.columnar;

/**
 * Copies fields between the same rows of two {@link RowWords}. It joins fields that are adjacent in
 * both, so that equal layouts cost one copy per word. Not thread-safe.
 */
final class BitCopier {
  private final RowWords source;
  private final RowWords target;
  private final int start;
  private final int end;

  // The bits that have yet to be copied.
  private int sourceOffset;
  private int targetOffset;
  private int width;

  /** Creates a copier of the rows {@code [start, end)}. */
  BitCopier(RowWords source, RowWords target, int start, int end) {
    this.source = source;
    this.target = target;
    this.start = start;
    this.end = end;
  }

  RowWords getSource() {
    return source;
  }

  int getStart() {
    return start;
  }

  int getEnd() {
    return end;
  }

  /** Adds bits to copy. All lower bits of the target must have been stored or added. */
  void addBits(int nextSourceOffset, int nextTargetOffset, int bitCount) {
    if (bitCount == 0) {
      return;
    }
    if (nextSourceOffset != sourceOffset + width || nextTargetOffset != targetOffset + width) {
      flushTarget();
      sourceOffset = nextSourceOffset;
      targetOffset = nextTargetOffset;
    }
    width += bitCount;
  }

  /** Copies the bits that were added, and returns the target, in which more can then be stored. */
  RowWords flushTarget() {
    while (width > 0) {
      int sourceShift = sourceOffset % Long.SIZE;
      int targetShift = targetOffset % Long.SIZE;
      int bitCount = Math.min(width, Long.SIZE - Math.max(sourceShift, targetShift));
      long[] sourceWords = source.getWords(sourceOffset / Long.SIZE);
      long[] targetWords = target.getWords(targetOffset / Long.SIZE);
      long mask = -1L >>> -bitCount;
      if (bitCount == Long.SIZE) {
        System.arraycopy(sourceWords, start, targetWords, start, end - start);
      } else if (targetShift == 0) {
        setBits(sourceWords, sourceShift, mask, start, end, targetWords);
      } else {
        mergeBits(sourceWords, sourceShift, mask, targetShift, start, end, targetWords);
      }
      sourceOffset += bitCount;
      targetOffset += bitCount;
      width -= bitCount;
    }
    return target;
  }

  private static void setBits(
      long[] source, int sourceShift, long mask, int start, int end, long[] target) {
    for (int row = start; row < end; row++) {
      target[row] = (source[row] >>> sourceShift) & mask;
    }
  }

  private static void mergeBits(
      long[] source, int sourceShift, long mask, int shift, int start, int end, long[] target) {
    for (int row = start; row < end; row++) {
      target[row] |= ((source[row] >>> sourceShift) & mask) << shift;
    }
  }
}
