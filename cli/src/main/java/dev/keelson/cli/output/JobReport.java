package dev.keelson.cli.output;

import dev.keelson.api.client.ApiError;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.PartitionStatus;
import dev.keelson.api.client.StageStatus;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.api.client.TableStatus;
import dev.keelson.api.client.TaskTotals;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Formats the status of jobs for people. */
public final class JobReport {
  private static final int PROGRESS_BAR_WIDTH = 20;
  private static final String UNKNOWN = "unknown";

  private JobReport() {}

  /**
   * Returns one line: the state, the progress or the stream's checkpoint, and the first wait cause.
   */
  public static String formatProgress(JobStatus job) {
    StringBuilder line = new StringBuilder(job.state().name());
    StreamStatus stream = job.stream();
    Double progress = job.progress();
    if (stream != null) {
      line.append(
          String.format(
              Locale.ROOT,
              "  checkpoint %d, %s events, %s/s, lag %s ms",
              stream.checkpointId(),
              formatField(stream, "eventCount", "%,d", stream.eventCount()),
              formatField(stream, "eventsPerSecond", "%,.0f", stream.eventsPerSecond()),
              formatField(stream, "lagMillis", "%d", stream.lagMillis())));
    } else if (progress != null) {
      int filledWidth =
          Math.clamp(Math.round(progress * PROGRESS_BAR_WIDTH), 0, PROGRESS_BAR_WIDTH);
      line.append(
          String.format(
              Locale.ROOT,
              " [%s%s] %3.0f%%  %,d tasks",
              "#".repeat(filledWidth),
              ".".repeat(PROGRESS_BAR_WIDTH - filledWidth),
              100 * progress,
              job.tasks().finishedTaskCount()));
    }
    line.append("  ").append(formatElapsedTime(job));
    if (!job.waitCauses().isEmpty()) {
      line.append("  waiting: ").append(job.waitCauses().getFirst());
    }
    return TextTable.escapeControlCharacters(line.toString());
  }

  /** Returns the outcome of a job that has ended. */
  public static String formatOutcome(JobStatus job) {
    ApiError error = job.error();
    return "Job %s %s after %s%s%s"
        .formatted(
            job.id(),
            job.state(),
            formatElapsedTime(job),
            error == null ? "." : ": %s: %s".formatted(error.code(), escapeLines(error.message())),
            job.tables().stream()
                .map(table -> "\n" + formatTable(table))
                .collect(Collectors.joining()));
  }

  private static String formatTable(TableStatus table) {
    return TextTable.escapeControlCharacters(
        "Table %s (%s) is %s%s"
            .formatted(
                table.name(),
                table.location(),
                table.state(),
                table.cause() == null ? "." : ": " + table.cause()));
  }

  public static void printList(List<JobStatus> jobs, PrintWriter output) {
    TextTable table =
        new TextTable("id", "type", "state", "progress", "submitted", "elapsed", "output");
    for (JobStatus job : jobs) {
      Double progress = job.progress();
      table.addRow(
          job.id(),
          progress == null ? "stream" : "batch",
          job.state().name(),
          progress == null ? "" : Math.round(100 * progress) + "%",
          Instant.ofEpochSecond(job.submitTimeMillis() / 1000).toString(),
          formatElapsedTime(job),
          job.name());
    }
    table.print(output);
  }

  public static void printDetails(JobStatus job, PrintWriter output) {
    output.println(
        job.state().isTerminal()
            ? formatOutcome(job)
            : "Job " + job.id() + " " + formatProgress(job));
    job.waitCauses()
        .forEach(cause -> output.println("Waiting: " + TextTable.escapeControlCharacters(cause)));
    job.warnings()
        .forEach(
            warning -> output.println("Warning: " + TextTable.escapeControlCharacters(warning)));
    StreamStatus stream = job.stream();
    if (stream != null) {
      output.printf(
          Locale.ROOT,
          "Checkpoint %d took %s ms and covers %s events. Restarts: %s. Workers: %s%n",
          stream.checkpointId(),
          formatField(stream, "checkpointDurationMillis", "%d", stream.checkpointDurationMillis()),
          formatField(stream, "eventCount", "%,d", stream.eventCount()),
          formatField(stream, "restartCount", "%d", stream.restartCount()),
          formatField(stream, "workerIds", "%s", String.join(", ", stream.workerIds())));
      if (!stream.partitions().isEmpty()) {
        printPartitions(stream.partitions(), output);
      }
      return;
    }
    TaskTotals tasks = job.tasks();
    output.printf(
        Locale.ROOT,
        "Tasks%s: %,d finished (%.1f s), %,d recomputed (%.1f s), %,d failed attempts, %s spilled, %.1f s lost with workers%n",
        tasks.partial() ? ", at least" : "",
        tasks.finishedTaskCount(),
        tasks.taskSeconds(),
        tasks.recomputedTaskCount(),
        tasks.recomputedTaskSeconds(),
        tasks.failedAttemptCount(),
        formatBytes(tasks.spilledBytes()),
        tasks.lostTaskSeconds());
    if (!job.stages().isEmpty()) {
      printStages(job.stages(), output);
    }
  }

  private static void printPartitions(List<PartitionStatus> partitions, PrintWriter output) {
    TextTable table = new TextTable("table", "partition", "offset", "watermark");
    table.alignRight(2);
    for (PartitionStatus partition : partitions) {
      table.addRow(
          partition.table(),
          partition.partition(),
          Long.toString(partition.offset()),
          partition.watermarkMillis() instanceof Long millis
              ? Instant.ofEpochMilli(millis).toString()
              : "");
    }
    table.print(output);
  }

  private static void printStages(List<StageStatus> stages, PrintWriter output) {
    TextTable table =
        new TextTable(
            "stage", "tasks", "running", "rows", "output", "spilled", "task s", "max s", "name");
    IntStream.range(0, 8).forEach(table::alignRight);
    for (StageStatus stage : stages) {
      // A running task reports its sizes only when it finishes.
      boolean isUnknown =
          stage.partial() || (stage.finishedTaskCount() == 0 && stage.runningTaskCount() > 0);
      table.addRow(
          Integer.toString(stage.id()),
          stage.finishedTaskCount() + "/" + stage.taskCount(),
          Integer.toString(stage.runningTaskCount()),
          isUnknown ? UNKNOWN : String.format(Locale.ROOT, "%,d", stage.outputRowCount()),
          isUnknown ? UNKNOWN : formatBytes(stage.outputBytes()),
          isUnknown ? UNKNOWN : formatBytes(stage.spilledBytes()),
          stage.partial() ? UNKNOWN : String.format(Locale.ROOT, "%.2f", stage.taskSeconds()),
          stage.partial() ? UNKNOWN : String.format(Locale.ROOT, "%.2f", stage.maxTaskSeconds()),
          stage.name() + (stage.checkpointed() ? " (checkpointed)" : ""));
    }
    table.print(output);
  }

  private static String formatField(StreamStatus stream, String name, String format, Object value) {
    return stream.unknownFields().contains(name)
        ? UNKNOWN
        : String.format(Locale.ROOT, format, value);
  }

  private static String escapeLines(String text) {
    return text.lines().map(TextTable::escapeControlCharacters).collect(Collectors.joining("\n"));
  }

  private static String formatElapsedTime(JobStatus job) {
    long endTimeMillis =
        Objects.requireNonNullElseGet(job.endTimeMillis(), System::currentTimeMillis);
    return String.format(
        Locale.ROOT, "%.1f s", Math.max(0, endTimeMillis - job.submitTimeMillis()) / 1000.0);
  }

  private static String formatBytes(long byteCount) {
    if (byteCount < 1024) {
      return byteCount + " B";
    }
    int exponent = (63 - Long.numberOfLeadingZeros(byteCount)) / 10;
    return String.format(
        Locale.ROOT,
        "%.1f %ciB",
        byteCount / (double) (1L << (10 * exponent)),
        "KMGTPE".charAt(exponent - 1));
  }
}
