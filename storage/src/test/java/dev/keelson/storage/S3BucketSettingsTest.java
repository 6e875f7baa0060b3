package dev.keelson.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Variables that apply to all buckets or to one, and the headers that they add. */
class S3BucketSettingsTest extends FakeS3Fixture {
  private static final String ENCRYPTION = "x-amz-server-side-encryption";
  private static final String KEY_ID = ENCRYPTION + "-aws-kms-key-id";
  private static final String PAYER = "x-amz-request-payer";

  // By the request's method, path and query.
  private final Map<String, Headers> headers = new ConcurrentHashMap<>();

  @BeforeEach
  void startRecordingServer() throws IOException {
    startServer(
        exchange -> {
          headers.put(
              exchange.getRequestMethod() + " " + exchange.getRequestURI(),
              exchange.getRequestHeaders());
          exchange.getResponseHeaders().add("ETag", "tag");
          boolean isPost = exchange.getRequestMethod().equals("POST");
          sendResponse(
              exchange,
              200,
              isPost ? "<Result><UploadId>7</UploadId><ETag>tag</ETag></Result>" : "");
        });
  }

  @Test
  void bucketUsesItsOwnCredentialsAndHeaders() {
    try (ObjectStores stores =
        createStores(
            Map.of(
                "AWS_SESSION_TOKEN", "general-token",
                "AWS_S3_ENCRYPTION", "AES256",
                "AWS_ACCESS_KEY_ID__RAW_SCANS_EU", "partner",
                "AWS_SECRET_ACCESS_KEY__RAW_SCANS_EU", "partner-secret",
                "AWS_S3_KMS_KEY_ID__RAW_SCANS_EU", "alias/scans",
                "AWS_S3_REQUESTER_PAYS__RAW_SCANS_EU", "true"))) {
      stores.writeObject("s3://other/a", new byte[1]);
      stores.withLowPriority().writeObject("s3://raw-scans.eu/a", new byte[1]);
    }

    Headers general = headers.get("PUT /other/a");
    assertThat(general.getFirst("Authorization")).contains("Credential=key/", ENCRYPTION);
    assertThat(general.getFirst(ENCRYPTION)).isEqualTo("AES256");
    assertThat(general.getFirst(PAYER)).isNull();
    Headers partner = headers.get("PUT /raw-scans.eu/a");
    assertThat(partner.getFirst("Authorization")).contains("Credential=partner/", KEY_ID, PAYER);
    assertThat(partner.getFirst("x-amz-security-token")).isNull();
    assertThat(partner.getFirst(ENCRYPTION)).isEqualTo("aws:kms");
    assertThat(partner.getFirst(KEY_ID)).isEqualTo("alias/scans");
  }

  @Test
  void onlyTheStartOfAMultipartUploadNamesTheEncryption() {
    try (ObjectStores stores = createStores(Map.of("AWS_S3_ENCRYPTION", "aws:kms"))) {
      stores.writeObject("s3://bucket/large", new byte[7 << 20]);
    }

    assertThat(headers).hasSize(4);
    headers.forEach(
        (request, values) ->
            assertThat(values.containsKey(ENCRYPTION)).isEqualTo(request.endsWith("?uploads")));
  }

  @Test
  void refusesUnknownEncryption() {
    try (ObjectStores stores = createStores(Map.of("AWS_S3_ENCRYPTION", "kms"))) {
      assertThatThrownBy(() -> stores.writeObject("s3://bucket/a", new byte[1]))
          .hasMessageContaining("AWS_S3_ENCRYPTION of this node is 'kms'");
    }
    assertThat(headers).isEmpty();
  }

  @Test
  void resolvesHadoopScheme() {
    assertThat(ObjectUris.resolveUri("s3a://bucket/s3a:/", Path.of("/")))
        .isEqualTo("s3://bucket/s3a:");
  }

  private ObjectStores createStores(Map<String, String> variables) {
    Map<String, String> allVariables = new HashMap<>(environment);
    allVariables.putAll(variables);
    return new ObjectStores(allVariables);
  }
}
