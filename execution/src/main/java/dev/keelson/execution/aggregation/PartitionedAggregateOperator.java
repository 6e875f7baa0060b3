package dev.keelson.execution.aggregation;

import com.google.common.collect.MapMaker;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongRanges;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.DistinctCounter;
import dev.keelson.execution.sort.BucketBuffer;
import dev.keelson.protocol.plan.AggregateNode;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates many groups in tables that fit the CPU cache. It buffers its input in hash buckets,
 * and runs an {@link AggregateOperator} on each of them.
 *
 * <p>Buffering does not pay for few rows, few or dense groups, or rows that arrive clustered by
 * their keys. Once a sketch of the keys shows that, one operator receives all rows directly. So it
 * does if the producer {@link #finishGroups finishes groups}, which keeps the table small.
 */
final class PartitionedAggregateOperator implements Operator {
  private static final int MIN_PARTITIONED_ROW_COUNT = 1 << 16;
  private static final int BUCKET_ROW_COUNT = 1 << 13;
  private static final long MAX_OPEN_RUN_BYTES = 32L << 20;
  private static final int MIN_SAMPLE_ROW_COUNT = RowBatch.TARGET_ROW_COUNT / 2;

  // One table indexes dense keys by an array, whereas the keys of a bucket would be sparse.
  private static final int MAX_DENSE_KEY_COUNT = 1 << 22;

  /** Moving more strings than this to a bucket costs more than a table's cache misses. */
  private static final int MAX_STRING_KEY_COUNT = 3;

  /** With fewer values, some of the keys would divide the rows unevenly among the buckets. */
  private static final int MIN_BUCKET_KEY_VALUE_COUNT = 1024;

  // Finished groups are emitted once they fill most of a batch, or hold this many rows.
  private static final int MIN_EMITTED_GROUP_COUNT = RowBatch.TARGET_ROW_COUNT * 3 / 4;
  private static final int MAX_UNFINISHED_ROW_COUNT = 1 << 14;

  /**
   * When one table is faster than buffering.
   *
   * @param cachedGroupCount the group count up to which one table is faster from two rows per group
   * @param rowsPerGroup the rows per group from which one table of any size is faster
   */
  private record DirectLimits(int cachedGroupCount, int rowsPerGroup) {
    static final DirectLimits FIXED_WIDTH = new DirectLimits(1 << 16, 16);
    static final DirectLimits STRINGS = new DirectLimits(1 << 14, 16);

    /** For DISTINCT and ordered calls, whose state grows with the rows of a group. */
    static final DirectLimits GROWING_STATE = new DirectLimits(1 << 12, 64);
  }

  /** Bounds the table that a small task allocates in vain after a large one. */
  private static final int MAX_EXPECTED_GROUP_COUNT = 1 << 18;

  /**
   * The final size of the direct operator's table in the previous task, for which the next one is
   * sized. The tasks of a stage on one worker have the same node, which is compared by identity.
   */
  private static final Map<AggregateNode, Integer> LAST_DIRECT_GROUP_COUNTS =
      new MapMaker().weakKeys().makeMap();

  private final AggregateNode node;
  private final List<DataType> inputTypes;
  private final int[] keyColumns;
  private final OperatorContext context;
  private final BatchConsumer output;
  private final DirectLimits limits;
  private final DistinctCounter groupCounter = new DistinctCounter();

  /** The minimum and maximum of each key in the first batches. */
  private final long[][] keyRanges;

  private final MemoryReservation reservation;
  private long[] hashes = {};
  private long rowCount;

  // The rows are in one of these three, and only move to a later one.
  private final Deque<RowBatch> firstBatches = new ArrayDeque<>();
  private @Nullable BucketBuffer buckets;
  private @Nullable AggregateOperator directOperator;

  /** The positions of the keys whose hash selects a row's bucket. */
  private List<Integer> bucketKeys;

  private long unfinishedRowCount;

  PartitionedAggregateOperator(
      AggregateNode node,
      List<DataType> inputTypes,
      OperatorContext context,
      BatchConsumer output) {
    this.node = node;
    this.inputTypes = inputTypes;
    this.keyColumns = ColumnIndexes.toArray(node.getKeyColumnsList());
    this.keyRanges = new long[keyColumns.length][];
    Arrays.setAll(keyRanges, _ -> new long[] {Long.MAX_VALUE, Long.MIN_VALUE});
    this.context = context;
    this.bucketKeys = IntStream.range(0, keyColumns.length).boxed().toList();
    this.output = output;
    this.limits = chooseLimits(node, inputTypes);
    this.reservation = context.createReservation("Aggregation");
    reservation.setRevocationHandler(
        () -> {
          if (!firstBatches.isEmpty()) {
            startDirectOperator();
          }
        });
  }

  static boolean isSupported(AggregateNode node, List<DataType> inputTypes) {
    return node.getKeyColumnsCount() > 0
        && node.getKeyColumnsList().stream()
                .filter(column -> inputTypes.get(column).getLayout() == ColumnLayout.BYTES)
                .count()
            <= MAX_STRING_KEY_COUNT;
  }

  private static DirectLimits chooseLimits(AggregateNode node, List<DataType> inputTypes) {
    if (!node.getCallsList().stream().allMatch(AggregateFunctions::isDecomposable)) {
      return DirectLimits.GROWING_STATE;
    }
    return inputTypes.stream().anyMatch(type -> type.getLayout() == ColumnLayout.BYTES)
        ? DirectLimits.STRINGS
        : DirectLimits.FIXED_WIDTH;
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return false;
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    unfinishedRowCount += batch.getRowCount();
    if (directOperator != null) {
      passBatch(batch, directOperator);
      return;
    }
    rowCount += batch.getRowCount();
    countGroups(batch);
    if (buckets == null) {
      extendKeyRanges(batch);
    }
    if (isOneTableFaster()) {
      passBatch(batch, startDirectOperator());
    } else if (buckets != null) {
      buckets.addBatch(batch, hashes);
    } else {
      firstBatches.add(batch.copyReusableArrays());
      if (rowCount >= MIN_PARTITIONED_ROW_COUNT
          || !reservation.tryResize(
              reservation.getReservedBytes() + firstBatches.getLast().getRetainedBytes())) {
        startBuckets();
      }
    }
  }

  /** Also sets {@link #hashes} for the bucket keys. */
  private void countGroups(RowBatch batch) {
    hashes = ArrayGrowth.ensureLength(hashes, batch.getRowCount());
    RowHasher.hashRowsLocally(batch, keyColumns, hashes);
    groupCounter.addHashes(hashes, batch.getRowCount());
    if (bucketKeys.size() < keyColumns.length) {
      hashKeys(batch, bucketKeys);
    }
  }

  private long[] hashKeys(RowBatch batch, List<Integer> keys) {
    RowHasher.hashRowsLocally(batch.selectColumns(keyColumns), ColumnIndexes.toArray(keys), hashes);
    return hashes;
  }

  @Override
  public List<Integer> getGroupingColumns() {
    List<Integer> keys = findConsumerKeys();
    return keys.isEmpty()
        ? node.getKeyColumnsList()
        : keys.stream().map(node::getKeyColumns).toList();
  }

  /** Returns the positions of the keys by which the consumer groups. */
  private List<Integer> findConsumerKeys() {
    return output.getGroupingColumns().stream()
        .filter(column -> column < keyColumns.length)
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public void finishGroups(List<Integer> columns) {
    if (!node.getKeyColumnsList().containsAll(columns)) {
      return;
    }
    AggregateOperator operator = directOperator == null ? startDirectOperator() : directOperator;
    if (operator.getGroupCount() >= MIN_EMITTED_GROUP_COUNT
        || (limits.equals(DirectLimits.GROWING_STATE)
            && unfinishedRowCount >= MAX_UNFINISHED_ROW_COUNT)) {
      unfinishedRowCount = 0;
      operator.finishInput(0);
      output.finishGroups(columns.stream().map(node.getKeyColumnsList()::indexOf).toList());
    }
  }

  /** Prefers the consumer's keys, so that it can finish its groups after each bucket. */
  private void chooseBucketKeys() {
    List<Integer> keys = findConsumerKeys();
    if (!keys.isEmpty()) {
      DistinctCounter counter = new DistinctCounter();
      firstBatches.forEach(batch -> counter.addHashes(hashKeys(batch, keys), batch.getRowCount()));
      if (counter.estimateCount() >= MIN_BUCKET_KEY_VALUE_COUNT) {
        bucketKeys = keys;
      }
    }
  }

  private boolean isOneTableFaster() {
    if (rowCount < MIN_SAMPLE_ROW_COUNT) {
      return false;
    }
    double groupCount = groupCounter.estimateCount();
    return (buckets == null && countPossibleKeys() <= MAX_DENSE_KEY_COUNT)
        || rowCount
            > groupCount * (groupCount <= limits.cachedGroupCount() ? 2 : limits.rowsPerGroup());
  }

  private void extendKeyRanges(RowBatch batch) {
    for (int key = 0; key < keyColumns.length; key++) {
      if (batch.getColumn(keyColumns[key]) instanceof LongColumn longs) {
        LongRanges.extendRange(longs.getValues(), 0, batch.getRowCount(), keyRanges[key]);
      }
    }
  }

  /** Returns the product of the keys' ranges, which is infinite unless all keys have 64 bits. */
  private double countPossibleKeys() {
    double count = 1;
    for (long[] range : keyRanges) {
      count *=
          range[0] > range[1]
              ? Double.POSITIVE_INFINITY
              : (double) range[1] - (double) range[0] + 1;
    }
    return count;
  }

  private static void passBatch(RowBatch batch, Operator operator) {
    operator.addBatch(0, operator.retainsInput(0) ? batch.copyReusableArrays() : batch);
  }

  private void startBuckets() {
    BucketBuffer buffer = new BucketBuffer("Aggregation", inputTypes, MAX_OPEN_RUN_BYTES, context);
    buckets = buffer;
    chooseBucketKeys();
    drainFirstBatches(batch -> buffer.addBatch(batch, hashKeys(batch, bucketKeys)));
  }

  private AggregateOperator startDirectOperator() {
    int lastGroupCount = LAST_DIRECT_GROUP_COUNTS.getOrDefault(node, 0);
    AggregateOperator operator =
        lastGroupCount > 2 * BUCKET_ROW_COUNT
            ? new AggregateOperator(
                node, inputTypes, lastGroupCount + lastGroupCount / 8, context, output)
            : createOperator(rowCount);
    directOperator = operator;
    drainFirstBatches(batch -> operator.addBatch(0, batch));
    if (buckets != null) {
      buckets.drainBuckets(
          Integer.MAX_VALUE, bucket -> bucket.readRows(batch -> passBatch(batch, operator)));
      buckets.close();
      buckets = null;
    }
    return operator;
  }

  private void drainFirstBatches(BatchConsumer consumer) {
    reservation.resize(0);
    while (!firstBatches.isEmpty()) {
      consumer.addBatch(firstBatches.remove());
    }
  }

  /** Creates an operator whose table has room for the groups of {@code operatorRowCount} rows. */
  private AggregateOperator createOperator(long operatorRowCount) {
    double groupsPerRow = Math.min(1, 1.2 * groupCounter.estimateCount() / Math.max(1, rowCount));
    int groupCount = (int) Math.min(2 * BUCKET_ROW_COUNT, groupsPerRow * operatorRowCount);
    return new AggregateOperator(node, inputTypes, groupCount, context, output);
  }

  @Override
  public void finishInput(int inputIndex) {
    if (buckets != null) {
      try (Operator operator = createOperator(2 * BUCKET_ROW_COUNT)) {
        buckets.drainBuckets(BUCKET_ROW_COUNT, bucket -> aggregateBucket(bucket, operator));
      }
    } else {
      AggregateOperator operator = directOperator == null ? startDirectOperator() : directOperator;
      LAST_DIRECT_GROUP_COUNTS.put(
          node, Math.min(operator.getGroupCount(), MAX_EXPECTED_GROUP_COUNT));
      operator.finishInput(0);
    }
    close();
  }

  private void aggregateBucket(BucketBuffer.Bucket bucket, Operator operator) {
    bucket.readRows(batch -> passBatch(batch, operator));
    operator.finishInput(0);
    output.finishGroups(bucketKeys);
  }

  @Override
  public void close() {
    firstBatches.clear();
    reservation.close();
    if (buckets != null) {
      buckets.close();
    }
    if (directOperator != null) {
      directOperator.close();
    }
  }
}
