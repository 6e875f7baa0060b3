package dev.keelson.execution.join;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.expression.Filter;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupFinder;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.read.ReaderWarnings;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One task's probe of a {@link JoinTable} with reduced probe batches. */
final class JoinProber {
  /** After a batch in which the bitmap drops less than half of the rows, this many skip it. */
  private static final int UNFILTERED_BATCH_COUNT = 16;

  /** Testing the pairs of a shorter range takes less time than skipping those that cannot match. */
  private static final int MIN_SKIPPED_RANGE_LENGTH = 12;

  /**
   * A task warns once it has rejected this many pairs, and this many per row of input or output.
   */
  private static final long MIN_REPORTED_PAIR_COUNT = 20_000_000;

  private static final long MIN_REPORTED_PAIRS_PER_ROW = 200;

  private final JoinSchema schema;
  private final JoinTable table;
  private final GroupFinder finder;
  private final @Nullable IntervalIndex intervals;
  private final IntervalIndex.@Nullable Searcher intervalSearcher;
  private final @Nullable Filter residualFilter;
  private final OperatorContext context;
  private final BatchConsumer output;
  private final ArrayArena outputArena;
  private final ArrayArena residualArena = ArrayArena.createReusing();

  /** Empty unless the join keeps unmatched build rows. */
  private final boolean[] isBuildRowMatched;

  private final ArrayArena candidateArena;
  private int remainingUnfilteredBatchCount;
  private long rejectedPairCount;
  private long probeAndMatchCount;
  private int[] groupIndexes = new int[0];
  private boolean[] isProbeRowMatched = new boolean[0];
  private int[] buildStarts = new int[0];
  private int[] buildEnds = new int[0];
  private int[] probeRows = new int[0];
  private int[] buildRows = new int[0];
  private int[] selectedPairs = new int[0];

  /** All zero outside {@link #processRows}. */
  private int[] firstPairRows = new int[0];

  JoinProber(
      JoinSchema schema,
      JoinTable table,
      @Nullable Filter residualFilter,
      OperatorContext context,
      BatchConsumer output) {
    this.context = context;
    this.schema = schema;
    this.table = table;
    this.finder = table.createFinder();
    this.intervals = table.getIntervals();
    this.intervalSearcher = intervals == null ? null : intervals.createSearcher();
    this.residualFilter = residualFilter;
    this.output = output;
    this.candidateArena = ArrayArena.forConsumer(output);
    this.outputArena = ArrayArena.forConsumer(output);
    this.isBuildRowMatched =
        new boolean[schema.keepsUnmatchedBuildRows() ? table.getRowCount() : 0];
  }

  JoinTable getTable() {
    return table;
  }

  /** Emits every output row of {@code probe}, when the table has all its potential matches. */
  void probeBatch(RowBatch probe) {
    RowBatch candidates = selectCandidates(probe);
    reportUnmatchedRows(probe.getRowCount() - candidates.getRowCount());
    if (candidates.getRowCount() > 0) {
      probeCandidates(candidates);
    }
    candidateArena.releaseArrays();
  }

  /** Returns {@code probe} without the rows that the table's bitmap rules out, if they are many. */
  private RowBatch selectCandidates(RowBatch probe) {
    KeyBitmap bitmap = table.getBitmap();
    if (bitmap == null || --remainingUnfilteredBatchCount >= 0) {
      return probe;
    }
    probeRows = ArrayGrowth.ensureLength(probeRows, probe.getRowCount());
    int count = bitmap.selectCandidates(probe, probeRows);
    boolean isSelective = 2 * count <= probe.getRowCount();
    remainingUnfilteredBatchCount = isSelective ? 0 : UNFILTERED_BATCH_COUNT;
    return isSelective ? probe.gather(probeRows, 0, count, candidateArena) : probe;
  }

  private void probeCandidates(RowBatch probe) {
    int rowCount = probe.getRowCount();
    if (table.getGroupStarts() == null
        && residualFilter == null
        && BatchSizes.limitRowCount(rowCount, table.getPayload().getMaxRowBytes()) == rowCount) {
      probeUniqueKeys(probe);
      return;
    }
    isProbeRowMatched = ArrayGrowth.ensureLength(isProbeRowMatched, rowCount);
    Arrays.fill(isProbeRowMatched, 0, rowCount, false);
    emitMatches(probe, isProbeRowMatched);
    emitUnmatchedProbeRows(probe, isProbeRowMatched);
  }

  private void findGroups(RowBatch probe) {
    int rowCount = probe.getRowCount();
    groupIndexes = ArrayGrowth.ensureLength(groupIndexes, rowCount);
    Column[] keys = new Column[schema.probe.keyColumns.length];
    for (int index = 0; index < keys.length; index++) {
      Column key = probe.getColumn(schema.probe.keyColumns[index]);
      // The lookup is vectorized only without NULL flags, and these rows are rejected below.
      keys[index] =
          key instanceof LongColumn longs && !schema.matchesNulls(index)
              ? new LongColumn(rowCount, longs.getValues(), null)
              : key;
    }
    finder.findGroups(new RowBatch(rowCount, keys), groupIndexes);
    for (int column : schema.nullRejectingColumns) {
      boolean[] nulls = probe.getColumn(column).getNulls();
      for (int row = 0; nulls != null && row < rowCount; row++) {
        groupIndexes[row] |= -(nulls[row] ? 1 : 0);
      }
    }
  }

  private void ensurePairCapacity(int pairCount) {
    probeRows = ArrayGrowth.ensureLength(probeRows, pairCount);
    buildRows = ArrayGrowth.ensureLength(buildRows, pairCount);
  }

  /** Emits one batch, which shares the probe columns unless it omits a probe row. */
  private void probeUniqueKeys(RowBatch probe) {
    findGroups(probe);
    int rowCount = probe.getRowCount();
    int matchCount = countMatches(groupIndexes, rowCount);
    reportUnmatchedRows(rowCount - matchCount);
    markBuildRows(groupIndexes, rowCount);
    boolean isAnti = schema.type == JoinNode.Type.ANTI;
    if (matchCount == (isAnti ? 0 : rowCount)) {
      emitPairs(probe, null, groupIndexes, rowCount, false);
    } else if (schema.keepsUnmatchedProbeRows() && !isAnti) {
      padMissingRows(groupIndexes, rowCount, table.getRowCount());
      emitPairs(probe, null, groupIndexes, rowCount, true);
    } else {
      int pairCount = selectPairs(rowCount, isAnti ? 0 : 1);
      emitPairs(probe, probeRows, buildRows, pairCount, false);
    }
  }

  private static int countMatches(int[] groupIndexes, int rowCount) {
    int missCount = 0;
    for (int row = 0; row < rowCount; row++) {
      missCount += groupIndexes[row] >>> 31;
    }
    return rowCount - missCount;
  }

  private static void padMissingRows(int[] groupIndexes, int rowCount, int paddingRow) {
    for (int row = 0; row < rowCount; row++) {
      groupIndexes[row] += (groupIndexes[row] >> 31) & (paddingRow + 1);
    }
  }

  /**
   * Pairs with their groups the rows that have one if {@code hasGroup} is 1, or else the others.
   */
  private int selectPairs(int rowCount, int hasGroup) {
    ensurePairCapacity(rowCount);
    int pairCount = 0;
    for (int row = 0; row < rowCount; row++) {
      probeRows[pairCount] = row;
      buildRows[pairCount] = groupIndexes[row];
      pairCount += (groupIndexes[row] >>> 31) ^ hasGroup;
    }
    return pairCount;
  }

  private void markBuildRows(int[] rows, int count) {
    for (int index = 0; isBuildRowMatched.length > 0 && index < count; index++) {
      if (rows[index] >= 0) {
        isBuildRowMatched[rows[index]] = true;
      }
    }
  }

  /**
   * Emits the output that follows from the matches in this table.
   *
   * @param isMatched flags the probe rows that matched another table, and receives the new matches
   */
  void emitMatches(RowBatch probe, boolean[] isMatched) {
    findGroups(probe);
    findBuildRanges(probe.getRowCount());
    probeAndMatchCount += probe.getRowCount();
    if (intervalSearcher != null) {
      intervalSearcher.narrowRanges(probe, buildStarts, buildEnds);
    }
    long pairBytes = table.getPayload().getMaxRowBytes() + RowBatches.computeMaxRowBytes(probe);
    int maxPairCount = BatchSizes.limitRowCount(RowBatch.TARGET_ROW_COUNT, pairBytes);
    ensurePairCapacity(maxPairCount);
    firstPairRows = ArrayGrowth.ensureLength(firstPairRows, maxPairCount + 1L);
    boolean needsOneMatch = schema.isFilter();
    if (needsOneMatch && probe.getRowCount() <= maxPairCount) {
      processFirstPairs(probe, isMatched);
    }
    if (intervalSearcher != null && intervalSearcher.canSkipPositions()) {
      processLongRanges(probe, intervalSearcher, maxPairCount, isMatched);
    }
    for (int row = 0; row < probe.getRowCount(); ) {
      int rowPairCount = buildEnds[row] - buildStarts[row];
      if (needsOneMatch && isMatched[row]) {
        row++;
      } else if (rowPairCount > maxPairCount) {
        for (int index = 0; index < maxPairCount; index++) {
          probeRows[index] = row;
          buildRows[index] = buildStarts[row] + index;
        }
        buildStarts[row] += maxPairCount;
        processPairs(probe, maxPairCount, isMatched);
      } else {
        row = processRows(probe, row, maxPairCount, isMatched);
      }
    }
  }

  /** Empties each long range, and processes those of its pairs that {@code searcher} finds. */
  private void processLongRanges(
      RowBatch probe, IntervalIndex.Searcher searcher, int maxPairCount, boolean[] isMatched) {
    int pairCount = 0;
    for (int row = 0; row < probe.getRowCount(); row++) {
      int end = buildEnds[row];
      if (end - buildStarts[row] < MIN_SKIPPED_RANGE_LENGTH) {
        continue;
      }
      for (int position = searcher.findNextPosition(row, buildStarts[row], end);
          position < end && !(isMatched[row] && schema.isFilter());
          position = searcher.findNextPosition(row, position + 1, end)) {
        probeRows[pairCount] = row;
        buildRows[pairCount++] = position;
        if (pairCount == maxPairCount) {
          processPairs(probe, pairCount, isMatched);
          pairCount = 0;
        }
      }
      buildStarts[row] = end;
    }
    processPairs(probe, pairCount, isMatched);
  }

  /**
   * Tests one pair per unmatched row at a time, for as long as many of them match. It removes the
   * tested pairs from the rows' ranges, and all pairs of a matched row.
   */
  private void processFirstPairs(RowBatch probe, boolean[] isMatched) {
    for (int previousCount = Integer.MAX_VALUE; ; ) {
      int count = 0;
      for (int row = 0; row < probe.getRowCount(); row++) {
        int start = isMatched[row] ? buildEnds[row] : buildStarts[row];
        buildStarts[row] = start;
        probeRows[count] = row;
        count += (start - buildEnds[row]) >>> 31;
      }
      if (count == 0 || count > previousCount - previousCount / 3) {
        return;
      }
      for (int index = 0; index < count; index++) {
        buildRows[index] = buildStarts[probeRows[index]]++;
      }
      processPairs(probe, count, isMatched);
      previousCount = count - 1;
    }
  }

  /**
   * Processes the rows from {@code firstRow} that have at most {@code maxPairCount} pairs together,
   * and returns the next row. It marks the first pair of each row and then fills the gaps, because
   * a loop per row would mispredict its end.
   */
  private int processRows(RowBatch probe, int firstRow, int maxPairCount, boolean[] isMatched) {
    int[] starts = buildStarts;
    int[] ends = buildEnds;
    int[] marks = firstPairRows;
    int pairCount = 0;
    int row = firstRow;
    for (;
        row < probe.getRowCount() && ends[row] - starts[row] <= maxPairCount - pairCount;
        row++) {
      int count = ends[row] - starts[row];
      marks[pairCount] = row;
      // From here on, the build row of a pair is this value plus the pair's index.
      starts[row] -= pairCount;
      pairCount += count;
    }
    int pairRow = 0;
    for (int index = 0; index < pairCount; index++) {
      pairRow = Math.max(pairRow, marks[index]);
      probeRows[index] = pairRow;
      buildRows[index] = starts[pairRow] + index;
    }
    Arrays.fill(marks, 0, pairCount + 1, 0);
    processPairs(probe, pairCount, isMatched);
    return row;
  }

  /** Converts each row's group to a range of build rows, which is empty for no group. */
  private void findBuildRanges(int rowCount) {
    buildStarts = ArrayGrowth.ensureLength(buildStarts, rowCount);
    buildEnds = ArrayGrowth.ensureLength(buildEnds, rowCount);
    for (int row = 0; row < rowCount; row++) {
      buildStarts[row] = Math.max(0, groupIndexes[row]);
      buildEnds[row] = groupIndexes[row] + 1;
    }
    int[] groupStarts = table.getGroupStarts();
    if (groupStarts != null) {
      replaceByElements(buildStarts, rowCount, groupStarts);
      replaceByElements(buildEnds, rowCount, groupStarts);
    }
  }

  private static void replaceByElements(int[] indexes, int count, int[] elements) {
    for (int position = 0; position < count; position++) {
      indexes[position] = elements[indexes[position]];
    }
  }

  private void processPairs(RowBatch probe, int candidateCount, boolean[] isMatched) {
    context.checkCancellation();
    if (intervals != null) {
      intervals.convertToRows(buildRows, candidateCount);
    }
    int pairCount = applyResidualFilter(probe, candidateCount);
    countPairs(candidateCount, pairCount);
    markBuildRows(buildRows, pairCount);
    if (schema.type != JoinNode.Type.INNER || schema.unmatchedRowListener != null) {
      pairCount = markProbeRows(pairCount, isMatched);
    }
    if (schema.type != JoinNode.Type.ANTI) {
      emitPairs(probe, probeRows, buildRows, pairCount, false);
    }
  }

  private void countPairs(int testedCount, int matchCount) {
    rejectedPairCount += testedCount - matchCount;
    probeAndMatchCount += matchCount;
    if (rejectedPairCount > MIN_REPORTED_PAIR_COUNT
        && rejectedPairCount / MIN_REPORTED_PAIRS_PER_ROW
            > probeAndMatchCount + table.getRowCount()) {
      ReaderWarnings.reportWarning(
          ("A join with %d equality keys tests over %d pairs of rows for each row that it reads or emits, so its time grows quadratically. "
                  + "Add an equality or a range between its inputs to its condition; EXPLAIN ANALYZE shows the time of each join")
              .formatted(schema.probe.keyColumns.length, MIN_REPORTED_PAIRS_PER_ROW));
      rejectedPairCount = Long.MIN_VALUE;
    }
  }

  private int applyResidualFilter(RowBatch probe, int pairCount) {
    if (residualFilter == null || pairCount == 0) {
      return pairCount;
    }
    selectedPairs = ArrayGrowth.ensureLength(selectedPairs, pairCount);
    RowBatch pairs =
        schema.residualColumns.gatherPairs(
            probe, probeRows, table.getPayload(), buildRows, pairCount, false, residualArena);
    int selectedCount = residualFilter.selectRows(pairs, selectedPairs);
    residualArena.releaseArrays();
    for (int index = 0; index < selectedCount; index++) {
      probeRows[index] = probeRows[selectedPairs[index]];
      buildRows[index] = buildRows[selectedPairs[index]];
    }
    return selectedCount;
  }

  /** Records the matches, and returns the count of pairs that remain to be emitted. */
  private int markProbeRows(int pairCount, boolean[] isMatched) {
    boolean needsOneMatch = schema.isFilter();
    int keptCount = 0;
    for (int index = 0; index < pairCount; index++) {
      int row = probeRows[index];
      if (isMatched[row] && schema.type == JoinNode.Type.SINGLE) {
        throw new KeelsonException(
            ErrorCode.INVALID_ARGUMENT, "A scalar subquery returned more than one row");
      }
      probeRows[keptCount] = row;
      keptCount += needsOneMatch && isMatched[row] ? 0 : 1;
      isMatched[row] = true;
    }
    return keptCount;
  }

  /** Emits the rows of {@code probe} without a match, if the join keeps them. */
  void emitUnmatchedProbeRows(RowBatch probe, boolean[] isMatched) {
    if (schema.unmatchedRowListener != null) {
      reportUnmatchedRows(selectUnmatchedRows(isMatched, 0, probe.getRowCount()));
    }
    if (schema.keepsUnmatchedProbeRows()) {
      int count = selectUnmatchedRows(isMatched, 0, probe.getRowCount());
      Arrays.fill(buildRows, 0, count, table.getRowCount());
      emitPairs(probe, probeRows, buildRows, count, true);
    }
  }

  private void reportUnmatchedRows(int rowCount) {
    if (rowCount > 0 && schema.unmatchedRowListener != null) {
      schema.unmatchedRowListener.run();
    }
  }

  /** Emits the build rows that no probe row has matched, if the join keeps them. */
  void emitUnmatchedBuildRows() {
    int step =
        BatchSizes.limitRowCount(RowBatch.TARGET_ROW_COUNT, table.getPayload().getMaxRowBytes());
    for (int start = 0; start < isBuildRowMatched.length; start += step) {
      int end = Math.min(isBuildRowMatched.length, start + step);
      int count = selectUnmatchedRows(isBuildRowMatched, start, end);
      emitPairs(schema.probe.createNullRows(count), null, probeRows, count, false);
    }
  }

  /** Stores the indexes of the unmatched rows in {@link #probeRows}, and returns their count. */
  private int selectUnmatchedRows(boolean[] isMatched, int start, int end) {
    ensurePairCapacity(end - start);
    int count = 0;
    for (int row = start; row < end; row++) {
      probeRows[count] = row;
      count += isMatched[row] ? 0 : 1;
    }
    return count;
  }

  private void emitPairs(
      RowBatch probe,
      int @Nullable [] probeIndexes,
      int[] buildIndexes,
      int count,
      boolean hasPadding) {
    if (count > 0) {
      output.addBatch(
          schema.outputColumns.gatherPairs(
              probe,
              probeIndexes,
              table.getPayload(),
              buildIndexes,
              count,
              hasPadding,
              outputArena));
      outputArena.releaseArrays();
    }
  }
}
