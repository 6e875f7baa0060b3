package dev.keelson.execution.stream.bounded;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.option.ResumeOptions;
import dev.keelson.spi.option.StreamOptions;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Receives the bounded input of a stream's join, and detects where a change of its tables would
 * give a wrong result: at a resume, and for a row without a match.
 */
public final class BoundedJoinInput implements Operator {
  private final BoundedRelation relation;
  private final StreamSettings settings;

  /** The columns that decide whether a row matches. */
  private final int[] matchColumns;

  private long checksum;
  private long matchChecksum;
  private boolean hasUnmatchedRow;

  /** The latest versions of the tables that are known to have {@link #matchChecksum}. */
  private List<String> verifiedVersions = List.of();

  public BoundedJoinInput(Fragment fragment, PlanNode join, StreamSettings settings) {
    this.settings = settings;
    relation = new BoundedRelation(fragment, join.getInputNodes(1));
    int probeColumnCount = fragment.getNodes(join.getInputNodes(0)).getOutputTypesCount();
    matchColumns =
        IntStream.concat(
                join.getJoin().getBuildKeyColumnsList().stream().mapToInt(Integer::intValue),
                listColumns(join.getJoin().getResidualCondition())
                    .map(column -> column - probeColumnCount)
                    .filter(column -> column >= 0))
            .distinct()
            .toArray();
  }

  private static IntStream listColumns(Expression expression) {
    return expression.hasColumnIndex()
        ? IntStream.of(expression.getColumnIndex())
        : expression.getCall().getArgumentsList().stream()
            .flatMapToInt(BoundedJoinInput::listColumns);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    checksum += sumHashes(batch, GroupTable.createSequence(0, batch.getColumnCount()));
    matchChecksum += sumHashes(batch, matchColumns);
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
    hasUnmatchedRow = true;
  }

  /**
   * Throws if a row since the last call had no match, and might have one in the current tables. The
   * tables are read after that row, so they have every change that preceded it.
   */
  public void verifyUnmatchedRows(ConnectorContext connectors, OperatorContext context) {
    if (!hasUnmatchedRow || settings.getIgnoresTableChanges()) {
      return;
    }
    boolean isCurrent;
    try {
      isCurrent = hasCurrentMatchColumns(connectors, context);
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
    hasUnmatchedRow = false;
  }

  private boolean hasCurrentMatchColumns(ConnectorContext connectors, OperatorContext context) {
    List<CurrentScan> scans = relation.openScans(connectors);
    List<String> versions = scans.stream().map(CurrentScan::readVersion).toList();
    if (!versions.equals(verifiedVersions)) {
      long[] currentChecksum = {0};
      relation.emitRows(
          scans, context, batch -> currentChecksum[0] += sumHashes(batch, matchColumns));
      if (currentChecksum[0] != matchChecksum) {
        return false;
      }
      verifiedVersions = versions;
    }
    return true;
  }

  private String describeProblem(String problem) {
    return "A row has no match in the tables %s, %s. To keep using the rows that the job has read, set '%s' = 'ignore'"
        .formatted(relation.listTableNames(), problem, StreamOptions.ON_TABLE_CHANGE);
  }
}
