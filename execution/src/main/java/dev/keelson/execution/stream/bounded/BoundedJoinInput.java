package dev.keelson.execution.stream.bounded;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.spi.option.ResumeOptions;
import dev.keelson.spi.option.StreamOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Receives the bounded input of a stream's join, and detects where a change of its tables would
 * give a wrong result: at a resume, for a row without a match, for a row that a condition on the
 * joined columns drops, and for a row that gets their values.
 */
public final class BoundedJoinInput implements Operator {
  private final BoundedRelation relation;
  private final StreamSettings settings;

  private final List<Condition> conditions;
  private long checksum;
  private long unmatchedReportCount;

  /** The join, or a later filter or join that uses its columns. */
  private static final class Condition {
    final DecidingColumns.Use use;

    /** The columns of the bounded input that decide whether a row passes the node. */
    final int[] columns;

    long checksum;
    long verifiedExclusionCount;

    /** The latest versions of the tables that are known to have {@link #checksum}. */
    List<String> verifiedVersions = List.of();

    Condition(DecidingColumns.Use use) {
      this.use = use;
      columns = use.columns().stream().toArray();
    }

    /** Any joined row may be one that an unobservable condition drops. */
    long countExclusions(IntToLongFunction exclusionCounts, IntToLongFunction outputRowCounts) {
      return (use.isObservable() ? exclusionCounts : outputRowCounts).applyAsLong(use.nodeIndex());
    }
  }

  public BoundedJoinInput(StreamPlan plan, int stageId, int joinIndex) {
    settings = plan.getSettings();
    Fragment fragment = plan.getStages(stageId).getFragment();
    relation = new BoundedRelation(fragment, fragment.getNodes(joinIndex).getInputNodes(1));
    List<DecidingColumns.Use> uses =
        new ArrayList<>(DecidingColumns.listUses(plan, stageId, joinIndex));
    if (settings.getVerifiesJoinedValues()) {
      BitSet columns = new BitSet();
      columns.set(
          0,
          fragment.getNodes(fragment.getNodes(joinIndex).getInputNodes(1)).getOutputTypesCount());
      uses.add(new DecidingColumns.Use(joinIndex, false, columns));
    }
    conditions = uses.stream().map(Condition::new).toList();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    checksum += sumHashes(batch, GroupTable.createSequence(0, batch.getColumnCount()));
    conditions.forEach(condition -> condition.checksum += sumHashes(batch, condition.columns));
  }

  BoundedRelation getRelation() {
    return relation;
  }

  public boolean hasRefreshedTable() {
    return relation.hasRefreshedTable();
  }

  /** Precedes the rows of another version of a refreshed table. */
  void clearRows() {
    checksum = 0;
    for (Condition condition : conditions) {
      condition.checksum = 0;
      condition.verifiedVersions = List.of();
    }
  }

  private static long sumHashes(RowBatch batch, int[] columns) {
    long[] hashes = new long[batch.getRowCount()];
    RowHasher.hashRows(batch, columns, hashes);
    return LongStream.of(hashes).sum() + hashes.length;
  }

  /** Returns the checksum of all rows, for the checkpoint. */
  public long getChecksum() {
    return checksum;
  }

  /** Throws if a reloaded table has changed. Checkpoints of earlier releases have no checksums. */
  public void verifyChecksum(StreamCheckpoint checkpoint) {
    if (!Collections.disjoint(relation.listTableNames(), settings.getVerifiedTableNamesList())
        && checkpoint.getTableChecksumsCount() > 0
        && !checkpoint.getTableChecksumsList().contains(checksum)) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "The job reads other rows from the tables %s than its predecessor, so its sinks would mix two versions. Restore the rows, and resume the job. Or, unless the tables are joined with updated rows, apply the new rows to later events: resume with '%s' = 'true'"
              .formatted(relation.listTableNames(), ResumeOptions.RELOAD_TABLES));
    }
  }

  public void recordUnmatchedRow() {
    unmatchedReportCount++;
  }

  /** Returns the number of calls of {@link #recordUnmatchedRow}. */
  public long getUnmatchedReportCount() {
    return unmatchedReportCount;
  }

  /**
   * Throws if a row since the last call had no match, was dropped or got their values, and the
   * current tables might give it another result. They are read after that row, so they have every
   * change that preceded it.
   *
   * @param exclusionCounts by node index, a number that changes with each such row
   */
  public void verifyUnmatchedRows(
      IntToLongFunction exclusionCounts,
      IntToLongFunction outputRowCounts,
      TableAccess tables,
      OperatorContext context) {
    List<Condition> unverifiedConditions =
        conditions.stream()
            .filter(
                condition ->
                    condition.countExclusions(exclusionCounts, outputRowCounts)
                        != condition.verifiedExclusionCount)
            .toList();
    if (unverifiedConditions.isEmpty() || settings.getIgnoresTableChanges()) {
      return;
    }
    boolean isCurrent;
    try {
      isCurrent = hasCurrentColumns(unverifiedConditions, tables, context);
    } catch (KeelsonException e) {
      throw new KeelsonException(
          e.getErrorCode(),
          describeProblem("whose current version cannot be read: " + e.getMessage()),
          e);
    }
    if (!isCurrent) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          describeProblem(
              "which have changed since the job read them. The row is not committed. To join it with the current rows, resume the job with '%s' = 'true'"
                  .formatted(ResumeOptions.RELOAD_TABLES)));
    }
    for (Condition condition : unverifiedConditions) {
      condition.verifiedExclusionCount =
          condition.countExclusions(exclusionCounts, outputRowCounts);
    }
  }

  private boolean hasCurrentColumns(
      List<Condition> unverifiedConditions, TableAccess tables, OperatorContext context) {
    Map<Integer, CurrentScan> scans = relation.openScans(tables, false);
    List<String> versions = scans.values().stream().map(CurrentScan::readVersion).toList();
    Predicate<Condition> isCurrent = condition -> condition.verifiedVersions.equals(versions);
    if (unverifiedConditions.stream().allMatch(isCurrent)) {
      return true;
    }
    long[] checksums = new long[conditions.size()];
    relation.emitRows(
        scans,
        tables,
        context,
        batch ->
            Arrays.setAll(
                checksums,
                index -> checksums[index] + sumHashes(batch, conditions.get(index).columns)));
    for (int index = 0; index < checksums.length; index++) {
      if (checksums[index] == conditions.get(index).checksum) {
        conditions.get(index).verifiedVersions = versions;
      }
    }
    return unverifiedConditions.stream().allMatch(isCurrent);
  }

  private String describeProblem(String problem) {
    boolean verifiesValues = settings.getVerifiesJoinedValues();
    return "A row %smay be filtered out by, or has no match in the tables %s, %s. To keep using the rows that the job has read, set '%s' = %s'ignore'"
        .formatted(
            verifiesValues ? "is joined with, " : "",
            relation.listTableNames(),
            problem,
            StreamOptions.ON_TABLE_CHANGE,
            verifiesValues ? "'fail-on-drop', which still fails at a dropped row, or " : "");
  }
}
