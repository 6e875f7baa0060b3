package dev.keelson.examples;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.client.ClientSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs jobs to their end through the typed client, and throws unless they succeed. */
public record JobRunner(KeelsonClient client) {
  public JobStatus runJob(SubmitJobRequest request) {
    JobStatus job = client.waitForJob(client.submitJob(request), _ -> {});
    ClientSession.requireSuccess(job);
    return job;
  }

  /** Returns the rows of the query that ends the script, with NULL as the text "NULL". */
  public List<List<String>> runQuery(SubmitJobRequest request) {
    List<List<String>> rows = new ArrayList<>();
    client.readResult(
        runJob(request).id(),
        page -> {
          for (List<@Nullable String> row : page.rows()) {
            rows.add(
                IntStream.range(0, row.size())
                    .mapToObj(index -> Objects.toString(row.get(index), "NULL"))
                    .toList());
          }
        });
    return rows;
  }

  public List<List<String>> runQuery(String script) {
    return runQuery(SubmitJobRequest.forScript(script));
  }
}
