package dev.keelson.systemtests.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Preconditions;
import dev.keelson.systemtests.nemesis.Retries;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Uses Trino's protocol like a client behind a load balancer that repeats requests on random
 * masters. Thread-safe.
 */
record TrinoClient(List<URI> masterUrls, String token) {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Returns the rows as one text, or throws if the statement fails. */
  String runStatement(String sql, Random random) throws InterruptedException {
    List<JsonNode> rows = new ArrayList<>();
    JsonNode page = requestPage("POST", "/v1/statement", sql, random);
    while (page.has("nextUri")) {
      String path = URI.create(page.get("nextUri").asText()).getRawPath();
      page = requestPage("GET", path, "", random);
      page.path("data").forEach(rows::add);
    }
    Preconditions.checkState(
        !page.has("error"), "%s failed with %s", sql, page.path("error").path("message"));
    return rows.toString();
  }

  /** Discards a quarter of the responses. */
  private JsonNode requestPage(String method, String path, String body, Random random)
      throws InterruptedException {
    return Retries.retryUntilPresent(
        "a response of Trino's protocol",
        () ->
            tryRequest(
                    method, masterUrls.get(random.nextInt(masterUrls.size())).resolve(path), body)
                .filter(_ -> random.nextInt(4) > 0));
  }

  /** Returns nothing after a failure that Trino's clients retry. */
  private Optional<JsonNode> tryRequest(String method, URI uri, String body)
      throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Authorization", "Bearer " + token)
            .timeout(REQUEST_TIMEOUT)
            .build();
    try {
      HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
      if (List.of(502, 503, 504).contains(response.statusCode())) {
        return Optional.empty();
      }
      Preconditions.checkState(
          response.statusCode() == 200,
          "%s has the status %s: %s",
          method,
          response.statusCode(),
          response.body());
      return Optional.of(JSON.readTree(response.body()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
