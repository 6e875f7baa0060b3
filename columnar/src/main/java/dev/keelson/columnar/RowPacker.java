package dev.keelson.columnar;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Packs the rows of batches into a few words each, so that buffering or moving a row costs the same
 * as for one or two columns. A run is a sequence of batches, and the layout of its last batch suits
 * all of them. See journal/packed-rows.md. Not thread-safe.
 */
public final class RowPacker {
  /** A run whose first batch has fewer rows gets no {@link ColumnPrediction}s. */
  public static final int MIN_SAMPLE_ROW_COUNT = PredictionChooser.MIN_BATCH_ROW_COUNT;

  /** The bits per row that NULLs may waste in blocks, where a bitmap would take one. */
  private static final int MAX_WASTED_BLOCK_BITS = 3;

  /** A run keeps the previous run's predictions until those have been used for this many rows. */
  private static final int PREDICTION_REVIEW_ROW_COUNT = 256 << 10;

  private final ColumnPacker.Scratch scratch = new ColumnPacker.Scratch();
  private final ColumnPacker[] packers;
  private final int unpackedRowBytes;
  private final boolean isForBlocks;
  private final boolean keepsRowOrder;
  private final BitSet runLengthColumns = new BitSet();
  private List<ResidualEncoder> residualEncoders = List.of();
  private long rowCountSinceReview = PREDICTION_REVIEW_ROW_COUNT;
  private boolean isRunEmpty = true;

  private RowPacker(
      List<ColumnLayout> layouts,
      int maxWastedBitsPerRow,
      boolean isForBlocks,
      boolean keepsRowOrder) {
    this.keepsRowOrder = keepsRowOrder;
    this.isForBlocks = isForBlocks;
    unpackedRowBytes =
        Long.BYTES * (layouts.size() + Collections.frequency(layouts, ColumnLayout.INT128));
    packers = new ColumnPacker[layouts.size()];
    for (int index = 0; index < packers.length; index++) {
      packers[index] = new ColumnPacker(layouts.get(index), maxWastedBitsPerRow, scratch);
    }
  }

  /**
   * Creates a packer for rows that only {@link PackedBlockEncoder} reads. It keeps columns with
   * many NULLs unpacked, and applies {@link ColumnPrediction}s.
   */
  public static RowPacker forBlocks(List<ColumnLayout> layouts) {
    return new RowPacker(layouts, MAX_WASTED_BLOCK_BITS, true, false);
  }

  /** Like {@link #forBlocks}, for rows of one partition. It keeps runs of equal values unpacked. */
  public static RowPacker forOrderedBlocks(List<ColumnLayout> layouts) {
    return new RowPacker(layouts, MAX_WASTED_BLOCK_BITS, true, true);
  }

  /** Creates a packer for rows that stay in memory. */
  public static RowPacker forMemory(List<DataType> types) {
    return new RowPacker(
        types.stream().map(DataType::getLayout).toList(), 2 * Long.SIZE, false, false);
  }

  /** Returns the size of a row in columns, without the bytes of its strings. */
  public int getUnpackedRowBytes() {
    return unpackedRowBytes;
  }

  /**
   * Adds the leading columns of {@code batch}, which must have rows, to the run. It does not retain
   * the batch in the sense of {@link BatchConsumer#retainsBatches}.
   */
  public PackedBatch packBatch(RowBatch batch) {
    scratch.reserveRows(batch.getRowCount());
    RowWords rows = new RowWords(batch.getRowCount());
    PackedView view = batch.findPackedView();
    if (isRunEmpty && !isForBlocks) {
      residualEncoders = view == null ? List.of() : adoptPredictions(view.getRows());
    }
    reviewEncodings(batch);
    PackedColumn[] columns = new PackedColumn[packers.length + residualEncoders.size()];
    int bitOffset = 0;
    int encoderIndex = 0;
    BitCopier copier =
        new BitCopier(view == null ? rows : view.getRows().getRows(), rows, 0, batch.getRowCount());
    for (int index = 0; index < packers.length; index++) {
      ResidualEncoder encoder =
          encoderIndex < residualEncoders.size()
                  && residualEncoders.get(encoderIndex).getPrediction().columnIndex() == index
              ? residualEncoders.get(encoderIndex++)
              : null;
      PackedColumn.Outliers outliers = view == null ? null : view.getRows().findOutliers(index);
      if (encoder == null && runLengthColumns.get(index)) {
        columns[index] =
            new PackedColumn.Dense(batch.getColumn(index).slice(0, batch.getRowCount()));
      } else if (view != null && haveEqualPredictions(encoder, outliers)) {
        columns[index] =
            packers[index].addStoredColumn(view, index, !isForBlocks, copier, bitOffset);
      } else if (encoder == null) {
        columns[index] =
            packers[index].addColumn(batch.getColumn(index), copier.flushTarget(), bitOffset);
      } else {
        long[] residuals = ArrayPool.LONGS.acquireArray(batch.getRowCount());
        ResidualEncoder.Result result =
            encoder.encodeColumn(batch, residuals, scratch.getRowIndexes());
        columns[index] =
            packers[index].addColumn(result.residuals(), copier.flushTarget(), bitOffset);
        outliers = result.outliers();
        ArrayPool.LONGS.releaseArray(residuals);
      }
      if (encoder != null) {
        columns[packers.length + encoderIndex - 1] = requireNonNull(outliers);
      }
      bitOffset += columns[index].getBitCount();
    }
    return new PackedBatch(batch.getRowCount(), copier.flushTarget(), columns);
  }

  private static boolean haveEqualPredictions(
      @Nullable ResidualEncoder encoder, PackedColumn.@Nullable Outliers outliers) {
    return encoder == null
        ? outliers == null
        : outliers != null && outliers.prediction().equals(encoder.getPrediction());
  }

  /** Returns encoders for the predictions of {@code source}, whose residuals are then copied. */
  private List<ResidualEncoder> adoptPredictions(PackedBatch source) {
    List<ResidualEncoder> encoders = new ArrayList<>();
    for (int index = 0; index < packers.length; index++) {
      PackedColumn.Outliers outliers = source.findOutliers(index);
      if (outliers != null
          && outliers.prediction().referenceIndex() < packers.length
          && source.getColumn(index) instanceof PackedColumn.Inline column) {
        PackedField field = column.fields().getFirst();
        encoders.add(
            new ResidualEncoder(
                outliers.prediction(), field.base(), field.getMaxCode() * field.unit().size));
      }
    }
    return encoders;
  }

  /** Invariant: all batches of a run have the same predictions and run-length columns. */
  private void reviewEncodings(RowBatch batch) {
    if (isForBlocks
        && isRunEmpty
        && rowCountSinceReview >= PREDICTION_REVIEW_ROW_COUNT
        && batch.getRowCount() >= PredictionChooser.MIN_BATCH_ROW_COUNT) {
      residualEncoders = PredictionChooser.chooseEncoders(batch, packers.length);
      for (int index = 0; keepsRowOrder && index < packers.length; index++) {
        runLengthColumns.set(index, RunLengthCodec.isSuitable(batch.getColumn(index)));
      }
      rowCountSinceReview = 0;
    }
    isRunEmpty = false;
    rowCountSinceReview += batch.getRowCount();
  }

  /** Replaces each of the run's {@code batches} whose layout differs from that of the last. */
  void unifyLayouts(List<PackedBatch> batches) {
    ArrayArena arena = ArrayArena.createReusing();
    PackedBatch last = batches.getLast();
    batches.replaceAll(
        batch -> haveEqualLayouts(batch, last) ? batch : repackBatch(batch, last, arena));
  }

  /** Starts a run, whose layout need not suit the earlier batches. */
  public void startRun() {
    isRunEmpty = true;
    scratch.releaseArrays();
    for (ColumnPacker packer : packers) {
      packer.startRun();
    }
  }

  private static boolean haveEqualLayouts(PackedBatch left, PackedBatch right) {
    for (int index = 0; index < left.getColumnCount(); index++) {
      if (!haveEqualLayouts(left.getColumn(index), right.getColumn(index))) {
        return false;
      }
    }
    return true;
  }

  /** Dictionaries need no comparison, since a later one only appends entries. */
  private static boolean haveEqualLayouts(PackedColumn left, PackedColumn right) {
    return switch (left) {
      case PackedColumn.Inline inline ->
          right instanceof PackedColumn.Inline other && inline.fields().equals(other.fields());
      case PackedColumn.Dense _ -> right instanceof PackedColumn.Dense;
      case PackedColumn.Sparse _ -> right instanceof PackedColumn.Sparse;
      case PackedColumn.Outliers _ -> true;
    };
  }

  private PackedBatch repackBatch(PackedBatch batch, PackedBatch last, ArrayArena arena) {
    int rowCount = batch.getRowCount();
    RowWords rows = new RowWords(rowCount);
    PackedColumn[] columns = new PackedColumn[batch.getColumnCount()];
    int sourceOffset = 0;
    int targetOffset = 0;
    for (int index = 0; index < columns.length; index++) {
      PackedColumn source = batch.getColumn(index);
      PackedColumn target = last.getColumn(index);
      if (source instanceof PackedColumn.Inline || !haveEqualLayouts(source, target)) {
        Column values = source.unpackColumn(batch.getRows(), sourceOffset, rowCount, arena);
        columns[index] = packers[index].repackColumn(values, target, rows, targetOffset);
        arena.releaseArrays();
      } else {
        columns[index] = source;
      }
      sourceOffset += source.getBitCount();
      targetOffset += target.getBitCount();
    }
    batch.releaseArrays();
    return new PackedBatch(rowCount, rows, columns);
  }
}
