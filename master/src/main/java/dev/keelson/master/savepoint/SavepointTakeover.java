package dev.keelson.master.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PublishRequests;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.ReplayRules;
import dev.keelson.master.stream.resume.StatefulOperator;
import dev.keelson.planner.state.FiniteRead;
import dev.keelson.protocol.control.CommitRecord;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.Replay;
import dev.keelson.protocol.control.SinkMarker;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Starts a job from a savepoint whose chain of jobs is not in this cluster's log. Blocks.
 *
 * <p>Invariant: the original cluster is fenced only after all checks have passed once, and the
 * job's start is derived only from markers that were read after the fence.
 */
public final class SavepointTakeover {
  private static final String CLAIM_NAME = "takeover";

  /** A running original stores a record at about the time of its commit. */
  private static final int MAX_MATCH_ATTEMPT_COUNT = 10;

  private static final Duration MATCH_RETRY_DELAY = Duration.ofMillis(500);

  private final LeaderContext context;
  private final WorkerCaller workers;
  private final Replays replays;
  private final Savepoint savepoint;
  private final SavepointDirectory directory;

  SavepointTakeover(
      LeaderContext context, WorkerCaller workers, Replays replays, String savepointUri) {
    this.context = context;
    this.workers = workers;
    this.replays = replays;
    ObjectStore store = context.connectorContext().objectStore();
    String uri = CharMatcher.is('/').trimTrailingFrom(savepointUri);
    savepoint =
        Savepoint.readSavepoint(store, uri)
            .orElseThrow(
                () ->
                    new RequestRefusedException(
                        Reason.INVALID_REQUEST,
                        "%s is not a complete savepoint: its file '%s' is missing or damaged"
                            .formatted(uri, Savepoint.MANIFEST_NAME)));
    directory = new SavepointDirectory(store, uri.substring(0, uri.lastIndexOf('/')));
  }

  /** Returns whether {@code SubmitJobRequest.resumeJobId} names a savepoint. */
  public static boolean isSavepointUri(@Nullable String resumeJobId) {
    return resumeJobId != null && resumeJobId.contains("://");
  }

  /**
   * Returns the job in the log that continues the savepoint's state, and is to be resumed instead.
   */
  public Optional<String> findLastJobId() {
    String savedJobId = savepoint.manifest().getJobId();
    return context.state().getJobs().listWritingJobs().stream()
        .filter(JobRecords::isResumable)
        .filter(
            job ->
                job.getJobId().equals(savedJobId)
                    || job.getPredecessorJobIdsList().contains(savedJobId))
        .map(JobRecord::getJobId)
        .findFirst();
  }

  /** Returns {@code plan} with what a resume would have taken from the predecessor's plan. */
  public StreamPlan adaptPlan(StreamPlan plan, Submission.Builder submission) {
    submission.addAllRetiredColumnIds(savepoint.manifest().getRetiredColumnIdsList());
    StreamPlan.Builder result = plan.toBuilder();
    result
        .getSettingsBuilder()
        .setHasAddedOperatorIds(true)
        .addAllAddedOperatorIds(
            savepoint.manifest().getIsResumedJob() ? StatefulOperator.listIds(plan) : List.of());
    return result.build();
  }

  /** Fences the original, and returns the checkpoint from which the job {@code jobId} starts. */
  public StreamCheckpoint takeOverSinks(String jobId, StreamPlan plan, Submission submission)
      throws InterruptedException {
    StreamCheckpoint saved = savepoint.getCheckpoint();
    checkPlan(plan, submission, saved);
    checkClaim();
    String restoreDirectory = StateRestorer.createRestoreDirectory(context, jobId);
    List<String> damagedUris =
        new CheckpointFiles(workers)
            .copyFiles(saved, Optional.of(restoreDirectory), directory.listSavepoints());
    if (!damagedUris.isEmpty()) {
      throw createRefusal("its file %s is damaged or missing".formatted(damagedUris.getFirst()));
    }
    PublishRequest request =
        PublishRequests.createMarkerRequest(context, jobId, submission, saved.getOwnerId());
    Start start = findStart(plan, submission, request);
    String originalId = savepoint.manifest().getClusterId();
    if (!originalId.equals(context.jobIds().getClusterId())) {
      if (!directory
          .store()
          .putIfAbsent(
              directory.resolveName(CLAIM_NAME), context.jobIds().getClusterId().getBytes(UTF_8))) {
        checkClaim();
      }
      start =
          findStart(plan, submission, request.toBuilder().setFencedClusterId(originalId).build());
    }
    if (!directory.recordTakeoverCommits(
        Lists.transform(start.markers(), SinkMarker::getSequenceNumber))) {
      throw createRefusal(
          "its sinks have received commits since an earlier takeover; resume the job that wrote them, or one of that job's savepoints");
    }
    return createCheckpoint(
        CheckpointFiles.relocateFiles(saved, restoreDirectory), start, plan, restoreDirectory);
  }

  private void checkPlan(StreamPlan plan, Submission submission, StreamCheckpoint saved) {
    if (ReplayRules.computePlanDigest(plan) != saved.getPlanDigest()
        || submission.getSinksCount() != saved.getSinksCount()) {
      throw createRefusal(
          "the script has another plan than job %s. Resume with that job's queries and columns, and edit them afterwards"
              .formatted(savepoint.manifest().getJobId()));
    }
    // Only a replay compares the rows of a joined table, and a resume keeps a history's splits.
    Optional<String> obstacle = ReplayRules.findObstacle(plan);
    if (obstacle.isPresent()
        && (saved.getTableChecksumsCount() > 0 || !FiniteRead.listSources(plan).isEmpty())) {
      throw createRefusal("the job reads a bounded table, and " + obstacle.get());
    }
  }

  /** Two clusters that continue one savepoint would not fence each other. */
  private void checkClaim() {
    Optional<String> clusterId =
        directory
            .store()
            .readObject(directory.resolveName(CLAIM_NAME))
            .map(bytes -> new String(bytes, UTF_8));
    if (clusterId.filter(id -> !id.equals(context.jobIds().getClusterId())).isPresent()) {
      throw createRefusal(
          "cluster %s has taken the job over; resume one of that cluster's savepoints"
              .formatted(clusterId.get()));
    }
  }

  private record Start(List<SinkMarker> markers, MarkerMatcher.Match match) {}

  private Start findStart(StreamPlan plan, Submission submission, PublishRequest request)
      throws InterruptedException {
    StreamCheckpoint saved = savepoint.manifest().getCheckpoint();
    Optional<String> obstacle = ReplayRules.findObstacle(plan);
    List<SinkMarker> markers = List.of();
    for (int attempt = 1; ; attempt++) {
      // Without a fence, the markers advance, and the records of earlier ones are dropped.
      if (attempt == 1 || request.getFencedClusterId().isEmpty()) {
        markers = workers.callWorker(submission, request).getMarkersList();
      }
      Optional<MarkerMatcher.Match> match =
          MarkerMatcher.matchMarkers(
              saved,
              obstacle.isPresent() ? new TreeMap<>() : directory.readCommitRecords(),
              markers);
      if (match.isPresent()) {
        return new Start(markers, match.get());
      }
      if (obstacle.isPresent() || attempt == MAX_MATCH_ATTEMPT_COUNT) {
        throw createRefusal(
            "it has the commits %s of its sinks, which hold the commits %s, and %s%s"
                .formatted(
                    Lists.transform(saved.getSinksList(), SinkWrites::getSequenceNumber),
                    Lists.transform(markers, SinkMarker::getSequenceNumber),
                    obstacle
                        .map(
                            "the job cannot replay its input, because %s. Stop the job, and take another savepoint"
                                ::formatted)
                        .orElse(
                            "%s has no record of those with the savepoint's plan"
                                .formatted(directory.uri())),
                    request.getFencedClusterId().isEmpty() ? "" : ". The original job is fenced"));
      }
      Thread.sleep(MATCH_RETRY_DELAY);
    }
  }

  private StreamCheckpoint createCheckpoint(
      StreamCheckpoint base, Start start, StreamPlan plan, String restoreDirectory) {
    StreamCheckpoint.Builder checkpoint =
        base.toBuilder().clearReplayStartCheckpointId().clearNeedsNewExecution();
    checkpoint
        .getSinksBuilderList()
        .forEach(
            sink ->
                sink.setSequenceNumber(
                    start.markers().get(sink.getSinkIndex()).getSequenceNumber()));
    if (ReplayRules.findObstacle(plan).isEmpty()) {
      // A step without input still compares the joined tables.
      List<CommitRecord> records =
          start.match().records().isEmpty()
              ? List.of(
                  CommitRecord.newBuilder().setCheckpoint(CommitRecorder.removeFiles(base)).build())
              : start.match().records();
      checkpoint.setReplay(
          replays.startReplay(
              Replay.newBuilder().putAllHeldCheckpointIds(start.match().heldCheckpointIds()),
              base,
              records,
              restoreDirectory));
    }
    return checkpoint.build();
  }

  private RequestRefusedException createRefusal(String reason) {
    return new RequestRefusedException(
        Reason.INVALID_REQUEST,
        "Savepoint %s cannot be resumed: %s".formatted(savepoint.uri(), reason));
  }
}
