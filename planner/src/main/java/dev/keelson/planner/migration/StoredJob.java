package dev.keelson.planner.migration;

import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.function.Release;
import dev.keelson.spi.function.SqlVersions;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a release has stored about a stream job.
 *
 * @param checkpoint the job's last checkpoint
 * @param isBeingResumed true if a new job will continue it with a new plan, and will read its
 *     bounded tables again; false if it was running during the upgrade, and continues with {@code
 *     plan}
 */
public record StoredJob(
    Submission submission, JobPlan plan, StreamCheckpoint checkpoint, boolean isBeingResumed) {
  /** Returns a submission that names this release. */
  public static Submission.Builder createSubmission() {
    return Submission.newBuilder().setReleaseNumber(Release.CURRENT.getNumber());
  }

  public static boolean isFromFirstRelease(Submission submission) {
    return submission.getScriptDigest() == 0;
  }

  /**
   * Returns the release whose meaning of SQL {@code submission} records. The first two record the
   * same.
   */
  static Release getSubmittedRelease(Submission submission) {
    if (submission.getReleaseNumber() != 0) {
      return Release.getByNumber(
          Math.max(submission.getReleaseNumber(), submission.getLaterReleaseNumber()));
    }
    return submission.getSqlVersion() > SqlVersions.INITIAL ? Release.THIRD : Release.SECOND;
  }

  /** Returns the release whose meaning of SQL the job has. */
  public Release getRelease() {
    if (getSubmittedRelease(submission) != Release.SECOND) {
      return getSubmittedRelease(submission);
    }
    boolean startedInFirstRelease =
        isFromFirstRelease(submission) || submission.getSqlVersion() == SqlVersions.FIRST_RELEASE;
    // 272d3c3b ran all plans with its own functions, and gave every checkpoint a record limit.
    boolean ranInSecondRelease =
        checkpoint.hasRecordLimit() && !checkpoint.getUsesFirstReleaseFunctions();
    return startedInFirstRelease && !ranInSecondRelease ? Release.FIRST : Release.SECOND;
  }

  public Stream<PlanNode> streamNodes() {
    return plan.getStream().getStagesList().stream()
        .flatMap(stage -> stage.getFragment().getNodesList().stream());
  }

  /**
   * Returns whether the job reads an unbounded table of {@code connector} that {@code isAffected}.
   */
  public boolean hasSource(String connector, Predicate<SourceNode> isAffected) {
    return streamNodes()
        .map(node -> node.getStream().getSource())
        .anyMatch(source -> hasConnector(source.getTable(), connector) && isAffected.test(source));
  }

  /** Returns whether the job reads a bounded table of {@code connector} that {@code isAffected}. */
  public boolean hasScan(String connector, Predicate<ScanNode> isAffected) {
    return streamNodes()
        .map(PlanNode::getScan)
        .anyMatch(scan -> hasConnector(scan.getTable(), connector) && isAffected.test(scan));
  }

  static boolean hasConnector(TableDefinition table, String connector) {
    return table.getOptionsOrDefault(TableOptions.CONNECTOR, "").equals(connector);
  }
}
