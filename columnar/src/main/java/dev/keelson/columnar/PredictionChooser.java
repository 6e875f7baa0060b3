package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the {@link ColumnPrediction}s that save the most bits in a sample of a batch. */
final class PredictionChooser {
  /** A smaller batch gains too little to pay for the search. */
  static final int MIN_BATCH_ROW_COUNT = 256;

  /** One bit of a {@code long} stands for each row of a sample. */
  private static final int SAMPLE_ROW_COUNT = Long.SIZE;

  /** Two outliers hide a prediction from one sample, and its tasks would then differ in layout. */
  private static final int SAMPLE_COUNT = 2;

  private static final int MAX_NULL_COUNT = SAMPLE_ROW_COUNT / 4;

  /** The search compares all pairs of this many columns. */
  private static final int MAX_COLUMN_COUNT = 16;

  /** A smaller gain in bits per row may be an accident of the sample. */
  private static final int MIN_SAVED_BIT_COUNT = 6;

  private record Candidate(ResidualEncoder encoder, int savedBitCount) {}

  private PredictionChooser() {}

  /** Returns encoders in the order of their columns. No predicted column is also a reference. */
  static List<ResidualEncoder> chooseEncoders(RowBatch batch, int columnCount) {
    List<Candidate> candidates = new ArrayList<>();
    for (int sampleIndex = 0; sampleIndex < SAMPLE_COUNT; sampleIndex++) {
      List<Sample> samples = sampleColumns(batch, columnCount, sampleIndex);
      for (Sample sample : samples) {
        for (Sample reference : samples) {
          Candidate candidate = sample.equals(reference) ? null : fitColumn(sample, reference);
          if (candidate != null) {
            candidates.add(candidate);
          }
        }
      }
    }
    candidates.sort(Comparator.comparingInt(candidate -> -candidate.savedBitCount()));
    List<ResidualEncoder> encoders = new ArrayList<>();
    BitSet predictedColumns = new BitSet();
    BitSet referenceColumns = new BitSet();
    for (Candidate candidate : candidates) {
      ColumnPrediction prediction = candidate.encoder().getPrediction();
      if (!predictedColumns.get(prediction.columnIndex())
          && !referenceColumns.get(prediction.columnIndex())
          && !predictedColumns.get(prediction.referenceIndex())) {
        predictedColumns.set(prediction.columnIndex());
        referenceColumns.set(prediction.referenceIndex());
        encoders.add(candidate.encoder());
      }
    }
    encoders.sort(Comparator.comparingInt(encoder -> encoder.getPrediction().columnIndex()));
    return encoders;
  }

  private static List<Sample> sampleColumns(RowBatch batch, int columnCount, int sampleIndex) {
    List<Sample> samples = new ArrayList<>();
    int stride = batch.getRowCount() / SAMPLE_ROW_COUNT;
    for (int index = 0; index < columnCount && samples.size() < MAX_COLUMN_COUNT; index++) {
      if (batch.getColumn(index) instanceof LongColumn column) {
        long[] values = new long[SAMPLE_ROW_COUNT];
        long nullBits = 0;
        for (int position = 0; position < SAMPLE_ROW_COUNT; position++) {
          // With a constant stride, periodic values would look constant.
          int row =
              position * stride
                  + (position * position / 3 + sampleIndex * stride / SAMPLE_COUNT) % stride;
          values[position] = column.getLong(row);
          nullBits |= (column.isNull(row) ? 1L : 0) << position;
        }
        if (Long.bitCount(nullBits) <= MAX_NULL_COUNT) {
          samples.add(new Sample(index, values, nullBits));
        }
      }
    }
    return samples;
  }

  /** Takes the factor from the two rows that delimit the range of {@code reference}. */
  private static @Nullable Candidate fitColumn(Sample sample, Sample reference) {
    if (sample.bitCount < MIN_SAVED_BIT_COUNT
        || reference.bitCount == 0
        || Long.bitCount(reference.nullBits & ~sample.nullBits) > 1) {
      return null;
    }
    Sample referenceRange =
        sample.nullBits == 0
            ? reference
            : new Sample(
                reference.columnIndex, reference.values, reference.nullBits | sample.nullBits);
    long difference = sample.values[referenceRange.highRow] - sample.values[referenceRange.lowRow];
    long factor = Math.round((double) difference / (double) referenceRange.getSpan());
    if (factor == 0) {
      return null;
    }
    long[] values = new long[SAMPLE_ROW_COUNT];
    for (int row = 0; row < SAMPLE_ROW_COUNT; row++) {
      values[row] = sample.values[row] - factor * reference.values[row];
    }
    Sample residuals = new Sample(sample.columnIndex, values, sample.nullBits);
    int savedBitCount = sample.bitCount - residuals.bitCount;
    if (savedBitCount < MIN_SAVED_BIT_COUNT) {
      return null;
    }
    ColumnPrediction prediction =
        new ColumnPrediction(sample.columnIndex, reference.columnIndex, factor);
    return new Candidate(
        new ResidualEncoder(prediction, values[residuals.lowRow], residuals.getSpan()),
        savedBitCount);
  }

  /** Sampled values, and their range without NULLs, the minimum and the maximum. */
  private static final class Sample {
    final int columnIndex;
    final long[] values;
    final long nullBits;
    final int lowRow;
    final int highRow;

    /** The width of a field for the range. */
    final int bitCount;

    Sample(int columnIndex, long[] values, long nullBits) {
      this.columnIndex = columnIndex;
      this.values = values;
      this.nullBits = nullBits;
      lowRow = findSecondLowestRow(values, nullBits, 0);
      highRow = findSecondLowestRow(values, nullBits, -1);
      long span = values[highRow] - values[lowRow];
      bitCount =
          Long.SIZE
              - Long.numberOfLeadingZeros(
                  IntegerUnit.MILLION.findDivisor(span).divideExactly(span));
    }

    long getSpan() {
      return values[highRow] - values[lowRow];
    }

    /** An {@code inversion} of -1 reverses the order of the values, and 0 keeps it. */
    private static int findSecondLowestRow(long[] values, long nullBits, long inversion) {
      long lowest = Long.MAX_VALUE;
      long secondLowest = Long.MAX_VALUE;
      int lowestRow = Long.numberOfTrailingZeros(~nullBits);
      int secondLowestRow = lowestRow;
      for (int row = 0; row < SAMPLE_ROW_COUNT; row++) {
        long value = values[row] ^ inversion;
        if (value < secondLowest && (nullBits >>> row & 1) == 0) {
          boolean isLowest = value < lowest;
          secondLowest = isLowest ? lowest : value;
          secondLowestRow = isLowest ? lowestRow : row;
          lowest = isLowest ? value : lowest;
          lowestRow = isLowest ? row : lowestRow;
        }
      }
      return secondLowestRow;
    }
  }
}
