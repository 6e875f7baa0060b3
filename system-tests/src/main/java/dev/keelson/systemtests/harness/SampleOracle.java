package dev.keelson.systemtests.harness;

import static java.util.Objects.requireNonNull;

import dev.keelson.cli.error.CommandException;
import dev.keelson.examples.JobRunner;
import dev.keelson.examples.galvor.GalvorInput;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.examples.galvor.NightlyChecks;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Verifies a nightly output that is too large for DuckDB: DuckDB recomputes the invoices of a
 * sample of customers from their raw scans. The scanner biases, the lane means and the depot
 * surcharges depend on all scans, so it takes those from a second Keelson job.
 */
public record SampleOracle(JobRunner runner, long targetShipmentCount, long seed) {
  /**
   * Customer n has about {@code shipments / (15 n)} shipments, so the first ones would dominate a
   * sample.
   */
  private static final int EXCLUSION_FACTOR = 5;

  /**
   * Returns the number of invoice lines that it recomputed, and throws if a line or an invoice
   * differs.
   *
   * @param sampleUri a new directory that the nodes can write and this process can read
   */
  public long verifySample(
      GalvorInput input, String outputUri, String sampleUri, Path temporaryDirectory)
      throws IOException, SQLException {
    exportSample(input, outputUri, sampleUri);
    try (DuckDbOracle oracle = new DuckDbOracle(temporaryDirectory.resolve(".duckdb"))) {
      downloadTables(sampleUri, temporaryDirectory, oracle);
      oracle.runNightlyJob(temporaryDirectory);
      long lineCount = (long) oracle.queryNumber("SELECT count(*) FROM out_invoice_lines");
      long wrongLineCount =
          oracle.countDifferentRows("FROM out_invoice_lines", "FROM actual_invoice_lines");
      // tier_rank depends on the customers outside the sample.
      long wrongInvoiceCount =
          oracle.countDifferentRows(
              "SELECT * EXCLUDE (tier_rank) FROM out_customer_invoices",
              "SELECT * EXCLUDE (tier_rank) FROM actual_customer_invoices");
      if (lineCount == 0 || wrongLineCount > 0 || wrongInvoiceCount > 0) {
        throw CommandException.createFailure(
            "In a sample of %d invoice lines, %d lines and %d invoices are missing or extra"
                .formatted(lineCount, wrongLineCount, wrongInvoiceCount));
      }
      return lineCount;
    }
  }

  private void exportSample(GalvorInput input, String outputUri, String sampleUri) {
    long shipmentCount = new NightlyChecks(runner).countInvoiceLines(outputUri);
    String nightly = GalvorJobs.readScript("nightly.sql");
    String script =
        nightly.substring(0, nightly.indexOf("CREATE VIEW out_"))
            + GalvorJobs.readScript("export-sample.sql");
    runner.runJob(
        input.createRequest(
            script,
            Map.of(
                "output",
                outputUri,
                "sample",
                sampleUri,
                "seed",
                Long.toString(seed),
                "modulus",
                Long.toString(Math.max(1, shipmentCount / targetShipmentCount)),
                "excluded_customer_count",
                Long.toString(shipmentCount / (EXCLUSION_FACTOR * targetShipmentCount)))));
  }

  /** Downloads only committed files, because those of losing attempts are being deleted. */
  private static void downloadTables(String sampleUri, Path localDirectory, DuckDbOracle oracle)
      throws IOException, SQLException {
    try (ObjectStores store = new ObjectStores();
        ExecutorService executor = Executors.newFixedThreadPool(16)) {
      Consumer<Path> download =
          file ->
              writeFile(
                  file,
                  store
                      .readObject(sampleUri + "/" + localDirectory.relativize(file))
                      .orElseThrow());
      Set<Path> tableDirectories = new TreeSet<>();
      for (ObjectMetadata object : store.listObjects(sampleUri)) {
        String name = object.uri().substring(sampleUri.length() + 1);
        if (name.matches("\\w+/_delta_log/\\d+\\.json")) {
          download.accept(localDirectory.resolve(name));
          tableDirectories.add(localDirectory.resolve(Path.of(name).getName(0)));
        }
      }
      List<CompletableFuture<Void>> downloads = new ArrayList<>();
      for (Path tableDirectory : tableDirectories) {
        for (Path file : oracle.listDeltaFiles(tableDirectory)) {
          downloads.add(CompletableFuture.runAsync(() -> download.accept(file), executor));
        }
      }
      downloads.forEach(CompletableFuture::join);
    }
  }

  private static void writeFile(Path file, byte[] content) {
    try {
      Files.createDirectories(requireNonNull(file.getParent()));
      Files.write(file, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
