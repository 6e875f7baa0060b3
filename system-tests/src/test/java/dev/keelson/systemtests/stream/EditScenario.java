package dev.keelson.systemtests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Adds, changes, drops and reorders the aggregates of a running job at random. Each event has the
 * number of the edits that precede it, from which a batch query computes the expected totals.
 */
final class EditScenario {
  private static final List<String> FUNCTIONS =
      List.of("SUM(", "SUM(", "COUNT(", "MIN(", "MAX(", "AVG(", "COUNT(DISTINCT ", "SUM(DISTINCT ");
  private static final LocalDateTime START_TIME = LocalDateTime.of(2021, 1, 4, 10, 0);
  private static final int EVENTS_PER_PHASE = Integer.getInteger("keelson.test.events", 150);
  private static final int SECONDS_PER_PHASE = 25;

  /** {@code formulas} has the argument of each phase from {@code firstPhase} on. */
  private record Total(String name, String function, int firstPhase, List<String> formulas) {
    boolean isDistinct() {
      return function.contains("DISTINCT");
    }

    String formatModel() {
      return IntStream.range(0, formulas.size())
          .mapToObj(index -> "WHEN %d THEN %s ".formatted(firstPhase + index, formulas.get(index)))
          .collect(Collectors.joining("", function + "CASE phase ", "END)"));
    }
  }

  /** {@code query} selects the keys k and w, and has a placeholder for the aggregates. */
  private record Sink(
      String name, String query, boolean isKeyed, boolean allowsDistinct, List<Total> totals) {
    Sink(String name, String query, boolean isKeyed, boolean allowsDistinct) {
      this(name, query, isKeyed, allowsDistinct, new ArrayList<>());
    }

    String formatTotals(Function<Total, String> formatter) {
      return totals.stream().map(formatter).collect(Collectors.joining(", "));
    }
  }

  private final List<Sink> sinks =
      List.of(
          new Sink(
              "plain",
              "SELECT k, CAST(t AS DATE), %s FROM events WHERE k >= 0 GROUP BY k, CAST(t AS DATE)",
              true,
              true),
          new Sink(
              "single", "SELECT 0, DATE '2021-01-01', %s FROM events WHERE k >= 0", true, true),
          new Sink(
              "deduplicated",
              "SELECT k, CAST(t AS DATE), %s FROM (SELECT DISTINCT * FROM events) WHERE k >= 0 GROUP BY k, CAST(t AS DATE)",
              true,
              true),
          new Sink(
              "tumbling",
              formatWindowQuery("TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '60' SECOND)"),
              false,
              true),
          new Sink(
              "sliced",
              formatWindowQuery(
                  "HOP(TABLE events, DESCRIPTOR(t), INTERVAL '20' SECOND, INTERVAL '60' SECOND)"),
              false,
              false),
          new Sink(
              "hopping",
              formatWindowQuery(
                  "HOP(TABLE events, DESCRIPTOR(t), INTERVAL '30' SECOND, INTERVAL '90' SECOND)"),
              true,
              false),
          new Sink(
              "sessions",
              formatWindowQuery(
                  "SESSION(TABLE events PARTITION BY k, DESCRIPTOR(t), INTERVAL '9' SECOND)"),
              false,
              false));
  private final TestCluster cluster;
  private final Random random;
  private final Path directory;
  private int formulaCount;
  private int phase;

  EditScenario(TestCluster cluster, long seed) throws IOException {
    this.cluster = cluster;
    random = new Random(seed);
    directory = cluster.getDirectory().resolve("edits-" + seed);
    Files.createDirectories(directory.resolve("events"));
  }

  private static String formatWindowQuery(String function) {
    return "SELECT k, window_end, %s FROM TABLE("
        + function
        + ") WHERE k >= 0 GROUP BY k, window_start, window_end";
  }

  void runEdits(int editCount) throws Exception {
    sinks.forEach(sink -> IntStream.range(0, 3).forEach(_ -> addTotal(sink)));
    String jobId = cluster.getClient().submitJob(createRequest());
    appendEvents(jobId);
    for (phase = 1; phase <= editCount; phase++) {
      sinks.forEach(this::editTotals);
      jobId = replaceJob(jobId);
      appendEvents(jobId);
    }
    writeFile(formatEvent(-1, 3600));
    cluster.waitUntil(
        jobId,
        "the closing event",
        status -> status.eventCount() > (long) phase * EVENTS_PER_PHASE);
    for (Sink sink : sinks) {
      // A row that no event has updated since its column was added has NULL instead of a count of
      // 0.
      List<String> expectedRows =
          cluster.runQuery(
              defineTables("")
                  + sink.query()
                      .formatted(
                          sink.formatTotals(total -> formatValue(total, total.formatModel()))));
      String query =
          defineTables("")
              + "SELECT k, w, %s FROM %s"
                  .formatted(
                      sink.formatTotals(total -> formatValue(total, total.name())), sink.name());
      cluster.waitUntil(
          jobId,
          "the rows of " + sink.name(),
          _ -> cluster.runQuery(query).size() >= expectedRows.size());
      long checkpointId = cluster.getClient().getJob(jobId).stream().checkpointId();
      cluster.waitUntil(
          jobId,
          "a publication",
          status ->
              status.checkpointId() > checkpointId + 2
                  || cluster.runQuery(query).equals(expectedRows));
      assertThat(cluster.runQuery(query)).as("%s in %s", sink, directory).isEqualTo(expectedRows);
    }
    cluster.getClient().cancelJob(jobId);
  }

  private static String formatValue(Total total, String value) {
    return (total.function().startsWith("COUNT")
            ? "CAST(COALESCE(%s, 0) AS DOUBLE)"
            : "CAST(%s AS DOUBLE)")
        .formatted(value);
  }

  private String replaceJob(String jobId) throws Exception {
    SubmitJobRequest request = createRequest();
    KeelsonClient client = cluster.getClient();
    return switch (phase % 3) {
      case 1 -> client.submitJob(request.withReplacedJobId(jobId));
      case 2 ->
          cluster.callWithFault(random, () -> client.submitJob(request.withReplacedJobId(jobId)));
      default -> {
        client.stopJob(jobId);
        client.waitForJob(jobId, _ -> {});
        yield client.submitJob(request.withResumeJobId(jobId));
      }
    };
  }

  private void editTotals(Sink sink) {
    if (sink.totals().size() > 1 && random.nextBoolean()) {
      sink.totals().remove(random.nextInt(sink.totals().size()));
    }
    sink.totals()
        .forEach(
            total ->
                total
                    .formulas()
                    .add(
                        !total.isDistinct() && random.nextInt(3) == 0
                            ? createFormula()
                            : total.formulas().getLast()));
    IntStream.range(0, random.nextInt(3)).forEach(_ -> addTotal(sink));
    Collections.shuffle(sink.totals(), random);
  }

  private void addTotal(Sink sink) {
    String function =
        FUNCTIONS.get(random.nextInt(FUNCTIONS.size() - (sink.allowsDistinct() ? 0 : 2)));
    sink.totals()
        .add(
            new Total(
                "c" + formulaCount, function, phase, new ArrayList<>(List.of(createFormula()))));
  }

  /** Returns a unique formula, because equal aggregates would share their state. */
  private String createFormula() {
    return "NULLIF((%s * %d + %d) %% 23, 1)"
        .formatted(random.nextBoolean() ? "a" : "b", 2 + random.nextInt(9), formulaCount++);
  }

  private SubmitJobRequest createRequest() {
    String inserts =
        sinks.stream()
            .map(
                sink ->
                    "INSERT INTO %s %s;\n"
                        .formatted(
                            sink.name(),
                            sink.query()
                                .formatted(
                                    sink.formatTotals(
                                        total ->
                                            "CAST(%s%s) AS DOUBLE)"
                                                .formatted(
                                                    total.function(),
                                                    total.formulas().getLast())))))
            .collect(Collectors.joining());
    return SubmitJobRequest.forScript(
            defineTables(", 'source.monitor-interval' = '50 ms'") + inserts)
        .withOptions(
            Map.of(
                "execution.checkpointing.interval",
                "400 ms",
                "parallelism.default",
                String.valueOf(1 + random.nextInt(3)),
                "stream.resume.allow-new-state",
                "true",
                "stream.resume.allow-dropped-state",
                "true",
                "stream.resume.allow-changed-input",
                "true"));
  }

  private String defineTables(String sourceOptions) {
    StringBuilder script =
        new StringBuilder(
            "CREATE TABLE events (phase INT, k INT, a BIGINT, b BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '30' SECOND) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s'%s);\n"
                .formatted(directory.resolve("events"), sourceOptions));
    for (Sink sink : sinks) {
      script.append(
          "CREATE TABLE %s (k INT, w %s, %s%s) WITH ('connector' = 'delta', 'path' = '%s');\n"
              .formatted(
                  sink.name(),
                  sink.query().contains("window_end") ? "TIMESTAMP" : "DATE",
                  sink.formatTotals(total -> total.name() + " DOUBLE"),
                  sink.isKeyed() ? ", PRIMARY KEY (k, w) NOT ENFORCED" : "",
                  directory.resolve(sink.name())));
    }
    return script.toString();
  }

  private void appendEvents(String jobId) throws IOException, InterruptedException {
    writeFile(
        IntStream.range(0, EVENTS_PER_PHASE)
            .mapToObj(
                _ ->
                    formatEvent(
                        random.nextInt(1 + random.nextInt(EVENTS_PER_PHASE / 4)),
                        phase * SECONDS_PER_PHASE + random.nextInt(SECONDS_PER_PHASE + 4)))
            .collect(Collectors.joining()));
    cluster.waitUntil(
        jobId,
        "the events of phase " + phase,
        status -> status.eventCount() == (phase + 1L) * EVENTS_PER_PHASE);
  }

  private String formatEvent(int key, int second) {
    return "{\"phase\":%d,\"k\":%d,\"a\":%d,\"b\":%d,\"t\":\"%s\"}\n"
        .formatted(
            phase,
            key,
            random.nextInt(4),
            random.nextInt(3),
            START_TIME.plusSeconds(second).format(DateTimeFormatter.ISO_LOCAL_DATE_TIME));
  }

  private void writeFile(String lines) throws IOException {
    Files.move(
        Files.writeString(directory.resolve("next.json"), lines),
        directory.resolve("events/" + phase + ".json"));
  }
}
