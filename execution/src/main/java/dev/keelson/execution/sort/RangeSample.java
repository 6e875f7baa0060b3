package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.protocol.plan.RangeIndexNode;
import dev.keelson.protocol.plan.SampleFilter;
import dev.keelson.protocol.plan.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Chooses the boundaries of a {@link RangeIndexNode}'s ranges from a sample of their keys. */
public final class RangeSample implements BatchConsumer, AutoCloseable {
  public static final int INPUT_INDEX = 1;

  private final RangeIndexNode node;
  private final int[] keyColumns;
  private final List<DataType> keyTypes;
  private final ExternalSorter sorter;
  private final BitSet selectedPartitions = new BitSet();

  public RangeSample(RangeIndexNode node, List<DataType> inputTypes, OperatorContext context) {
    this.node = node;
    this.keyColumns = SortOrder.getColumnIndexes(node.getKeysList());
    this.keyTypes = ColumnIndexes.selectTypes(inputTypes, keyColumns);
    this.sorter =
        new ExternalSorter("Range sample", keyTypes, createKeyOrder(keyColumns.length), context);
    node.getSampleFilter().getPartitionsList().forEach(selectedPartitions::set);
  }

  /** Returns the columns of {@code rows} that the sample and the boundaries have. */
  public RowBatch selectKeys(RowBatch rows) {
    return rows.selectColumns(keyColumns);
  }

  /** Returns the order of the first {@code keyCount} columns of {@link #selectKeys}. */
  public SortOrder createKeyOrder(int keyCount) {
    return createKeyOrder(node.getKeysList().subList(0, keyCount));
  }

  /** Returns the order of {@code inputKeys} for rows that have only those columns. */
  SortOrder createKeyOrder(List<SortKey> inputKeys) {
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : inputKeys) {
      keys.add(key.toBuilder().setColumnIndex(keys.size()).build());
    }
    return new SortOrder(keys, keyTypes);
  }

  @Override
  public void addBatch(RowBatch keys) {
    sorter.addBatch(node.hasSampleFilter() ? filterSample(keys, node.getSampleFilter()) : keys);
  }

  private RowBatch filterSample(RowBatch keys, SampleFilter filter) {
    long[] hashes = new long[keys.getRowCount()];
    RowHasher.hashRows(keys, ColumnIndexes.toArray(filter.getHashColumnsList()), hashes);
    int[] rowIndexes = new int[hashes.length];
    int count = 0;
    for (int row = 0; row < hashes.length; row++) {
      if (selectedPartitions.get(RowHasher.getPartition(hashes[row], filter.getPartitionCount()))) {
        rowIndexes[count++] = row;
      }
    }
    return keys.gather(rowIndexes, 0, count);
  }

  /** Returns the first key of each range but the first, or no rows if the sample is empty. */
  public RowBatch chooseBoundaries() {
    int rangeCount = node.getRangeCount();
    RowBatchBuilder boundaries = RowBatchBuilder.forTypes(keyTypes, rangeCount);
    int[] columnIndexes = GroupTable.createSequence(0, keyColumns.length);
    sorter.drainRows(
        rows -> {
          for (long range = 1; range < rangeCount && rows.getRowCount() > 0; range++) {
            boundaries.appendBatch(
                rows.readRange(columnIndexes, (int) (range * rows.getRowCount() / rangeCount), 1));
          }
        });
    close();
    return boundaries.build();
  }

  @Override
  public void close() {
    sorter.close();
  }
}
