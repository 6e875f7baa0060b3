package dev.keelson.columnar;

import java.math.BigInteger;

/**
 * A divisor of all differences between some integers, which removes the unused digits of
 * timestamps. The ordinal is stored in blocks, and each unit divides the next.
 */
enum IntegerUnit {
  ONE(1),
  THOUSAND(1_000),
  MILLION(1_000_000);

  private static final IntegerUnit[] UNITS = values();

  final long size;

  // The size is an odd factor times 2^shift. The inverse is that factor's, modulo 2^64.
  private final int shift;
  private final long inverse;

  IntegerUnit(long size) {
    this.size = size;
    this.shift = Long.numberOfTrailingZeros(size);
    this.inverse =
        BigInteger.valueOf(size >>> shift)
            .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
            .longValue();
  }

  static IntegerUnit decodeUnit(int code) {
    if (code >= UNITS.length) {
      throw ByteReader.createCorruptionError("the unit of packed integers is " + code);
    }
    return UNITS[code];
  }

  @SuppressWarnings("EnumOrdinal") // The declaration order is part of the format.
  int getCode() {
    return ordinal();
  }

  /** Returns the largest unit up to this one that divides the unsigned {@code difference}. */
  IntegerUnit findDivisor(long difference) {
    if (this == ONE || difference < 0 || difference % 1_000 != 0) {
      return ONE;
    }
    return difference % 1_000_000 == 0 ? this : THOUSAND;
  }

  /**
   * Returns the largest unit up to this one that divides the difference between each of {@code
   * values[start..end)} and their minimum {@code min}. The differences must be below 2^63.
   */
  IntegerUnit findDivisor(long[] values, int start, int end, long min) {
    IntegerUnit unit = this;
    while (unit != ONE && !unit.dividesAll(values, start, end, min)) {
      unit = UNITS[unit.getCode() - 1];
    }
    return unit;
  }

  /** Maps a multiple of this unit to its quotient, and any other value above all quotients. */
  long divideExactly(long value) {
    return Long.rotateRight(value * inverse, shift);
  }

  /** Divides the difference between each of {@code values[0..count)} and {@code base}. */
  void divideDifferences(long[] values, long base, int count, long[] quotients) {
    for (int index = 0; index < count; index++) {
      quotients[index] = divideExactly(values[index] - base);
    }
  }

  private boolean dividesAll(long[] values, int start, int end, long min) {
    long quotientBits = 0;
    for (int index = start; index < end; index++) {
      quotientBits |= divideExactly(values[index] - min);
    }
    return quotientBits >= 0 && quotientBits <= Long.MAX_VALUE / size * 2;
  }
}
