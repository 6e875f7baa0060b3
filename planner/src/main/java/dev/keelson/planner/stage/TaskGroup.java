package dev.keelson.planner.stage;

import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Leaves that the same tasks read, and the constraints on how those tasks divide them. A group
 * becomes a stage once a node above its leaves has to write something.
 *
 * <p>A <em>single</em> group has one task. A <em>partitioned</em> group gives each task the same
 * range of partitions of every leaf. A <em>concatenated</em> group has the tasks of each of its
 * parts. In any other group, any task can read any split or map output.
 */
final class TaskGroup {
  private final List<LogicalNode> leaves = new ArrayList<>();

  /** The partitions at which a task may start, and {@code partitionCount}. */
  private final BitSet boundaries = new BitSet();

  private final List<TaskGroup> parts = new ArrayList<>();
  private int partitionCount;
  private boolean hasPartialRead;

  /**
   * Partitions of {@code splitLeaf} that several tasks share; each reads all of the other leaves.
   */
  private List<Integer> splitPartitions = List.of();

  private LogicalNode splitLeaf;
  private boolean isSingle;
  private double rowCount;
  private double byteCount;
  private double minTaskRows;

  /** The group that this one has been merged into, or itself. */
  private TaskGroup parent = this;

  TaskGroup(LogicalNode leaf, RemainingPlan plan) {
    leaves.add(leaf);
    splitLeaf = leaf;
    hasPartialRead = plan.isPartialRead(leaf);
    rowCount =
        plan.findDividedSplit(leaf)
            .map(split -> (double) split.getPartCount() * split.getPartRowCount())
            .orElseGet(
                () ->
                    plan.getLeafRowCount(leaf)
                        + plan.getSplits(leaf).size() * Sizing.SPLIT_OPEN_ROWS);
    byteCount = plan.getLeafByteCount(leaf);
    if (leaf.getOperator().hasExchangeRead()) {
      ExchangeLayout layout = plan.getLayout(leaf);
      isSingle = layout.getKind() == ExchangeLayout.Kind.GATHERED;
      partitionCount = layout.getKind() == ExchangeLayout.Kind.HOT ? 0 : layout.getPartitionCount();
      if (layout.getKind() == ExchangeLayout.Kind.STORED) {
        layout.getMapBoundariesList().forEach(boundaries::set);
      } else {
        boundaries.set(0, partitionCount + 1);
      }
    }
  }

  private TaskGroup(LogicalNode firstLeaf) {
    splitLeaf = firstLeaf;
  }

  /** Returns a group that runs the tasks of all {@code groups}, none of which is single. */
  static TaskGroup concatenateGroups(List<TaskGroup> groups) {
    TaskGroup result = new TaskGroup(groups.getFirst().leaves.getFirst());
    for (TaskGroup group : groups) {
      result.parts.addAll(group.getParts());
      result.mergeGroup(group);
    }
    return result;
  }

  List<TaskGroup> getParts() {
    return parts.isEmpty() ? List.of(this) : parts;
  }

  /** Lets several tasks divide each of {@code partitions} of {@code leaf}. */
  void splitPartitions(LogicalNode leaf, List<Integer> partitions) {
    splitLeaf = leaf;
    splitPartitions = partitions;
  }

  LogicalNode getSplitLeaf() {
    return splitLeaf;
  }

  List<Integer> getSplitPartitions() {
    return splitPartitions;
  }

  /** A task has one slice per leaf, and a slice cannot skip partitions. */
  boolean canBecomeSingle() {
    return !hasPartialRead;
  }

  /** Returns the group that now represents this one. All other methods expect that group. */
  TaskGroup findRoot() {
    TaskGroup group = this;
    while (!group.parent.equals(group)) {
      group = group.parent;
    }
    return group;
  }

  List<LogicalNode> getLeaves() {
    return leaves;
  }

  boolean isSingle() {
    return isSingle;
  }

  boolean isPartitioned() {
    return !isSingle && partitionCount > 0;
  }

  boolean isUnpartitioned() {
    return !isSingle && partitionCount == 0;
  }

  int getPartitionCount() {
    return partitionCount;
  }

  int[] getBoundaries() {
    return boundaries.stream().toArray();
  }

  double getRowCount() {
    return rowCount;
  }

  double getByteCount() {
    return byteCount;
  }

  /** Returns whether merging the partitioned groups keeps most of their parallelism. */
  boolean isAlignedWith(TaskGroup other) {
    BitSet common = (BitSet) boundaries.clone();
    common.and(other.boundaries);
    int taskCount = Math.min(boundaries.cardinality(), other.boundaries.cardinality()) - 1;
    return isPartitioned()
        && other.isPartitioned()
        && !hasPartialRead
        && !other.hasPartialRead
        && partitionCount == other.partitionCount
        && 2 * (common.cardinality() - 1) >= taskCount;
  }

  /** Makes each task of an unpartitioned group read stored outputs of about {@code rows} in all. */
  void setMinTaskRows(double rows) {
    minTaskRows = rows;
  }

  double getMinTaskRows() {
    return minTaskRows;
  }

  void makeSingle() {
    isSingle = true;
  }

  /** Absorbs {@code other}, which is in the same state, and aligned if it is partitioned. */
  void mergeGroup(TaskGroup other) {
    if (!other.equals(this)) {
      other.parent = this;
      leaves.addAll(other.leaves);
      boundaries.and(other.boundaries);
      hasPartialRead |= other.hasPartialRead;
      rowCount += other.rowCount;
      byteCount += other.byteCount;
    }
  }
}
