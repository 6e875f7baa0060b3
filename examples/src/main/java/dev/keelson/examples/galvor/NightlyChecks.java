package dev.keelson.examples.galvor;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.CommandException;
import dev.keelson.examples.JobRunner;
import java.util.List;
import java.util.Map;

/** Verifies outputs of the nightly job with queries on the cluster, so it works at any size. */
public record NightlyChecks(JobRunner runner) {
  private static final String DIFFERENCE_SCRIPT =
      """
      CREATE TABLE expected WITH ('connector' = 'delta', 'path' = '${expected}');
      CREATE TABLE actual WITH ('connector' = 'delta', 'path' = '${actual}');
      SELECT COUNT(*) FROM (
        (SELECT * FROM expected EXCEPT ALL SELECT * FROM actual)
        UNION ALL
        (SELECT * FROM actual EXCEPT ALL SELECT * FROM expected)) t
      """;

  /** Throws unless the totals of the outputs agree with the input and with each other. */
  public void checkTotals(String inputUri, String outputUri) {
    List<String> differences =
        runner
            .runQuery(
                GalvorJobs.createRequest(
                    "check-nightly.sql", Map.of("input", inputUri, "output", outputUri)))
            .getFirst();
    if (!differences.stream().allMatch("0"::equals)) {
      throw CommandException.createFailure(
          "check-nightly.sql returned %s for %s; expected only zeros"
              .formatted(differences, outputUri));
    }
  }

  /** Throws unless each output has the same multiset of rows in both directories. */
  public void checkIdentical(String expectedUri, String actualUri) {
    for (String table : GalvorJobs.NIGHTLY_OUTPUTS) {
      String rowCount =
          runner
              .runQuery(
                  SubmitJobRequest.forScript(DIFFERENCE_SCRIPT)
                      .withOptions(
                          Map.of(
                              "expected",
                              expectedUri + "/" + table,
                              "actual",
                              actualUri + "/" + table)))
              .getFirst()
              .getFirst();
      if (!rowCount.equals("0")) {
        throw CommandException.createFailure(
            "%s differs in %s rows between %s and %s"
                .formatted(table, rowCount, expectedUri, actualUri));
      }
    }
  }
}
