package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.Optional;

/**
 * Each task of a sink writes a file of its own. If that would give many small files, the tasks
 * store their rows instead, and fewer tasks of a later stage write them. See
 * journal/output-files.md.
 */
record SmallFileMerger(NodePlacer placer, RemainingPlan plan, Sizing sizing) {
  /** Up to this many files, a further stage costs more than writing and committing them. */
  private static final int MAX_UNMERGED_FILE_COUNT = 256;

  private static final int MAX_UNMERGED_FILES_PER_SLOT = 2;

  // Sizes in an exchange, which are close to those in Parquet.
  private static final double MIN_FILE_BYTES = 8 << 20;
  private static final double TARGET_FILE_BYTES = 128 << 20;

  /** Writing this many rows takes about as long as a stage's fixed cost. */
  private static final double MIN_TASK_ROWS = 250_000;

  /** The factor by which the estimate of a filtered or aggregated input may be too high. */
  private static final double ESTIMATE_ERROR = 16;

  /**
   * Returns the placement of the input of {@code sink}, whose rows may be divided among tasks in
   * any way, or nothing if that input must be stored first.
   */
  Optional<Placement> placeInput(LogicalNode sink, Placement placement) {
    long taskCount = estimateTaskCount(placement.getGroup());
    if (taskCount
        <= Math.max(
            MAX_UNMERGED_FILE_COUNT,
            MAX_UNMERGED_FILES_PER_SLOT * sizing.getCluster().slotCount())) {
      return Optional.of(placement);
    }
    LogicalNode input = sink.getInput(0);
    LogicalNode read = JoinInputs.skipColumnSelection(input);
    if (plan.hasLayout(read, ExchangeLayout.Kind.STORED)) {
      return mergeStoredRows(sink, read);
    }
    double byteCount =
        placer.estimateRows(input)
            * RowEstimator.estimateRowBytes(input)
            / Sizing.ASSUMED_COMPRESSION_RATIO
            / (keepsAllRows(input) ? 1 : ESTIMATE_ERROR);
    if (byteCount >= MIN_FILE_BYTES * taskCount) {
      return Optional.of(placement);
    }
    placer.requestStorage(input);
    return Optional.empty();
  }

  /** Gives the sink a leaf of its own, which ignores the partitioning of the stored rows. */
  private Optional<Placement> mergeStoredRows(LogicalNode sink, LogicalNode read) {
    ExchangeLayout layout =
        ExchangeLayout.newBuilder().setMapCount(plan.getLayout(read).getMapCount()).build();
    LogicalNode copy = plan.copyRead(read, layout);
    LogicalNode input = sink.getInput(0);
    sink.setInput(
        0,
        input.equals(read)
            ? copy
            : copy.addProject(input.getOperator().getProject().getProjectionsList()));
    double rowCount = plan.getLeafRowCount(read);
    double fileRows = TARGET_FILE_BYTES * rowCount / Math.max(1, plan.getLeafByteCount(read));
    double slotRows = rowCount / sizing.getCluster().slotCount();
    double taskRows =
        slotRows > fileRows
            ? slotRows / Math.ceil(slotRows / fileRows)
            : Math.clamp(MIN_TASK_ROWS, slotRows, fileRows);
    Optional<Placement> placement = placer.placeNode(sink.getInput(0));
    placement.ifPresent(rows -> rows.getGroup().setMinTaskRows(Math.max(1, taskRows)));
    return placement;
  }

  /**
   * Returns 1 for a group that scans a table, because a job that only copies rows must not need
   * space for them on the workers' disks.
   */
  private long estimateTaskCount(TaskGroup group) {
    if (group.isSingle()
        || group.getLeaves().stream().anyMatch(leaf -> leaf.getOperator().hasScan())) {
      return 1;
    }
    long taskCount = 0;
    for (TaskGroup part : group.getParts()) {
      long storedCount =
          part.getLeaves().stream()
              .filter(leaf -> plan.hasLayout(leaf, ExchangeLayout.Kind.STORED))
              .mapToLong(leaf -> plan.getLayout(leaf).getMapCount())
              .max()
              .orElse(0);
      taskCount += Math.max(storedCount, part.isPartitioned() ? estimateReducerCount(part) : 0);
    }
    return taskCount;
  }

  private long estimateReducerCount(TaskGroup group) {
    long count = group.getBoundaries().length - 1L;
    if (sizing.getMinFixedTaskRows() > 0) {
      count = Math.clamp((long) (group.getRowCount() / sizing.getLocalTaskRows()), 1, count);
    }
    return count
        * new SubPartitionSizing(sizing.getCluster())
            .chooseRangeCount(
                group.getRowCount() / count,
                group.getRowCount(),
                sizing.getCluster().workerCount());
  }

  private static boolean keepsAllRows(LogicalNode node) {
    return switch (node.getKind()) {
      case EXCHANGE_READ, WINDOW, UNION, PROJECT ->
          (!node.getOperator().getProject().hasCondition()
                  || node.getOperator().getProject().getCondition().getCall().getSelectivity() == 1)
              && node.getInputs().stream().allMatch(SmallFileMerger::keepsAllRows);
      case JOIN ->
          Joins.emitsUnmatchedRows(node.getOperator().getJoin().getType(), 0)
              && keepsAllRows(node.getInput(0));
      default -> false;
    };
  }
}
