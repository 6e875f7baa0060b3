package dev.keelson.columnar;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Unaligned little-endian access to byte arrays. */
public final class LittleEndian {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);

  static {
    // Links each access mode. A caller that is compiled from a cached profile before the first
    // access would otherwise keep an indirect call, which is many times slower.
    byte[] bytes = new byte[Long.BYTES];
    setLong(bytes, 0, getLong(bytes, 0));
    setInt(bytes, 0, getInt(bytes, 0));
  }

  private LittleEndian() {}

  public static long getLong(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  public static void setLong(byte[] bytes, int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  public static int getInt(byte[] bytes, int offset) {
    return (int) INTS.get(bytes, offset);
  }

  public static void setInt(byte[] bytes, int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  /** Returns the first 8 bytes of {@code bytes[start..end)}, padded with zeros if it is shorter. */
  public static long getPaddedLong(byte[] bytes, int start, int end) {
    int length = end - start;
    if (start <= bytes.length - Long.BYTES) {
      long word = getLong(bytes, start);
      return length >= Long.BYTES ? word : word & ((1L << (length * Byte.SIZE)) - 1);
    }
    long word = 0;
    for (int index = end - 1; index >= start; index--) {
      word = word << Byte.SIZE | (bytes[index] & 0xFF);
    }
    return word;
  }
}
