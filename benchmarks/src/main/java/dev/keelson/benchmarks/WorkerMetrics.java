package dev.keelson.benchmarks;

import dev.keelson.cli.output.TextTable;
import dev.keelson.examples.nightrun.BatchRun;
import dev.keelson.examples.nightrun.PeriodicTask;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Samples the workers' metrics, and prints their sums for the time of each batch job. */
final class WorkerMetrics implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Pattern UNLABELLED_SAMPLE = Pattern.compile("(?m)^(\\w+) (\\S+)$");

  /** A row of the table. It shows a counter's increase, or the peak of a gauge. */
  private record Figure(String label, String metricName, boolean isPerScan) {
    boolean isCounter() {
      return metricName.endsWith("_total");
    }
  }

  private static final List<Figure> FIGURES =
      List.of(
          new Figure("CPU-seconds", "process_cpu_seconds_total", false),
          new Figure("garbage collection, s", "jvm_gc_seconds_total", false),
          new Figure("writing runs, s", "keelson_shuffle_scatter_seconds_total", false),
          new Figure("discarded transfers", "keelson_shuffle_failed_subscriptions_total", false),
          new Figure("shuffle requests", "keelson_shuffle_requests_total", false),
          new Figure("received bytes per scan", "keelson_shuffle_fetched_bytes_total", true),
          new Figure("disk bytes read per scan", "process_disk_read_bytes_total", true),
          new Figure("disk bytes written per scan", "process_disk_written_bytes_total", true),
          new Figure("peak output bytes per scan", "keelson_shuffle_stored_bytes", true),
          new Figure("peak disk bytes per scan", "keelson_worker_disk_bytes", true));

  private final HttpClient client = HttpClient.newHttpClient();
  private final List<URI> workerUris;
  private final String token;
  private final Map<URI, Map<String, Double>> latestValues = new ConcurrentHashMap<>();
  private final NavigableMap<Long, Map<String, Double>> sumsByNanos = new ConcurrentSkipListMap<>();
  private final PeriodicTask sampler;

  /** Starts to sample the HTTP servers {@code workerUris}. */
  WorkerMetrics(List<URI> workerUris, String token) {
    this.workerUris = workerUris;
    this.token = token;
    this.sampler = new PeriodicTask("metrics sampler", SAMPLE_INTERVAL, this::sampleWorkers);
  }

  static WorkerMetrics sampleLocalCluster(ProcessCluster cluster) throws IOException {
    return new WorkerMetrics(
        cluster.getLocalCluster().getDefinition().listWorkers().stream()
            .map(
                worker ->
                    URI.create("http://127.0.0.1:" + cluster.getNetwork().getHttpPort(worker)))
            .toList(),
        cluster.getLocalCluster().getCredentials().readNodeToken());
  }

  /** A worker that does not respond keeps its last values, and delays no other. */
  private void sampleWorkers() {
    Map<String, Double> sums = new HashMap<>();
    latestValues
        .values()
        .forEach(values -> values.forEach((name, value) -> sums.merge(name, value, Double::sum)));
    sumsByNanos.put(System.nanoTime(), sums);
    for (URI uri : workerUris) {
      HttpRequest request =
          HttpRequest.newBuilder(uri.resolve("/metrics"))
              .header("Authorization", "Bearer " + token)
              .timeout(REQUEST_TIMEOUT)
              .build();
      var _ =
          client
              .sendAsync(request, HttpResponse.BodyHandlers.ofString())
              .thenAccept(response -> storeValues(uri, response.body()));
    }
  }

  private void storeValues(URI uri, String page) {
    Map<String, Double> values = latestValues.computeIfAbsent(uri, _ -> new ConcurrentHashMap<>());
    UNLABELLED_SAMPLE
        .matcher(page)
        .results()
        .forEach(sample -> values.put(sample.group(1), Double.valueOf(sample.group(2))));
  }

  /** Prints a column per run. A figure that the workers' build does not report is omitted. */
  void printTable(List<BatchRun> runs, long scanCount, PrintWriter output) {
    if (workerUris.isEmpty()) {
      return;
    }
    TextTable table =
        new TextTable(
            Stream.of("all workers", "failure-free", "with faults")
                .limit(runs.size() + 1L)
                .toArray(String[]::new));
    for (int column = 1; column <= runs.size(); column++) {
      table.alignRight(column);
    }
    for (Figure figure : FIGURES) {
      if (sumsByNanos.lastEntry().getValue().containsKey(figure.metricName())) {
        double divisor = figure.isPerScan() ? scanCount : 1;
        Stream<String> cells =
            runs.stream()
                .map(run -> String.format(Locale.ROOT, "%,.1f", measure(figure, run) / divisor));
        table.addRow(Stream.concat(Stream.of(figure.label()), cells).toArray(String[]::new));
      }
    }
    table.print(output);
  }

  private double measure(Figure figure, BatchRun run) {
    // A sum has the responses to the previous round of requests.
    long lagNanos = SAMPLE_INTERVAL.toNanos();
    long startNanos =
        Objects.requireNonNullElse(
            sumsByNanos.floorKey(run.startTimeNanos() + lagNanos), run.startTimeNanos());
    List<Double> values =
        sumsByNanos.subMap(startNanos, run.endTimeNanos() + 2 * lagNanos).values().stream()
            .map(sums -> sums.getOrDefault(figure.metricName(), 0.0))
            .toList();
    double maxValue = values.stream().mapToDouble(Double::doubleValue).max().orElse(0);
    return figure.isCounter() && !values.isEmpty() ? maxValue - values.getFirst() : maxValue;
  }

  @Override
  public void close() {
    sampler.close();
    client.shutdownNow();
  }
}
