package dev.keelson.execution.join;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.memory.PartitionedSpill;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;

/**
 * A join whose build rows exceed memory. Both inputs go to hash partitions on disk, which are then
 * joined one at a time. A partition that is still too large is partitioned again. If partitioning
 * did not shrink it, as with one huge key, its probe rows are read once per block of build rows.
 */
final class SpilledJoin implements AutoCloseable {
  private static final double MAX_PARTITION_FRACTION = 0.9;

  private final JoinSchema schema;
  private final OperatorContext context;
  private final BuildBuffer buffer;
  private final Function<JoinTable, JoinProber> proberFactory;
  private final int level;
  private final PartitionedSpill buildRows;
  private PartitionedSpill probeRows;

  /** Moves the rows in {@code buffer} to disk, and uses it later for each partition. */
  SpilledJoin(
      JoinSchema schema,
      OperatorContext context,
      BuildBuffer buffer,
      Function<JoinTable, JoinProber> proberFactory,
      int level) {
    this.schema = schema;
    this.context = context;
    this.buffer = buffer;
    this.proberFactory = proberFactory;
    this.level = level;
    this.buildRows =
        new PartitionedSpill(schema.build.types, schema.build.keyColumns, level, context);
    this.probeRows = createProbeSpill();
    buffer.drainBatches(buildRows);
    buffer.includeIndexInReservations();
  }

  private PartitionedSpill createProbeSpill() {
    return new PartitionedSpill(schema.probe.types, schema.probe.keyColumns, level, context);
  }

  void addBuildBatch(RowBatch batch) {
    buildRows.addBatch(batch);
  }

  void addProbeBatch(RowBatch batch) {
    probeRows.addBatch(batch);
  }

  /** Emits the output for the probe rows added since the last call, and deletes those rows. */
  void joinPartitions() {
    long buildRowCount = buildRows.getRowCount();
    for (int partition = 0; partition < PartitionedSpill.PARTITION_COUNT; partition++) {
      SpillFile buildFile = buildRows.getFile(partition);
      try (SpillFile probeFile = probeRows.getFile(partition)) {
        if ((buildFile.getRowCount() > 0
                || schema.keepsUnmatchedProbeRows()
                || schema.unmatchedRowListener != null)
            && (probeFile.getRowCount() > 0 || schema.keepsUnmatchedBuildRows())) {
          boolean canPartition =
              level + 1 < PartitionedSpill.LEVEL_COUNT
                  && buildFile.getRowCount() < MAX_PARTITION_FRACTION * buildRowCount;
          joinPartition(buildFile, probeFile, canPartition);
        }
      }
    }
    probeRows = createProbeSpill();
  }

  private void joinPartition(SpillFile buildFile, SpillFile probeFile, boolean canPartition) {
    List<BitSet> earlierMatches = new ArrayList<>();
    Iterator<RowBatch> buildBatches = PartitionedSpill.readCombinedBatches(buildFile, context);
    while (buildBatches.hasNext()) {
      if (buffer.addBatch(buildBatches.next()) || !buildBatches.hasNext()) {
        continue;
      }
      if (canPartition) {
        try (SpilledJoin join =
            new SpilledJoin(schema, context, buffer, proberFactory, level + 1)) {

          buildBatches.forEachRemaining(join::addBuildBatch);
          PartitionedSpill.readCombinedBatches(probeFile, context)
              .forEachRemaining(join::addProbeBatch);
          join.joinPartitions();
        }
        return;
      }
      joinBlock(probeFile, earlierMatches, false);
    }
    joinBlock(probeFile, earlierMatches, true);
  }

  /**
   * Joins the buffered build rows with all probe rows.
   *
   * @param earlierMatches for each probe batch, the rows that matched an earlier block
   */
  private void joinBlock(SpillFile probeFile, List<BitSet> earlierMatches, boolean isLastBlock) {
    JoinProber prober = proberFactory.apply(buffer.buildTable());
    Iterator<RowBatch> batches = PartitionedSpill.readCombinedBatches(probeFile, context);
    if (isLastBlock && earlierMatches.isEmpty()) {
      batches.forEachRemaining(prober::probeBatch);
    }
    for (int batchIndex = 0; batches.hasNext(); batchIndex++) {
      RowBatch batch = batches.next();
      if (batchIndex == earlierMatches.size()) {
        earlierMatches.add(new BitSet());
      }
      BitSet matches = earlierMatches.get(batchIndex);
      boolean[] isMatched = new boolean[batch.getRowCount()];
      for (int row = 0; row < isMatched.length; row++) {
        isMatched[row] = matches.get(row);
      }
      prober.emitMatches(batch, isMatched);
      for (int row = 0; row < isMatched.length; row++) {
        matches.set(row, isMatched[row]);
      }
      if (isLastBlock) {
        prober.emitUnmatchedProbeRows(batch, isMatched);
      }
    }
    prober.emitUnmatchedBuildRows();
  }

  @Override
  public void close() {
    try (buildRows) {
      probeRows.close();
    }
  }
}
