package dev.keelson.examples.galvor;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.error.CommandException;
import dev.keelson.examples.JobRunner;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Verifies outputs of the nightly job with queries on the cluster that shuffle almost nothing, so
 * it works at any size.
 */
public record NightlyChecks(JobRunner runner) {
  private static final String TABLE_DEFINITION =
      "CREATE TABLE checked WITH ('connector' = 'delta', 'path' = '${path}');";

  /** Throws unless the totals of the outputs agree with the input and with each other. */
  public void checkTotals(GalvorInput input, String outputUri) {
    List<String> differences =
        runner
            .runQuery(
                input.createRequest(
                    GalvorJobs.readScript("check-nightly.sql"), Map.of("output", outputUri)))
            .getFirst();
    if (!differences.stream().allMatch("0"::equals)) {
      throw CommandException.createFailure(
          "check-nightly.sql returned %s for %s; expected only zeros"
              .formatted(differences, outputUri));
    }
  }

  public long countInvoiceLines(String outputUri) {
    return Long.parseLong(
        runner
            .runQuery(createQuery(outputUri + "/out_invoice_lines", "SELECT COUNT(*) FROM checked"))
            .getFirst()
            .getFirst());
  }

  /**
   * Throws unless each output has the same row count and sum of 64-bit row hashes in both
   * directories.
   */
  public void checkIdentical(String expectedUri, String actualUri) {
    for (String table : GalvorJobs.NIGHTLY_OUTPUTS) {
      List<String> expectedDigest = computeDigest(expectedUri + "/" + table);
      List<String> actualDigest = computeDigest(actualUri + "/" + table);
      if (!actualDigest.equals(expectedDigest)) {
        throw CommandException.createFailure(
            "The digest of %s is %s in %s; expected %s as in %s"
                .formatted(table, actualDigest, actualUri, expectedDigest, expectedUri));
      }
    }
  }

  /** Returns the row count and the sum of 64-bit row hashes of each output. */
  public List<List<String>> computeDigests(String outputUri) {
    return GalvorJobs.NIGHTLY_OUTPUTS.stream()
        .map(table -> computeDigest(outputUri + "/" + table))
        .toList();
  }

  private List<String> computeDigest(String tableUri) {
    StringJoiner columns = new StringJoiner(", ");
    runner
        .client()
        .readResult(
            runner.runJob(createQuery(tableUri, "SELECT * FROM checked LIMIT 0")).id(),
            page -> page.columns().forEach(column -> columns.add(column.name())));
    return runner
        .runQuery(
            createQuery(
                tableUri,
                "SELECT COUNT(*), SUM(CAST(HASH64(%s) AS DECIMAL(38, 0))) FROM checked"
                    .formatted(columns)))
        .getFirst();
  }

  private static SubmitJobRequest createQuery(String tableUri, String query) {
    return SubmitJobRequest.forScript(TABLE_DEFINITION + query)
        .withOptions(Map.of("path", tableUri));
  }
}
