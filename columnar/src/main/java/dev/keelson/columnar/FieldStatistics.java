package dev.keelson.columnar;

import org.jspecify.annotations.Nullable;

/** The range and unit of the 64-bit values of a run, and a {@link PackedField} that covers them. */
final class FieldStatistics {
  /** After this many batches in one field, a value outside that field is unlikely. */
  private static final int MIN_STABLE_BATCH_COUNT = 4;

  /** The values of a wider field with the largest unit could span more than 63 bits. */
  private static final int MAX_STABLE_WIDTH = 42;

  private int stableBatchCount;
  // Whether `field` has values of this run that `min` and `max` do not include.
  private boolean hasUnmeasuredValues;
  private final long[] batchRange = new long[2];
  private boolean hasValues;
  private long min;
  private long max;
  private IntegerUnit unit = IntegerUnit.ONE;
  private @Nullable PackedField field;

  /** Adds {@code values[0..count)}. {@code count} must be positive. */
  void addValues(long[] values, int count) {
    batchRange[0] = Long.MAX_VALUE;
    batchRange[1] = Long.MIN_VALUE;
    LongRanges.extendRange(values, 0, count, batchRange);
    long batchMin = batchRange[0];
    if (!hasValues) {
      hasValues = true;
      min = batchMin;
      max = batchMin;
      unit = IntegerUnit.MILLION;
    }
    // Ascending values will leave their field, and the next one is narrower if all were measured.
    stableBatchCount = resemblesEarlierValues(batchMin, batchRange[1]) ? stableBatchCount + 1 : 0;
    long largerMin = Math.max(min, batchMin);
    min = Math.min(min, batchMin);
    max = Math.max(max, batchRange[1]);
    unit =
        unit.findDivisor(max - min)
            .findDivisor(largerMin - min)
            .findDivisor(values, 0, count, batchMin);
  }

  private boolean resemblesEarlierValues(long batchMin, long batchMax) {
    long tolerance = (max - min) >>> 4;
    return Math.abs(batchMin - min) <= tolerance && Math.abs(batchMax - max) <= tolerance;
  }

  /** Returns a field in which the next batch is worth packing without measuring it, or null. */
  @Nullable PackedField findStableField(boolean hasNulls) {
    return field != null
            && hasValues
            && stableBatchCount >= MIN_STABLE_BATCH_COUNT
            && (field.isNullable() || !hasNulls)
            && field.width() > 0
            && field.width() <= MAX_STABLE_WIDTH
            && field.base() <= getMaxValue(field)
        ? field
        : null;
  }

  private static long getMaxValue(PackedField field) {
    return field.base() + field.getMaxCode() * field.unit().size;
  }

  /** Adds every value that {@code source} has a code for, unless their range wraps around. */
  boolean tryAddRange(PackedField source) {
    boolean isOrdered =
        source.width()
                <= (source.unit() == IntegerUnit.ONE
                    ? PackedField.MAX_NULLABLE_WIDTH
                    : MAX_STABLE_WIDTH)
            && source.base() <= getMaxValue(source);
    if (isOrdered) {
      addRange(source);
    }
    return isOrdered;
  }

  private void addRange(PackedField source) {
    long maxValue = getMaxValue(source);
    // The second value keeps the field's unit.
    long secondValue = source.getMaxCode() == 0 ? maxValue : source.base() + source.unit().size;
    addValues(new long[] {source.base(), secondValue, maxValue}, 3);
  }

  /** Records a batch that fits the stable field. */
  void addUnmeasuredValues() {
    hasUnmeasuredValues = true;
  }

  /** Returns the previous field while it covers all values, so that few rows are packed again. */
  PackedField chooseField(boolean hasNulls) {
    if (field == null || (hasNulls && !field.isNullable()) || !isCoveredBy(field)) {
      if (field != null && hasUnmeasuredValues) {
        addRange(field);
        hasUnmeasuredValues = false;
      }
      field = createNarrowestField(hasNulls);
      stableBatchCount = 0;
    }
    return field;
  }

  /** Removes all values. The next run starts with this run's field, unless that was too wide. */
  void startRun(boolean hadNulls) {
    if (field != null && field.width() > createNarrowestField(hadNulls).width()) {
      field = null;
    }
    hasValues = false;
    hasUnmeasuredValues = false;
    min = 0;
    max = 0;
  }

  private boolean isCoveredBy(PackedField candidate) {
    long minCode = candidate.encodeValue(min);
    long maxCode = candidate.encodeValue(max);
    return !hasValues
        || candidate.width() == Long.SIZE
        || (candidate.unit().size <= unit.size
            && Long.compareUnsigned(minCode, maxCode) <= 0
            && Long.compareUnsigned(maxCode, candidate.getMaxCode()) <= 0);
  }

  private PackedField createNarrowestField(boolean hasNulls) {
    return PackedField.createNarrowest(min, max - min, unit, hasNulls);
  }
}
