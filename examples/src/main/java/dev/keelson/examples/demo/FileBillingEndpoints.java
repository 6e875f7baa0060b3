package dev.keelson.examples.demo;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.examples.JobRunner;
import dev.keelson.examples.galvor.DepotTotal;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.examples.nightrun.BillingEndpoints;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A billing stream from a directory of JSON Lines files to a Delta table, which Keelson itself
 * reads back.
 */
public class FileBillingEndpoints implements BillingEndpoints {
  private static final String TOTALS_TABLE =
      "CREATE TABLE totals WITH ('connector' = 'delta', 'path' = '${totals}');";

  private final JobRunner runner;
  private final Path temporaryFile;
  private final Path eventsDirectory;
  private final Path totalsDirectory;
  private int fileCount;

  public FileBillingEndpoints(JobRunner runner, Path directory) throws IOException {
    this.runner = runner;
    temporaryFile = directory.resolve("events.tmp");
    eventsDirectory = Files.createDirectories(directory.resolve("events"));
    totalsDirectory = directory.resolve("totals");
  }

  @Override
  public SubmitJobRequest createRequest(Duration checkpointInterval) {
    return GalvorJobs.createRequest(
        "billing-files.sql",
        Map.of(
            "events",
            eventsDirectory.toString(),
            "totals",
            totalsDirectory.toString(),
            "execution.checkpointing.interval",
            checkpointInterval.toMillis() + " ms"));
  }

  @Override
  public Duration getAppendInterval() {
    return Duration.ofMillis(200);
  }

  @Override
  public Duration getReadInterval() {
    return Duration.ofMillis(500);
  }

  @Override
  public void appendEvents(int producerIndex, List<byte[]> events) throws IOException {
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(temporaryFile))) {
      for (byte[] event : events) {
        output.write(event);
        output.write('\n');
      }
    }
    Files.move(
        temporaryFile,
        eventsDirectory.resolve("events-%08d.json".formatted(fileCount++)),
        StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public long readVisibleEventCount() {
    if (!Files.exists(totalsDirectory.resolve("_delta_log/%020d.json".formatted(0)))) {
      return 0;
    }
    return Long.parseLong(
        queryTotals("SELECT COALESCE(SUM(scan_count), 0) FROM totals").getFirst().getFirst());
  }

  @Override
  public Set<DepotTotal> readTotals() {
    return queryTotals("SELECT depot_id, billing_date, scan_count, billed_cents FROM totals")
        .stream()
        .map(
            row ->
                new DepotTotal(
                    Integer.parseInt(row.get(0)),
                    LocalDate.parse(row.get(1)),
                    Long.parseLong(row.get(2)),
                    Long.parseLong(row.get(3))))
        .collect(Collectors.toSet());
  }

  private List<List<String>> queryTotals(String query) {
    return runner.runQuery(
        SubmitJobRequest.forScript(TOTALS_TABLE + query)
            .withOptions(Map.of("totals", totalsDirectory.toString())));
  }
}
