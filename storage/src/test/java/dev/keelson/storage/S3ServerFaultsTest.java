package dev.keelson.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ErrorCode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** Uses a fake server on the loopback interface for faults that MinIO does not have. */
class S3ServerFaultsTest extends FakeS3Fixture {
  @Test
  void refusesServerThatIgnoresConditions() throws IOException {
    startServer(exchange -> sendResponse(exchange, 200, ""));

    assertThatThrownBy(() -> store.putIfAbsent("s3://bucket/log/0", new byte[1]))
        .hasMessageContaining("ignores If-None-Match");
  }

  @Test
  void refusesAnObjectLengthBeyondTheHeap() throws IOException {
    startServer(
        exchange -> {
          exchange.sendResponseHeaders(200, 2_000_000_000);
          exchange.getResponseBody().flush();
          exchange.close();
        });

    assertThatThrownBy(() -> store.readObject("s3://bucket/key"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void retriesAnErrorResponseWithAnEndlessBody() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    startServer(
        exchange -> {
          if (requestCount.incrementAndGet() > 1) {
            sendResponse(exchange, 200, "a");
            return;
          }
          exchange.sendResponseHeaders(500, 0);
          while (true) {
            exchange.getResponseBody().write(new byte[1 << 16]);
          }
        });

    assertThat(store.readObject("s3://bucket/key").orElseThrow()).containsExactly('a');
  }

  @Test
  void retriesTruncatedResponse() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    startServer(
        exchange -> {
          exchange.sendResponseHeaders(206, 4);
          exchange
              .getResponseBody()
              .write(
                  requestCount.incrementAndGet() == 1
                      ? new byte[] {9, 9}
                      : new byte[] {1, 2, 3, 4});
          exchange.getResponseBody().flush();
          exchange.getResponseBody().close();
        });
    ByteBuffer range = ByteBuffer.allocate(4);

    store.readRange(new ObjectMetadata("s3://bucket/key", 4, "tag"), 0, range);

    assertThat(range.array()).containsExactly(1, 2, 3, 4);
  }

  @Test
  void refusesResponseWithOtherBytes() throws IOException {
    startServer(
        exchange -> {
          exchange.getResponseHeaders().add("ETag", "\"tag\"");
          sendResponse(exchange, 200, "whole object");
        });

    assertThatThrownBy(
            () ->
                store.readRange(
                    new ObjectMetadata("s3://bucket/key", 12, "tag"), 6, ByteBuffer.allocate(6)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.UNSUPPORTED)
        .hasMessageContaining("ignores Range");
    assertThatThrownBy(
            () ->
                store.readRange(
                    new ObjectMetadata("s3://bucket/key", 12, "old"), 0, ByteBuffer.allocate(6)))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INPUT_CHANGED);
  }

  @Test
  void retriesConflictOfConditionalWrite() throws IOException {
    AtomicInteger attemptCount = new AtomicInteger();
    startServer(
        exchange -> {
          if (!exchange.getRequestHeaders().containsKey("If-None-Match")) {
            sendResponse(exchange, 200, "");
          } else if (exchange.getRequestURI().getPath().contains("probe")) {
            sendError(exchange, 412, "PreconditionFailed");
          } else if (attemptCount.incrementAndGet() == 1) {
            sendError(exchange, 409, "ConditionalRequestConflict");
          } else {
            sendResponse(exchange, 200, "");
          }
        });

    assertThat(store.putIfAbsent("s3://bucket/log/0", new byte[1])).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "400,ExpiredToken,SERVICE_UNAVAILABLE",
    "403,InvalidAccessKeyId,ACCESS_DENIED",
    "404,NoSuchUpload,SERVICE_UNAVAILABLE",
    "404,NoSuchBucket,PATH_NOT_FOUND",
    "501,NotImplemented,UNSUPPORTED"
  })
  void classifiesError(int status, String errorName, ErrorCode expectedCode) throws IOException {
    startServer(exchange -> sendError(exchange, status, errorName));

    assertThatThrownBy(() -> store.writeObject("s3://bucket/key", new byte[1]))
        .hasFieldOrPropertyWithValue("errorCode", expectedCode);
  }

  @ParameterizedTest
  @CsvSource({
    "400,ExpiredToken,SERVICE_UNAVAILABLE",
    "403,InvalidAccessKeyId,SERVICE_UNAVAILABLE",
    "403,AccessDenied,ACCESS_DENIED"
  })
  void classifiesErrorAfterCredentialsWereAccepted(
      int status, String errorName, ErrorCode expectedCode) throws IOException {
    startServer(
        exchange -> {
          switch (exchange.getRequestMethod()) {
            case "PUT" -> sendResponse(exchange, 200, "");
            case "HEAD" -> sendResponse(exchange, status, "");
            default -> sendError(exchange, status, errorName);
          }
        });
    store.writeObject("s3://bucket/key", new byte[1]);

    assertThatThrownBy(() -> store.readObject("s3://bucket/key"))
        .hasFieldOrPropertyWithValue("errorCode", expectedCode);
    assertThatThrownBy(() -> store.getMetadata("s3://bucket/key"))
        .hasFieldOrPropertyWithValue("errorCode", expectedCode);
  }

  @ParameterizedTest
  @CsvSource({
    "403,InvalidAccessKeyId,SERVICE_UNAVAILABLE",
    "403,AccessDenied,ACCESS_DENIED",
    "404,NoSuchKey,ACCESS_DENIED"
  })
  void classifiesRefusedUploadByResponseToGet(int status, String errorName, ErrorCode expectedCode)
      throws IOException {
    startServer(
        exchange -> {
          switch (exchange.getRequestMethod()) {
            case "DELETE" -> sendResponse(exchange, 200, "");
            case "PUT" -> sendResponse(exchange, 403, "");
            default -> sendError(exchange, status, errorName);
          }
        });
    store.deleteObject("s3://bucket/key");

    assertThatThrownBy(() -> store.writeObject("s3://bucket/key", new byte[1]))
        .hasFieldOrPropertyWithValue("errorCode", expectedCode);
  }

  @Test
  void reportsRejectedFirstRequestOfWorkerAsOutage() throws IOException {
    startServer(exchange -> sendError(exchange, 403, "InvalidAccessKeyId"));
    store.assumeAuthenticated();

    assertThatThrownBy(() -> store.readObject("s3://bucket/key"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SERVICE_UNAVAILABLE);
  }

  @Test
  void reportsKeyThatSuccessfulResponseDidNotDelete() throws IOException {
    startServer(
        exchange ->
            sendResponse(
                exchange,
                200,
                "<DeleteResult><Error><Key>b</Key><Code>AccessDenied</Code></Error></DeleteResult>"));

    assertThatThrownBy(() -> store.deleteObjects(List.of("s3://bucket/a", "s3://bucket/b")))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.ACCESS_DENIED)
        .hasMessageContaining("s3://bucket/b");
  }

  /** MinIO lists the uploads of one key only, and expires the others itself. */
  @Test
  void abortsUploadsOfDeletedDirectory() throws IOException {
    List<String> deletions = new CopyOnWriteArrayList<>();
    startServer(
        exchange -> {
          if (exchange.getRequestMethod().equals("DELETE")) {
            deletions.add(exchange.getRequestURI().toString());
          }
          sendResponse(
              exchange,
              200,
              exchange.getRequestURI().getQuery().startsWith("uploads")
                  ? "<ListMultipartUploadsResult><Upload><Key>job/a</Key><UploadId>7</UploadId></Upload></ListMultipartUploadsResult>"
                  : "<ListBucketResult/>");
        });

    store.deleteDirectory("s3://bucket/job", Set.of());

    assertThat(deletions).containsExactly("/bucket/job/a?uploadId=7");
  }

  /** The JDK discards the body of a refusal that precedes a large upload. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "<Error><Code>InvalidRequest</Code><Message>Content-MD5 is required</Message></Error>",
        ""
      })
  void sendsDigestToBucketWithObjectLock(String refusal) throws IOException {
    List<String> digests = new CopyOnWriteArrayList<>();
    startServer(
        exchange -> {
          String digest = exchange.getRequestHeaders().getFirst("Content-MD5");
          digests.add(digest);
          if (digest == null) {
            sendResponse(exchange, 400, refusal);
          } else {
            sendResponse(exchange, 200, "");
          }
        });

    store.writeObject("s3://bucket/a", "abc".getBytes(UTF_8));
    store.writeObject("s3://bucket/b", "abc".getBytes(UTF_8));

    assertThat(digests)
        .containsExactly(null, "kAFQmDzST7DWlj99KOF/cg==", "kAFQmDzST7DWlj99KOF/cg==");
  }

  @Test
  void signsRequestsWithWebIdentity(@TempDir Path directory) throws IOException {
    List<String> sessionTokens = new CopyOnWriteArrayList<>();
    startServer(
        exchange -> {
          sessionTokens.add(exchange.getRequestHeaders().getFirst("X-Amz-Security-Token"));
          sendResponse(
              exchange,
              200,
"""
<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
<AccessKeyId>id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
<SessionToken>session</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>
""");
        });
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    Path tokenFile = Files.writeString(directory.resolve("token"), "identity");
    // The SDK configures its own STS client, from system properties before the environment.
    Map<String, String> properties =
        Map.of(
            "aws.endpointUrlSts", endpoint, "aws.endpointUrl", endpoint, "aws.region", "us-east-1");
    System.getProperties().putAll(properties);
    try (ObjectStores roleStore =
        new ObjectStores(
            Map.of(
                "AWS_ENDPOINT_URL",
                endpoint,
                "AWS_WEB_IDENTITY_TOKEN_FILE",
                tokenFile.toString(),
                "AWS_ROLE_ARN",
                "arn:aws:iam::123456789012:role/test"))) {
      assertThat(roleStore.readObject("s3://bucket/key")).isPresent();
    } finally {
      properties.keySet().forEach(System::clearProperty);
    }

    assertThat(sessionTokens).containsExactly(null, "session");
  }

  @Test
  void retriesWriteThatServerStopsReading() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    startServer(
        exchange -> {
          if (requestCount.incrementAndGet() > 1) {
            sendResponse(exchange, 200, "");
          }
        });
    // Larger than the socket buffers, so that the first attempt blocks in a write.
    RequestBody body = RequestBody.fromBytes(new byte[32 << 20]);

    try (S3Client client =
        S3Clients.createClient(
            environment, new S3CredentialMonitor(), S3Clients.THROTTLING_TIMEOUT)) {
      new S3Writes(client, _ -> Duration.ofSeconds(5))
          .sendBody(
              new S3Location("bucket", "key"),
              body,
              configuration ->
                  client.putObject(
                      request ->
                          request.bucket("bucket").key("key").overrideConfiguration(configuration),
                      body));
    }

    assertThat(requestCount).hasValueGreaterThan(1);
  }

  /** The server stalls before the headers, within the response's body, or within the request's. */
  @ParameterizedTest
  @ValueSource(strings = {"headers", "body", "upload"})
  void endsBlockedRequestOfInterruptedThread(String stalledPart) throws Exception {
    CountDownLatch requestArrived = new CountDownLatch(1);
    startServer(
        exchange -> {
          if (stalledPart.equals("body")) {
            exchange.sendResponseHeaders(200, 2);
            exchange.getResponseBody().write(1);
            exchange.getResponseBody().flush();
          }
          requestArrived.countDown();
        });
    FutureTask<?> request =
        new FutureTask<>(
            stalledPart.equals("upload")
                ? () -> store.writeObject("s3://bucket/key", new byte[6 << 20])
                : () -> store.readObject("s3://bucket/key"),
            null);
    Thread thread = Thread.ofPlatform().daemon().start(request);
    requestArrived.await();
    assertThat(thread.join(Duration.ofMillis(200))).isFalse();

    thread.interrupt();

    // The socket timeout of 30 s must not be what ends the request.
    assertThat(thread.join(Duration.ofSeconds(20))).isTrue();
    assertThat(request.exceptionNow())
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.CANCELLED);
  }

  @Test
  void neverCompletesUploadWithFailedPart() throws IOException {
    List<String> requests = new CopyOnWriteArrayList<>();
    startServer(
        exchange -> {
          String query = exchange.getRequestURI().getQuery();
          requests.add(exchange.getRequestMethod() + " " + query);
          if (query.contains("partNumber=2")) {
            sendError(exchange, 403, "AccessDenied");
          } else {
            sendResponse(
                exchange,
                200,
                "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>");
          }
        });

    assertThatThrownBy(() -> store.writeObject("s3://bucket/key", new byte[13 << 20]))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.ACCESS_DENIED);

    assertThat(requests).contains("DELETE uploadId=7").doesNotContain("POST uploadId=7");
  }

  @Test
  void abortsUploadOfInterruptedThread() throws IOException {
    CompletableFuture<String> deletion = new CompletableFuture<>();
    startServer(
        exchange -> {
          if (exchange.getRequestMethod().equals("DELETE")) {
            deletion.complete(exchange.getRequestURI().getQuery());
          }
          sendResponse(
              exchange,
              200,
              "<InitiateMultipartUploadResult><UploadId>7</UploadId></InitiateMultipartUploadResult>");
        });

    try (ObjectUpload upload = store.createUpload("s3://bucket/key")) {
      upload.write(new byte[7 << 20], 0, 7 << 20);
      Thread.currentThread().interrupt();
    }

    assertThat(Thread.interrupted()).isTrue();
    assertThat(deletion).succeedsWithin(Duration.ofSeconds(30)).isEqualTo("uploadId=7");
  }

  @Test
  void restartsListingWhoseContinuationIsNeverAnswered() throws IOException {
    AtomicInteger listingCount = new AtomicInteger();
    String page =
        "<ListBucketResult><Contents><Key>table/%s</Key><Size>1</Size><ETag>tag</ETag></Contents>%s</ListBucketResult>";
    startServer(
        exchange -> {
          String query = exchange.getRequestURI().getQuery();
          if (query.contains("start-after")) {
            // MinIO can end such a listing early.
            sendResponse(exchange, 200, "<ListBucketResult></ListBucketResult>");
          } else if (query.contains("continuation-token=2")) {
            sendResponse(exchange, 200, page.formatted("b", ""));
          } else if (!query.contains("continuation-token")) {
            String token =
                "<NextContinuationToken>%d</NextContinuationToken>"
                    .formatted(listingCount.incrementAndGet());
            sendResponse(exchange, 200, page.formatted("a", token));
          }
        });

    CompletableFuture<List<String>> uris =
        CompletableFuture.supplyAsync(
            () ->
                store.listObjects("s3://bucket/table").stream().map(ObjectMetadata::uri).toList());

    // The socket timeout of 30 s must not be what ends the request.
    assertThat(uris)
        .succeedsWithin(Duration.ofSeconds(25))
        .isEqualTo(List.of("s3://bucket/table/a", "s3://bucket/table/b"));
  }

  @Test
  void waitsForASlowPageInsteadOfRepeatingALongListing() throws IOException {
    AtomicInteger firstPageCount = new AtomicInteger();
    startServer(
        exchange -> {
          boolean isFirst = !exchange.getRequestURI().getQuery().contains("continuation-token");
          if (isFirst && !exchange.getRequestHeaders().containsKey("Keelson-Hedge")) {
            firstPageCount.incrementAndGet();
          }
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, isFirst ? 7_000 : 2_500, MILLISECONDS)
              .join();
          sendResponse(
              exchange,
              200,
              "<ListBucketResult><Contents><Key>table/%s</Key><Size>1</Size><ETag>tag</ETag></Contents>%s</ListBucketResult>"
                  .formatted(
                      isFirst ? "a" : "b",
                      isFirst ? "<NextContinuationToken>1</NextContinuationToken>" : ""));
        });

    assertThat(store.listObjects("s3://bucket/table")).hasSize(2);
    assertThat(firstPageCount).hasValue(1);
  }

  @Test
  void sendsLargerPartsOfALargeObject() throws IOException {
    Map<String, Long> partLengths = new ConcurrentSkipListMap<>();
    startServer(
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            partLengths.put(
                exchange.getRequestURI().getQuery(),
                Long.valueOf(
                    exchange.getRequestHeaders().getFirst("x-amz-decoded-content-length")));
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.getResponseHeaders().add("ETag", "tag");
            sendResponse(exchange, 200, "");
          } else {
            sendResponse(exchange, 200, "<Result><UploadId>7</UploadId><ETag>tag</ETag></Result>");
          }
        });

    try (S3Client client =
            S3Clients.createClient(
                environment, new S3CredentialMonitor(), S3Clients.THROTTLING_TIMEOUT);
        ObjectUpload upload =
            new S3Upload(
                client,
                new S3Writes(client, S3Clients::getWriteTimeout),
                S3Location.parseUri("s3://bucket/large"),
                () -> {},
                2)) {
      for (int count = 0; count < 110; count++) {
        upload.write(new byte[1 << 20], 0, 1 << 20);
      }
      upload.complete();
    }

    assertThat(partLengths.values()).containsExactly(6L << 20, 6L << 20, 96L << 20, 2L << 20);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "0,true", "21,false", "60,false", "60,true"})
  void retriesIncompleteListing(int sentLength, boolean hasContentLength) throws IOException {
    startTruncatingServer(
        200,
        "<?xml version=\"1.0\"?><ListBucketResult><Contents><Key>table/a</Key><Size>1</Size><ETag>tag</ETag></Contents></ListBucketResult>",
        sentLength,
        hasContentLength);

    assertThat(store.listObjects("s3://bucket/table")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "15,false", "15,true"})
  void retriesIncompleteNotFoundResponse(int sentLength, boolean hasContentLength)
      throws IOException {
    startTruncatingServer(
        404, "<Error><Code>NoSuchKey</Code></Error>", sentLength, hasContentLength);

    assertThat(store.readObject("s3://bucket/key")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 412, 500, 503})
  void retriesErrorResponseThatLosesItsBody(int status) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    startServer(
        exchange -> {
          if (requestCount.incrementAndGet() > 1) {
            sendResponse(exchange, 200, "content");
            return;
          }
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().flush();
          throw new IOException("closes the connection before the last chunk");
        });

    assertThat(store.readObject("s3://bucket/key")).contains("content".getBytes(UTF_8));
  }

  @Test
  void reportsOutageIfNoResponseHasBody() throws IOException {
    startServer(exchange -> sendResponse(exchange, 200, ""));

    assertThatThrownBy(() -> store.deleteObjects(List.of("s3://bucket/a", "s3://bucket/b")))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SERVICE_UNAVAILABLE);
  }

  @Test
  void refusesTruncatedListingWithoutContinuationToken() throws IOException {
    startServer(
        exchange ->
            sendResponse(
                exchange,
                200,
                "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"));

    assertThatThrownBy(() -> store.listObjects("s3://bucket/table"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SERVICE_UNAVAILABLE);
  }

  /** The first response ends after {@code sentLength} bytes of {@code body}. */
  private void startTruncatingServer(
      int status, String body, int sentLength, boolean hasContentLength) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    startServer(
        exchange -> {
          if (requestCount.incrementAndGet() > 1) {
            sendResponse(exchange, status, body);
            return;
          }
          exchange.sendResponseHeaders(status, hasContentLength ? body.length() : 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8), 0, sentLength);
          exchange.getResponseBody().flush();
          exchange.getResponseBody().close();
        });
  }
}
