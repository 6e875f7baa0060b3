package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.CommitFixture;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.LoadKeys;
import dev.keelson.master.request.RequestArchive;
import dev.keelson.master.request.RequestGate;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Sweep;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Clients submit through a network that delays, repeats, reorders and loses their attempts, while
 * leaders fail, the storage has outages and jobs leave the history.
 */
class RequestSimulationTest {
  private static final int CLIENT_COUNT = 40;
  private static final long CLIENT_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_DELAY_MILLIS = 30_000;

  private final List<SimulatedLeader> leaders = new ArrayList<>();
  private SimulatedCluster cluster;

  private enum Result {
    ACCEPTED,
    EXPIRED,
    REFUSED,
    RETRY
  }

  /** The model of one request id, whose user may submit it again after a refusal. */
  private final class Client {
    final String requestId;
    final List<String> createdJobIds = new ArrayList<>();
    final List<Integer> lateAttemptNumbers = new ArrayList<>();
    Result lastResult = Result.RETRY;
    private long generation;
    private int attemptCount;
    private int pendingAttemptNumber;
    private int refusedAttemptNumber;

    Client(String requestId) {
      this.requestId = requestId;
    }

    void sendAttempt() {
      int attemptNumber = ++attemptCount;
      long sentGeneration = generation;
      pendingAttemptNumber = attemptNumber;
      for (int copyCount = cluster.random.nextInt(3); copyCount > 0; copyCount--) {
        cluster.events.addEvent(
            drawDelayMillis(), () -> deliverAttempt(attemptNumber, sentGeneration));
      }
      cluster.events.addEvent(
          CLIENT_TIMEOUT_MILLIS, () -> handleResult(attemptNumber, Result.RETRY, sentGeneration));
    }

    private void deliverAttempt(int attemptNumber, long sentGeneration) {
      // A deposed leader stands for one that loses its epoch during the attempt.
      SimulatedLeader leader =
          cluster.random.nextInt(5) == 0
              ? leaders.get(cluster.random.nextInt(leaders.size()))
              : cluster.leader;
      Result result = runAttempt(leader, attemptNumber, sentGeneration);
      long responseGeneration = leader.state.getRequests().getGeneration();
      cluster.events.addEvent(
          drawDelayMillis(), () -> handleResult(attemptNumber, result, responseGeneration));
    }

    private Result runAttempt(SimulatedLeader leader, int attemptNumber, long sentGeneration) {
      try {
        new RequestGate(leader.context)
            .runAttempt(
                requestId,
                OptionalLong.of(sentGeneration),
                () -> {
                  createJob(leader, attemptNumber);
                  return Optional.empty();
                });
        return Result.ACCEPTED;
      } catch (KeelsonException _) {
        return Result.REFUSED;
      } catch (RequestRefusedException e) {
        return e.getReason() == RequestRefusedException.Reason.INVALID_STATE
            ? Result.EXPIRED
            : Result.RETRY;
      } catch (LeadershipLostException _) {
        return Result.RETRY;
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
    }

    private void createJob(SimulatedLeader leader, int attemptNumber) {
      if (cluster.random.nextInt(4) > 0) {
        throw new KeelsonException(ErrorCode.SINK_CONFLICT, "Another job is writing the table");
      }
      String jobId = requestId + "-job-" + createdJobIds.size();
      leader
          .context
          .log()
          .appendRecord(
              LogRecord.newBuilder()
                  .setJobId(jobId)
                  .setSubmission(CommitFixture.createSubmission(requestId, false, "table")));
      createdJobIds.add(jobId);
      if (attemptNumber <= refusedAttemptNumber) {
        lateAttemptNumbers.add(attemptNumber);
      }
      leader
          .context
          .log()
          .appendJobEnd(jobId, JobEnd.newBuilder().setOutcome(JobOutcome.CANCELLED));
      if (cluster.random.nextInt(4) == 0) {
        throw new KeelsonException(ErrorCode.LIMIT_EXCEEDED, "A warning of the job is too large");
      }
    }

    private void handleResult(int attemptNumber, Result result, long responseGeneration) {
      if (attemptNumber != pendingAttemptNumber) {
        return;
      }
      pendingAttemptNumber = 0;
      generation = responseGeneration;
      lastResult = result;
      if (result == Result.RETRY) {
        sendAttempt();
      } else if (result == Result.REFUSED) {
        assertThat(createdJobIds).as("jobs of the refused %s", requestId).isEmpty();
        refusedAttemptNumber = attemptNumber;
      }
      if (result != Result.RETRY && cluster.random.nextInt(3) > 0) {
        // The user starts a new process, which has seen no generation.
        generation = 0;
        cluster.events.addEvent(drawDelayMillis(), this::sendAttempt);
      }
    }
  }

  static LongStream generateSeeds() {
    return LongStream.range(0, Long.getLong("simulation.seeds", 30));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void requestIdCreatesOneJobAndNoneFromAnAttemptBeforeItsRefusal(long seed) {
    cluster = new SimulatedCluster(seed, 1, 1, 1);
    leaders.add(cluster.leader);
    List<Client> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      clients.add(new Client("request-" + index));
      clients.getLast().sendAttempt();
      cluster.advanceTime(cluster.random.nextInt(5_000));
      injectFault();
      expireAndArchiveJobs();
    }
    cluster.store.isUnavailable = false;
    cluster.advanceTime(10 * MAX_DELAY_MILLIS);
    cluster.waitUntil(() -> clients.stream().allMatch(client -> client.pendingAttemptNumber == 0));

    for (Client client : clients) {
      assertThat(client.lateAttemptNumbers).as("attempts after a refusal").isEmpty();
      assertThat(client.createdJobIds)
          .as("jobs of %s, which is %s", client.requestId, client.lastResult)
          .hasSize(client.lastResult == Result.REFUSED ? 0 : 1);
    }
    assertThat(clients)
        .anyMatch(client -> client.refusedAttemptNumber > 0 && !client.createdJobIds.isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = {"SUCCEEDED", "ABANDONED", "FAILED", "CANCELLED"})
  void loadKeyOutlivesItsJobUnlessThatHasChangedNoTable(JobOutcome outcome) {
    cluster = new SimulatedCluster(0, 1, 1, 1);
    for (String jobId : List.of("first", "second")) {
      cluster
          .leader
          .context
          .log()
          .appendRecord(
              LogRecord.newBuilder()
                  .setJobId(jobId)
                  .setSubmission(
                      CommitFixture.createSubmission(jobId, false, "table").setLoadKey("key")));
    }
    assertThat(cluster.leader.state.getJobs().findJob("second")).isEmpty();
    cluster.leader.context.log().appendJobEnd("first", JobEnd.newBuilder().setOutcome(outcome));

    expireAndArchiveJobs();
    cluster.electLeader();

    assertThat(new LoadKeys(cluster.leader.context).findHolder("key"))
        .isEqualTo(
            Optional.of(new LoadKeys.Holder("first", "", outcome))
                .filter(_ -> outcome == JobOutcome.SUCCEEDED || outcome == JobOutcome.ABANDONED));
  }

  private void injectFault() {
    cluster.store.isUnavailable = cluster.random.nextInt(4) == 0;
    if (cluster.random.nextInt(3) == 0) {
      cluster.electLeader();
      leaders.add(cluster.leader);
    }
  }

  private void expireAndArchiveJobs() {
    Sweep.Builder sweep = Sweep.newBuilder();
    cluster
        .leader
        .state
        .getJobs()
        .listJobs()
        .forEach(job -> sweep.addExpiredJobIds(job.getJobId()));
    cluster.leader.context.log().appendRecord(LogRecord.newBuilder().setSweep(sweep));
    try {
      new RequestArchive(cluster.leader.context).archiveRequests();
    } catch (KeelsonException e) {
      assertThat(cluster.store.isUnavailable).isTrue();
    }
  }

  private long drawDelayMillis() {
    return cluster.random.nextInt(cluster.random.nextInt(3) == 0 ? MAX_DELAY_MILLIS : 100);
  }
}
