package dev.keelson.systemtests.history;

import com.google.common.base.Throwables;
import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.examples.nightrun.PeriodicTask;
import dev.keelson.systemtests.history.Event.ClientFailure;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.Quiescence;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs the workload on new tables for a given time, lets it settle, and records the history. */
final class HistoryRound {
  private static final int BATCH_CLIENT_COUNT = 3;
  private static final Duration READ_INTERVAL = Duration.ofMillis(200);

  /** Keeps a round of three minutes within the masters' default {@code jobs.max-history}. */
  private static final Duration JOB_INTERVAL = Duration.ofMillis(1500);

  private final History history = new History();
  private final KeelsonClient client;
  private final Workload workload;
  private final JobClients jobs;
  private final Random seeds;
  private final List<SinkReader> readers = new ArrayList<>();

  private interface Step {
    void run(Random random) throws Exception;
  }

  HistoryRound(KeelsonClient client, Workload workload, long seed) {
    this.client = client;
    this.workload = workload;
    jobs = new JobClients(history, new RecordingClient(history, client), workload);
    seeds = new Random(seed);
  }

  /** Injects faults into {@code targets} unless it is null. */
  History recordHistory(Duration duration, Nemesis.@Nullable Targets targets, Path directory)
      throws Exception {
    workload.createTopics();
    String clusterId = RecordingClient.retryUntilPresent("a leader", this::findClusterId);
    try (EventAppender appender = new EventAppender(history, workload);
        ClientGroup observers = new ClientGroup()) {
      for (SinkTable table : workload.listTables()) {
        SinkReader reader = createReader(table, clusterId, directory);
        readers.add(reader);
        observers.startClient("reader of " + table.name(), READ_INTERVAL, _ -> reader.readTable());
      }
      runStep("round", _ -> runLoad(duration, targets, appender));
      runStep("batch retries", _ -> jobs.retryAllJobs());
      if (history.listEvents(ClientFailure.class).isEmpty()) {
        runStep("catch-up", _ -> waitUntilCaughtUp(appender.getEventCount()));
        history.addEvent(new Quiescence(history.getTimeMicros()));
        runStep("final query", _ -> jobs.queryTables(Content.BATCH_RESULTS));
        runStep("final query", _ -> jobs.queryTables(Content.STREAM_TOTALS));
      }
      runStep("final stop", _ -> jobs.endStreamJob(JobState.STOPPED));
    }
    for (SinkReader reader : readers) {
      try (reader) {
        runStep("final read", _ -> reader.readTable());
      }
    }
    return history;
  }

  private void runLoad(Duration duration, Nemesis.@Nullable Targets targets, EventAppender appender)
      throws InterruptedException {
    try (ClientGroup users = new ClientGroup()) {
      users.startClient("appender", Duration.ofMillis(100), _ -> appender.appendEvents());
      jobs.restartStreamJob(seeds);
      for (int index = 0; index < BATCH_CLIENT_COUNT; index++) {
        users.startClient("batch client " + index, JOB_INTERVAL, jobs::runBatchJob);
      }
      // A query of a table that does not exist yet is invalid.
      waitForReaders("the first commits", reader -> !reader.getLastRows().isEmpty());
      for (Content content : List.of(Content.BATCH_RESULTS, Content.STREAM_TOTALS)) {
        users.startClient("query of " + content, JOB_INTERVAL, _ -> jobs.queryTables(content));
      }
      users.startClient(
          "stream client",
          Duration.ZERO,
          random -> {
            Thread.sleep(random.nextInt(2000, 30_000));
            jobs.restartStreamJob(random);
          });
      for (SinkReader reader : readers) {
        if (workload.listBatchTables().contains(reader.table)) {
          users.startClient(
              "stale writer", Duration.ofSeconds(5), _ -> StaleWriter.publishStaleCommit(reader));
        }
      }
      if (targets != null) {
        Nemesis nemesis = new Nemesis(targets, history);
        users.startClient("master nemesis", Duration.ZERO, nemesis::injectMasterFault);
        users.startClient("worker nemesis", Duration.ZERO, nemesis::injectWorkerFault);
        users.startClient("server nemesis", Duration.ZERO, nemesis::injectServerFault);
      }
      Thread.sleep(duration);
    }
  }

  private void waitUntilCaughtUp(long eventCount) throws InterruptedException {
    waitForReaders(
        "%d events per partition".formatted(eventCount),
        reader ->
            switch (reader.table.getContent()) {
              case BATCH_RESULTS -> true;
              case STREAM_TOTALS ->
                  Collections.min(StreamModel.getPrefixLengths(reader.getLastRows())) >= eventCount;
              case DEAD_LETTERS ->
                  reader.getLastRows().size() >= StreamModel.countMalformedRecords(eventCount);
            });
  }

  private void waitForReaders(String description, Predicate<SinkReader> condition)
      throws InterruptedException {
    RecordingClient.retryUntilPresent(
        description + " in every sink",
        () -> Optional.of(readers).filter(all -> all.stream().allMatch(condition)));
  }

  private Optional<String> findClusterId() {
    try {
      return Optional.of(client.getCluster().clusterId());
    } catch (ClientException e) {
      if (e.getKind() == ClientException.Kind.INVALID_REQUEST) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private SinkReader createReader(SinkTable table, String clusterId, Path directory)
      throws SQLException {
    Services services = workload.getServices();
    return switch (table.connector()) {
      case DELTA ->
          new DeltaReader(
              history, table, services, clusterId, directory.resolve(table.name() + ".parquet"));
      case POSTGRES -> new PostgresReader(history, table, services, clusterId);
      case KAFKA -> new KafkaReader(history, table, services, clusterId);
    };
  }

  private void runStep(String name, Step step) {
    try {
      step.run(seeds);
    } catch (Exception e) {
      recordFailure(name, e);
    }
  }

  private void recordFailure(String name, Exception failure) {
    history.addEvent(
        new ClientFailure(
            history.getTimeMicros(), name, Throwables.getStackTraceAsString(failure)));
  }

  /** Clients that repeat their step until the group is closed or the step throws. */
  private final class ClientGroup implements AutoCloseable {
    private final List<PeriodicTask> tasks = new ArrayList<>();
    private volatile boolean isClosed;

    void startClient(String name, Duration interval, Step step) {
      Random random = new Random(seeds.nextLong());
      tasks.add(
          new PeriodicTask(
              name,
              interval,
              () -> {
                try {
                  if (isClosed) {
                    Thread.sleep(READ_INTERVAL);
                  } else {
                    step.run(random);
                  }
                } catch (Exception e) {
                  recordFailure(name, e);
                  throw e;
                }
              }));
    }

    @Override
    public void close() {
      isClosed = true;
      tasks.forEach(PeriodicTask::close);
    }
  }
}
