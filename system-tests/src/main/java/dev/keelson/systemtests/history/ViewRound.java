package dev.keelson.systemtests.history;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.nemesis.Nemesis;
import dev.keelson.systemtests.nemesis.Retries;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * Records the history of materialized views, of edits of a running job, and of Trino's protocol.
 */
final class ViewRound {
  private static final Duration JOB_INTERVAL = Duration.ofMillis(500);
  private static final Duration EDIT_INTERVAL = Duration.ofSeconds(3);

  private final History history;
  private final RecordingClient client;
  private final TrinoClient trino;
  private final String schemaName;
  private final StatementClient schema;
  private final EditClient editor;
  private final DerivedTable refreshedView;
  private final DerivedTable maintainedView;
  private final DerivedTable backfilledView;
  private final DerivedTable totals;
  private long feedRowCount;

  ViewRound(History history, KeelsonClient client, TrinoClient trino, String schemaName) {
    this.history = history;
    this.client = new RecordingClient(history, client);
    this.trino = trino;
    this.schemaName = schemaName;
    schema = new StatementClient(history, this.client, schemaName);
    editor = new EditClient(history, this.client, schemaName);
    refreshedView = new DerivedTable(history, trino, schemaName + ".refreshed");
    maintainedView = new DerivedTable(history, trino, schemaName + ".maintained");
    backfilledView = new DerivedTable(history, trino, schemaName + ".backfilled");
    totals = new DerivedTable(history, trino, schemaName + ".totals");
  }

  void recordHistory(Duration duration, List<Nemesis> nemeses, Random seeds) {
    try {
      createTables();
      editor.startJob(seeds);
      runLoad(duration, nemeses, seeds);
      editor.cancelJob();
      runScript("DROP MATERIALIZED VIEW maintained");
    } catch (InterruptedException | RuntimeException e) {
      ClientGroup.recordFailure(history, "round", e);
    }
  }

  private void createTables() throws InterruptedException {
    schema.createSchema();
    runScript(
        """
        CREATE TABLE feed (n BIGINT) WITH ('source.monitor-interval' = '200 ms');
        CREATE TABLE totals (n_sign BIGINT, row_count BIGINT, total BIGINT, square_total BIGINT,
          PRIMARY KEY (n_sign) NOT ENFORCED)
        """);
    for (String view : List.of("refreshed", "maintained WITH ('freshness' = '1 s')")) {
      runScript(
          """
          SET 'parallelism.default' = '1';
          CREATE MATERIALIZED VIEW %s AS
          SELECT label, COUNT(*) AS row_count, SUM(balance) AS total FROM labels GROUP BY label
          """
              .formatted(view));
    }
    runScript(
        """
        SET 'stream.backfill.min-input-mib' = '0';
        CREATE MATERIALIZED VIEW backfilled AS
        SELECT label, COUNT(*) AS row_count, SUM(balance) AS total FROM labels GROUP BY label
        """);
    backfilledView.recordChange(0, "CREATE_TABLE", computeViewRow());
    refreshedView.recordChange(0, "CREATE_TABLE", computeViewRow());
    maintainedView.recordChange(0, "CREATE_TABLE", computeViewRow());
    totals.recordChange(0, "CREATE_TABLE", List.of());
  }

  private void runLoad(Duration duration, List<Nemesis> nemeses, Random seeds)
      throws InterruptedException {
    List<DerivedTable> tables = List.of(refreshedView, maintainedView, backfilledView, totals);
    try (ClientGroup users = new ClientGroup(history, seeds)) {
      users.startClient("writer", JOB_INTERVAL, this::changeViewInput);
      users.startClient("feed writer", JOB_INTERVAL, this::appendToFeed);
      users.startClient("editor", EDIT_INTERVAL, editor::replaceJob);
      users.startClient(
          "reader",
          JOB_INTERVAL,
          random -> tables.get(random.nextInt(tables.size())).readRows(random));
      try (ClientGroup faults = new ClientGroup(history, seeds)) {
        nemeses.forEach(faults::startNemesis);
        Thread.sleep(duration);
      }
      Retries.retryUntilPresent(
          "a successful edit",
          () ->
              Optional.of(editor)
                  .filter(
                      _ ->
                          editor.hasReplacedJob()
                              || !history.listEvents(Event.ClientFailure.class).isEmpty()));
    }
  }

  private void changeViewInput(Random random) throws InterruptedException {
    long startMicros = history.getTimeMicros();
    schema.runScript(random);
    maintainedView.waitForChange(startMicros, "MAINTAIN_VIEW", computeViewRow(), random);
    long refreshMicros = history.getTimeMicros();
    trino.runStatement("REFRESH MATERIALIZED VIEW %s.refreshed".formatted(schemaName), random);
    refreshedView.recordChange(refreshMicros, "REFRESH_VIEW", computeViewRow());
    refreshedView.readRows(random);
    boolean isFull = random.nextBoolean();
    long backfillMicros = history.getTimeMicros();
    trino.runStatement(
        "REFRESH MATERIALIZED VIEW %s.backfilled%s".formatted(schemaName, isFull ? " FULL" : ""),
        random);
    backfilledView.recordChange(backfillMicros, "BACKFILL_VIEW", computeViewRow());
    backfilledView.readRows(random);
  }

  private List<Long> computeViewRow() {
    SchemaModel model = schema.getModel();
    LongSummaryStatistics balances =
        model.accounts().balancesById().values().stream()
            .mapToLong(Long::longValue)
            .summaryStatistics();
    return List.of(model.label(), balances.getCount(), balances.getSum());
  }

  private void appendToFeed(Random random) throws InterruptedException {
    long startMicros = history.getTimeMicros();
    trino.runStatement(
        "INSERT INTO %s.feed VALUES %d".formatted(schemaName, ++feedRowCount), random);
    List<Long> row =
        List.of(
            1L,
            feedRowCount,
            LongStream.rangeClosed(1, feedRowCount).sum(),
            LongStream.rangeClosed(1, feedRowCount).map(value -> value * value).sum());
    totals.waitForChange(startMicros, "TRINO_INSERT", row, random);
  }

  private void runScript(String script) throws InterruptedException {
    client.waitForEnd(
        client.submitJob(
            SubmitJobRequest.forScript("USE %s; %s".formatted(schemaName, script)),
            Event.Submission.STATEMENT));
  }
}
