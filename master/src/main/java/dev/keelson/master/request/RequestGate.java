package dev.keelson.master.request;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.RequestStore;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;

/**
 * Decides which attempt of a submission may create its job. The attempts of one request id can
 * arrive late, repeatedly, in any order and at different leaders. Thread-safe; blocks.
 *
 * <p>Invariant: a request id creates at most one job with sinks.
 *
 * <p>Invariant: after an attempt is refused, no attempt with a generation from before that refusal
 * creates a job. The refusal is in the log before the client learns of it.
 */
public final class RequestGate {
  /**
   * Appends a submission to the log and returns nothing, returns an earlier job that does the same
   * work, or throws.
   */
  public interface JobCreator {
    Optional<JobRecord> createJob() throws InterruptedException;
  }

  private static final int MAX_ALIAS_COUNT = 1000;

  private final LeaderContext context;
  private final RequestArchive archive;
  private final Map<String, CountDownLatch> attemptsByRequestId = new ConcurrentHashMap<>();

  public RequestGate(LeaderContext context) {
    this.context = context;
    this.archive = new RequestArchive(context);
  }

  /** Runs an attempt whose client gets its response. */
  public JobRecord runAttempt(String requestId, OptionalLong generation, JobCreator creator)
      throws InterruptedException {
    return runAttempt(requestId, generation, () -> false, creator);
  }

  /**
   * Returns the job of {@code requestId}, after calling {@code creator} if there is none. Attempts
   * with the same id run one at a time.
   *
   * @param generation the last one that the client saw. An attempt without one is never stale.
   * @param isClientDisconnected if it returns true after {@code creator} has failed, a client with
   *     {@link RequestStore#UNKNOWN_GENERATION} gets an unknown outcome instead of a refusal, which
   *     would fence all its retries
   * @throws LeadershipLostException if it is unknown whether the job exists
   */
  public JobRecord runAttempt(
      String requestId,
      OptionalLong generation,
      BooleanSupplier isClientDisconnected,
      JobCreator creator)
      throws InterruptedException {
    CountDownLatch attempt = new CountDownLatch(1);
    CountDownLatch concurrentAttempt;
    while ((concurrentAttempt = attemptsByRequestId.putIfAbsent(requestId, attempt)) != null) {
      concurrentAttempt.await();
    }
    try {
      Optional<JobRecord> job = findJob(requestId);
      if (job.isPresent()) {
        return job.get();
      }
      refuseExpiredRequest(requestId);
      generation.ifPresent(value -> refuseStaleAttempt(requestId, value));
      boolean lacksGeneration = generation.equals(OptionalLong.of(RequestStore.UNKNOWN_GENERATION));
      return createJob(
          requestId, creator, () -> lacksGeneration && isClientDisconnected.getAsBoolean());
    } finally {
      attemptsByRequestId.remove(requestId);
      attempt.countDown();
    }
  }

  private Optional<JobRecord> findJob(String requestId) {
    return context.state().getJobs().findJobByRequestId(requestId);
  }

  private void refuseExpiredRequest(String requestId) {
    Optional<ExpiredRequest> expired = archive.findRequest(requestId);
    if (expired.isPresent()) {
      throw new RequestRefusedException(
          Reason.INVALID_STATE,
          "Request id '%s' belongs to job %s, which ended as %s and has left the history"
              .formatted(requestId, expired.get().getJobId(), expired.get().getOutcome()));
    }
  }

  private void refuseStaleAttempt(String requestId, long generation) {
    if (context.state().getRequests().isStale(requestId, generation)) {
      throw new RequestRefusedException(
          Reason.STALE_GENERATION,
          "The request may precede a refusal of request id '%s'; repeat it with the %s header of this response, or with a new id"
              .formatted(requestId, SubmitJobRequest.GENERATION_HEADER));
    }
  }

  private JobRecord createJob(String requestId, JobCreator creator, BooleanSupplier omitsRefusal)
      throws InterruptedException {
    Optional<JobRecord> earlierJob;
    try {
      earlierJob = creator.createJob();
      earlierJob.ifPresent(RequestGate::checkAliasCount);
    } catch (LeadershipLostException e) {
      throw e;
    } catch (RuntimeException | Error e) {
      if (findJob(requestId).isPresent()) {
        throw new RequestRefusedException(
            Reason.OUTCOME_UNKNOWN, "The submission failed after it was logged: " + e.getMessage());
      }
      if (omitsRefusal.getAsBoolean()) {
        throw new RequestRefusedException(
            Reason.OUTCOME_UNKNOWN,
            "Repeat the request with the same id. This attempt has failed: " + e.getMessage());
      }
      if (isRefusal(e)) {
        logAnswer(LogRecord.newBuilder().setRefusedRequestId(requestId));
      }
      throw e;
    }
    earlierJob.ifPresent(
        job ->
            logAnswer(
                LogRecord.newBuilder()
                    .setRefusedRequestId(requestId)
                    .setAliasedJobId(job.getJobId())));
    return earlierJob.or(() -> findJob(requestId)).orElseThrow();
  }

  /** Returns false if the response to {@code failure} tells the client to repeat its request id. */
  private static boolean isRefusal(Throwable failure) {
    return switch (failure) {
      // A sink that has seen a later epoch refuses this leader, and the client tries the next one.
      case KeelsonException known -> known.getErrorCode() != ErrorCode.STALE_EPOCH;
      case RequestRefusedException refusal -> refusal.getReason() != Reason.OUTCOME_UNKNOWN;
      default -> true;
    };
  }

  private static void checkAliasCount(JobRecord job) {
    if (job.getAliasRequestIdsCount() >= MAX_ALIAS_COUNT) {
      throw new RequestRefusedException(
          Reason.TOO_MANY_JOBS,
          "%d other request ids have got job %s, which does the same work; wait for that job"
              .formatted(job.getAliasRequestIdsCount(), job.getJobId()));
    }
  }

  private void logAnswer(LogRecord.Builder record) {
    try {
      context.log().appendRecord(record);
    } catch (LeadershipLostException e) {
      // This attempt has created no job, but earlier ones may not be fenced.
      throw new RequestRefusedException(Reason.NO_QUORUM, String.valueOf(e.getMessage()));
    }
  }
}
