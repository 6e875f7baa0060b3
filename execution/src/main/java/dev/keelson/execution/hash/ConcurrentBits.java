package dev.keelson.execution.hash;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Sets bits in an array atomically if other threads set bits in it at the same time. */
public final class ConcurrentBits {
  private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

  static {
    // Links the access mode before a caller is compiled from a cached profile, as in LittleEndian.
    addBits(new long[1], 0, 1);
  }

  private ConcurrentBits() {}

  /** Sets the bits {@code bitIndexes[0..count)}, where a word holds {@code 1 << wordShift} bits. */
  public static void setBits(
      long[] words, int wordShift, int[] bitIndexes, int count, boolean isShared) {
    int bitMask = (1 << wordShift) - 1;
    if (!isShared) {
      for (int index = 0; index < count; index++) {
        words[bitIndexes[index] >>> wordShift] |= 1L << (bitIndexes[index] & bitMask);
      }
      return;
    }
    // Adjacent keys often share a word, and then take one atomic operation.
    int wordIndex = 0;
    long bits = 0;
    for (int index = 0; index < count; index++) {
      if (bitIndexes[index] >>> wordShift != wordIndex) {
        addBits(words, wordIndex, bits);
        wordIndex = bitIndexes[index] >>> wordShift;
        bits = 0;
      }
      bits |= 1L << (bitIndexes[index] & bitMask);
    }
    addBits(words, wordIndex, bits);
  }

  private static void addBits(long[] words, int wordIndex, long bits) {
    if ((bits & ~words[wordIndex]) != 0) {
      var _ = (long) WORDS.getAndBitwiseOr(words, wordIndex, bits);
    }
  }
}
