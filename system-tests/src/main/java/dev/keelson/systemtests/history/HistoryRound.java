package dev.keelson.systemtests.history;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.systemtests.history.Event.ClientFailure;
import dev.keelson.systemtests.history.Event.Content;
import dev.keelson.systemtests.history.Event.Quiescence;
import dev.keelson.systemtests.nemesis.Nemesis;
import dev.keelson.systemtests.nemesis.Retries;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;

/** Runs the workload on new tables for a given time, lets it settle, and records the history. */
final class HistoryRound {
  private static final int BATCH_CLIENT_COUNT = 3;
  private static final int LEDGER_CLIENT_COUNT = 2;
  private static final Duration READ_INTERVAL = Duration.ofMillis(200);

  /** Keeps a round of three minutes within the masters' default {@code jobs.max-history}. */
  private static final Duration JOB_INTERVAL = Duration.ofMillis(1500);

  private final History history;
  private final KeelsonClient client;
  private final Workload workload;
  private final RecordingClient recordingClient;
  private final JobClients jobs;
  private final List<StreamClient> streams;
  private final boolean hasStaleWriter;
  private final Random seeds;
  private final List<SinkReader> readers = new ArrayList<>();

  HistoryRound(
      History history, KeelsonClient client, Workload workload, boolean hasStaleWriter, long seed) {
    this.hasStaleWriter = hasStaleWriter;
    this.history = history;
    this.client = client;
    this.workload = workload;
    recordingClient = new RecordingClient(history, client);
    jobs = new JobClients(history, recordingClient, workload);
    streams =
        Arrays.stream(StreamJob.values())
            .map(job -> new StreamClient(recordingClient, workload, job))
            .toList();
    seeds = new Random(seed);
  }

  void recordHistory(Duration duration, List<Nemesis> nemeses, Path directory) throws Exception {
    workload.createTopics();
    String clusterId = Retries.retryRequest("a leader", client::getCluster).clusterId();
    try (EventAppender appender = new EventAppender(history, workload);
        ExternalDeltaWriter externalWriter =
            new ExternalDeltaWriter(
                workload.getServices().store(), workload.getLedger().location(), directory);
        ClientGroup observers = new ClientGroup(history, seeds)) {
      for (SinkTable table : workload.listTables()) {
        SinkReader reader = createReader(table, clusterId, directory);
        readers.add(reader);
        observers.startClient("reader of " + table.name(), READ_INTERVAL, _ -> reader.readTable());
      }
      runStep("round", _ -> runLoad(duration, nemeses, appender, externalWriter));
      runStep("batch retries", _ -> jobs.retryAllJobs());
      if (!hasFailed()) {
        runStep("last events", _ -> appender.finishCycle());
        runStep("catch-up", _ -> waitUntilCaughtUp(appender.getEventCount()));
        history.addEvent(new Quiescence(history.getTimeMicros()));
        runStep("final query", _ -> jobs.queryTables(Content.BATCH_RESULTS));
        runStep("final query", _ -> jobs.queryTables(Content.STREAM_TOTALS));
      }
      for (StreamClient stream : streams) {
        // After one timeout, waiting for each stuck job would only add further ones.
        runStep(
            "final stop",
            hasFailed() ? _ -> stream.requestCancellation() : _ -> stream.endJob(JobState.STOPPED));
      }
    }
    for (SinkReader reader : readers) {
      try (reader) {
        runStep("final read", _ -> reader.readTable());
        if (reader instanceof DeltaReader deltaReader) {
          runStep("file audit", _ -> deltaReader.auditFiles());
        }
      }
    }
  }

  private void runLoad(
      Duration duration,
      List<Nemesis> nemeses,
      EventAppender appender,
      ExternalDeltaWriter externalWriter)
      throws InterruptedException, SQLException {
    LedgerClients ledger = new LedgerClients(history, recordingClient, workload);
    ResolutionClient resolutions = new ResolutionClient(history, recordingClient, workload);
    try (ClientGroup users = new ClientGroup(history, seeds)) {
      users.startClient(
          "appender",
          Duration.ofMillis(100),
          random -> {
            appender.advanceTransaction(random);
            appender.appendEvents();
          });
      users.startClient(
          "aborted writer",
          Duration.ofSeconds(3),
          random -> AbortedWriter.appendAbortedEvents(workload, random));
      for (StreamClient stream : streams) {
        stream.restartJob(seeds);
      }
      for (int index = 0; index < BATCH_CLIENT_COUNT; index++) {
        users.startClient("batch client " + index, JOB_INTERVAL, jobs::runBatchJob);
      }
      resolutions.createTables();
      // A query of a table that does not exist yet is invalid.
      waitForReaders("the first commits", reader -> !reader.getLastRows().isEmpty());
      for (Content content : List.of(Content.BATCH_RESULTS, Content.STREAM_TOTALS)) {
        users.startClient("query of " + content, JOB_INTERVAL, _ -> jobs.queryTables(content));
      }
      startStreamClients(users);

      startLedgerClients(users, ledger, externalWriter);
      for (SinkReader reader : readers) {
        if (hasStaleWriter && workload.listBatchTables().contains(reader.table)) {
          users.startClient(
              "stale writer", Duration.ofSeconds(5), _ -> StaleWriter.publishStaleCommit(reader));
        }
      }
      nemeses.forEach(users::startNemesis);
      users.startClient("resolution client", JOB_INTERVAL, resolutions::runJob);
      users.startClient("correction client", JOB_INTERVAL.multipliedBy(2), ledger::runCorrection);
      users.startClient("catalog reader", JOB_INTERVAL.multipliedBy(2), _ -> ledger.readCatalog());
      Thread.sleep(duration);
    }
    resolutions.ensureAbandonedJob(seeds);
    ledger.ensureEachKindOfWrite(seeds);
    ledger.readCatalog();
  }

  private void startStreamClients(ClientGroup users) {
    for (StreamClient stream : streams) {
      if (stream.getJob() == StreamJob.REPAIRS) {
        SinkRepairClient repairs = new SinkRepairClient(recordingClient, stream, workload);
        users.startClient(
            "sink repair client",
            Duration.ZERO,
            random -> {
              repairs.breakAndRepairSink(random);
              users.waitUnlessClosed(Duration.ofMillis(random.nextInt(10_000)));
            });
      } else {
        users.startClient(
            "stream client",
            Duration.ZERO,
            random -> {
              users.waitUnlessClosed(Duration.ofMillis(random.nextInt(2000, 30_000)));
              stream.submitConflictingJob(random);
              stream.restartJob(random);
            });
      }
    }
  }

  private void startLedgerClients(
      ClientGroup users, LedgerClients ledger, ExternalDeltaWriter externalWriter) {
    for (int index = 0; index < LEDGER_CLIENT_COUNT; index++) {
      users.startClient("ledger client " + index, JOB_INTERVAL.multipliedBy(2), ledger::runJob);
    }
    users.startClient(
        "external writer",
        Duration.ofSeconds(4),
        random -> ledger.writeExternally(externalWriter, random));
  }

  private static boolean hasAllEvents(PrefixModel model, SinkReader reader, long eventCount) {
    return Collections.min(model.getPrefixLengths(reader.getLastRows()))
        >= model.getPartitionLength(eventCount);
  }

  private void waitUntilCaughtUp(long eventCount) throws InterruptedException {
    waitForReaders(
        "%d events per partition".formatted(eventCount),
        reader ->
            switch (reader.table.getContent()) {
              case BATCH_RESULTS, LATE_EVENTS, JOB_NUMBERS -> true;
              case STREAM_TOTALS -> hasAllEvents(new StreamModel(), reader, eventCount);
              case OPERATOR_TOTALS -> hasAllEvents(new OperatorModel(), reader, eventCount);
              case FINAL_ROWS ->
                  EventTimeChecker.hasRecentRow(
                      reader.getLastRows(), TimedEvent.countEvents(eventCount));
              case ACCEPTED_EVENTS ->
                  reader.getLastRows().size()
                      >= SampledEvents.countEvents(eventCount, id -> !SampledEvents.isRejected(id));
              case REJECTED_EVENTS ->
                  reader.getLastRows().size()
                      >= RejectionChecker.SINK_COUNT
                          * SampledEvents.countEvents(eventCount, SampledEvents::isRejected);
              case SAMPLED_EVENTS ->
                  reader.getLastRows().size() >= SampledEvents.countEvents(eventCount, _ -> true);
              case LEDGER -> LedgerChecker.hasLastEvents(reader.getLastRows(), eventCount);
              case DEAD_LETTERS ->
                  reader.getLastRows().size() >= StreamModel.countMalformedRecords(eventCount);
            });
  }

  private void waitForReaders(String description, Predicate<SinkReader> condition)
      throws InterruptedException {
    Retries.retryUntilPresent(
        description + " in every sink",
        () -> Optional.of(readers).filter(all -> all.stream().allMatch(condition)));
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

  private boolean hasFailed() {
    return !history.listEvents(ClientFailure.class).isEmpty();
  }

  private void runStep(String name, ClientGroup.Step step) {
    try {
      step.run(seeds);
    } catch (Exception e) {
      ClientGroup.recordFailure(history, name, e);
    }
  }
}
