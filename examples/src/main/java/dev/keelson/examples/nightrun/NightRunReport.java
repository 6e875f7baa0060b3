package dev.keelson.examples.nightrun;

import dev.keelson.cli.output.TextTable;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The figures of a night run: first those without faults, then those with faults if there were any.
 */
public record NightRunReport(List<Measurement> measurements) {
  /** One run of the batch, and the other jobs' figures while it ran. */
  public record Measurement(
      BatchRun batch, double eventsPerSecond, Percentiles streamLag, Percentiles smallJobLatency) {}

  public List<Fault> getMissedFaults() {
    return measurements.getLast().batch().missedFaults();
  }

  public void print(PrintWriter output) {
    TextTable table =
        measurements.size() == 1
            ? new TextTable("", "failure-free")
            : new TextTable("", "failure-free", "with faults");
    IntStream.rangeClosed(1, measurements.size()).forEach(table::alignRight);
    double failureFreeSeconds = measurements.getFirst().batch().getWallSeconds();
    addRow(table, "batch wall time, s", "%.2f", run -> run.batch().getWallSeconds());
    addRow(
        table,
        "added by the faults, s",
        "%.2f",
        run -> run.batch().getWallSeconds() - failureFreeSeconds);
    addRow(table, "task-seconds", "%.1f", run -> run.batch().job().tasks().taskSeconds());
    addRow(
        table,
        "recomputed task-seconds",
        "%.1f",
        run -> run.batch().job().tasks().recomputedTaskSeconds());
    addRow(table, "leader CPU-seconds", "%.1f", run -> run.batch().leaderCpuSeconds());
    if (measurements.getFirst().streamLag().sampleCount() > 0) {
      addRow(table, "stream events/s", "%,.0f", Measurement::eventsPerSecond);
      addRow(table, "stream lag p50, s", "%.2f", run -> run.streamLag().p50());
      addRow(table, "stream lag p99, s", "%.2f", run -> run.streamLag().p99());
    }
    addRow(table, "small jobs", "%.0f", run -> run.smallJobLatency().sampleCount());
    addRow(table, "small job latency p50, s", "%.2f", run -> run.smallJobLatency().p50());
    addRow(table, "small job latency p95, s", "%.2f", run -> run.smallJobLatency().p95());
    table.print(output);
    getMissedFaults()
        .forEach(
            fault -> output.println("This fault missed the batch job: " + fault.description()));
  }

  private void addRow(
      TextTable table, String label, String format, ToDoubleFunction<Measurement> figure) {
    table.addRow(
        Stream.concat(
                Stream.of(label),
                measurements.stream()
                    .map(run -> String.format(Locale.ROOT, format, figure.applyAsDouble(run))))
            .toArray(String[]::new));
  }
}
