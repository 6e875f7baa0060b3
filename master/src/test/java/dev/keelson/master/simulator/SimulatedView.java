package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.master.catalog.ViewJobs;
import dev.keelson.master.catalog.ViewMaintainer;
import dev.keelson.master.catalog.ViewRequests;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.stream.SimulatedStreamWorker;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.JobPlan;

/**
 * A materialized view with a freshness over a versioned source. Each leader runs the real {@link
 * ViewMaintainer}, and this class replaces the planning of its requests.
 */
final class SimulatedView {
  static final long FRESHNESS_MILLIS = 200;
  private static final TableName NAME = new TableName("s", "v");

  private final SimulatedCluster cluster;
  private long maintainedEpoch = -1;
  private int refreshCount;

  /** Stands for the lock that keeps a continuation from starting before the fill is logged. */
  private boolean isLocked;

  /** Gives the next continuation an input that has changed, and lets no job replace it. */
  boolean hasChangedInput;

  SimulatedView(SimulatedCluster cluster) {
    this.cluster = cluster;
    startMaintainers();
  }

  private void startMaintainers() {
    SimulatedLeader leader = cluster.leader;
    if (leader.epoch != maintainedEpoch) {
      maintainedEpoch = leader.epoch;
      ViewMaintainer maintainer =
          new ViewMaintainer(
              leader.context,
              (request, _) -> continueView(leader, request),
              task -> leader.postAction(10, task));
      leader.repeatAction(
          50,
          () -> {
            try {
              maintainer.maintainViews(cluster.events.getNowMillis());
            } catch (LeadershipLostException _) {
              assertThat(leader).isNotEqualTo(cluster.leader);
            }
          });
    }
    cluster.events.addEvent(50, this::startMaintainers);
  }

  /** Submits CREATE OR REPLACE. */
  void fillTable(long tableId) {
    isLocked = !new ViewJobs(cluster.leader.context).endJobs(getTableId()).isEmpty();
    if (isLocked) {
      cluster.events.addEvent(5, () -> fillTable(tableId));
      return;
    }
    CatalogDefinition.Builder definition = CatalogDefinition.newBuilder();
    definition.getViewBuilder().setFreshnessMillis(FRESHNESS_MILLIS);
    CatalogTransaction.Builder transaction = CatalogTransaction.newBuilder();
    transaction
        .addChangesBuilder()
        .setSchemaName(NAME.schemaName())
        .setTableName(NAME.simpleName())
        .setKind(CatalogEntry.Kind.MATERIALIZED_VIEW)
        .setTableId(tableId)
        .setDefinition(definition.build().toByteString());
    submitJob(
        cluster.leader,
        "fill-" + tableId,
        createSubmission(tableId).setCatalogTransaction(transaction.build().toByteString()));
  }

  long getTableId() {
    return getTableId(cluster.leader);
  }

  private static long getTableId(SimulatedLeader leader) {
    return leader
        .state
        .getCatalog()
        .getSnapshot()
        .findEntry(NAME)
        .map(CatalogEntry::getTableId)
        .orElse(0L);
  }

  /**
   * Checks that the view's table has each change once, and returns the last version that it has
   * completely.
   */
  long readVersion() {
    return SimulatedStream.computeMinOffset(
        cluster.getTable("view-" + getTableId()).getWrites("fill-" + getTableId()));
  }

  private String continueView(SimulatedLeader leader, SubmitJobRequest request) {
    if (isLocked || new ViewJobs(leader.context).findFill(NAME).isPresent()) {
      throw new RequestRefusedException(
          RequestRefusedException.Reason.INVALID_STATE, "The view is being filled");
    }
    JobRecord job =
        leader.state.getJobs().listViewJobs().stream()
            .filter(other -> ViewRequests.formatContinuationId(other).equals(request.requestId()))
            .findFirst()
            .orElseThrow();
    Submission.Builder submission =
        createSubmission(job.getSubmission().getViewJob().getTableId())
            .setResumedJobId(job.getJobId())
            .setResumedCommit(job.getLastCommit());
    submission.getViewJobBuilder().setFreshnessMillis(FRESHNESS_MILLIS);
    if (hasChangedInput) {
      submission.addCatalogDependenciesBuilder().setSchemaName("s").setTableName("input");
      isLocked = true;
    }
    String jobId = "refresh-" + ++refreshCount;
    submitJob(leader, jobId, submission);
    return jobId;
  }

  private static Submission.Builder createSubmission(long tableId) {
    Submission.Builder submission = Submission.newBuilder().setIsStream(true);
    submission
        .getViewJobBuilder()
        .setSchemaName(NAME.schemaName())
        .setTableName(NAME.simpleName())
        .setTableId(tableId);
    SimulatedTable.addSink(submission, "view-" + tableId);
    return submission;
  }

  private void submitJob(SimulatedLeader leader, String jobId, Submission.Builder submission) {
    JobPlan.Builder plan = SimulatedStream.createPlan(4).setViewJob(submission.getViewJob());
    plan.getStreamBuilder()
        .getSettingsBuilder()
        .setCheckpointIntervalMillis(FRESHNESS_MILLIS)
        .addStartPositionsBuilder()
        .setSourceId(SimulatedStreamWorker.SOURCE_ID)
        .getRangeBuilder()
        .getEndBuilder()
        .setNumber(cluster.events.getNowMillis());
    leader.submitJob(jobId, plan.build(), submission);
  }
}
