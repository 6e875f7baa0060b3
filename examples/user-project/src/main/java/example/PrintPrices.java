package example;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Runs a query that calls {@link Discount}. The argument is this project's jar. */
public final class PrintPrices {
  private static final String SCRIPT =
      """
      ADD JAR '${jar}';
      CREATE FUNCTION discount AS 'example.Discount';
      SELECT cents, discount(cents, 10) FROM (VALUES (250), (1000)) prices(cents) ORDER BY cents;
      """;

  private PrintPrices() {}

  public static void main(String[] arguments) {
    List<URI> servers =
        Arrays.stream(System.getenv("KEELSON_SERVER").split(",")).map(URI::create).toList();
    try (KeelsonClient client = new KeelsonClient(servers, System.getenv("KEELSON_TOKEN"))) {
      String jobId =
          client.submitJob(
              SubmitJobRequest.forScript(SCRIPT).withOptions(Map.of("jar", arguments[0])));
      JobStatus job = client.waitForJob(jobId, _ -> {});
      if (job.state() != JobState.SUCCEEDED) {
        throw new IllegalStateException(
            "Job %s is %s: %s".formatted(jobId, job.state(), job.error()));
      }
      client.readResult(jobId, page -> page.rows().forEach(System.out::println));
    }
  }
}
