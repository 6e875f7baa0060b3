package dev.keelson.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;
import software.amazon.awssdk.services.s3.model.ObjectLockRetentionMode;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** Erases old versions in the buckets of a real MinIO. */
class S3VersionsTest {
  private static MinioServer server;
  private static ObjectStores store;
  private static S3Client client;

  @BeforeAll
  static void startServer() throws IOException {
    server = MinioServer.start();
    store = new ObjectStores(server.getClientEnvironment());
    client =
        S3Client.builder()
            .endpointOverride(server.getEndpoint())
            .forcePathStyle(true)
            .region(Region.of(MinioServer.REGION))
            .credentialsProvider(
                () -> AwsBasicCredentials.create(MinioServer.ACCESS_KEY, MinioServer.SECRET_KEY))
            .build();
  }

  @AfterAll
  static void stopServer() {
    client.close();
    store.close();
    server.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"ENABLED", "SUSPENDED"})
  void erasesOnlySelectedNoncurrentVersions(BucketVersioningStatus finalStatus) {
    boolean isEnabled = finalStatus == BucketVersioningStatus.ENABLED;
    String bucket = isEnabled ? "enabled" : "suspended";
    String root = "s3://" + bucket + "/";
    client.createBucket(request -> request.bucket(bucket));
    setVersioning(bucket, BucketVersioningStatus.ENABLED);
    // The versions and delete markers fill more than a page.
    List<String> erasedUris =
        IntStream.range(0, isEnabled ? 520 : 2)
            .mapToObj(index -> root + "table/a b+" + index)
            .toList();
    erasedUris.parallelStream().forEach(uri -> store.writeObject(uri, new byte[] {1}));
    for (String key : List.of("table/live", "table/live", "table/kept", "table2/other")) {
      store.writeObject(root + key, new byte[] {2});
    }
    setVersioning(bucket, finalStatus);
    store.deleteObjects(erasedUris);
    store.deleteObjects(List.of(root + "table/kept", root + "table2/other"));

    store.eraseOldVersions(root + "table", uri -> !uri.endsWith("kept"));

    assertThat(client.listObjectVersionsPaginator(request -> request.bucket(bucket)).versions())
        .map(ObjectVersion::key)
        .containsExactly("table/kept", "table/live", "table2/other");
    assertThat(store.listObjects(root + "table"))
        .map(ObjectMetadata::uri)
        .containsExactly(root + "table/live");
  }

  @Test
  void refusesOnlyABucketWhoseVersionsCannotBeErased() {
    client.createBucket(request -> request.bucket("locked").objectLockEnabledForBucket(true));
    client.putObjectLockConfiguration(
        request ->
            request
                .bucket("locked")
                .objectLockConfiguration(
                    lock ->
                        lock.objectLockEnabled("Enabled")
                            .rule(
                                rule ->
                                    rule.defaultRetention(
                                        retention ->
                                            retention
                                                .mode(ObjectLockRetentionMode.GOVERNANCE)
                                                .days(1)))));

    store.checkErasure("s3://" + MinioServer.BUCKET + "/table");

    assertThat(store.listObjects("s3://" + MinioServer.BUCKET + "/table")).isEmpty();
    assertThatThrownBy(() -> store.checkErasure("s3://locked/table"))
        .hasMessageContaining("has versioning")
        .isInstanceOfSatisfying(
            KeelsonException.class,
            error -> assertThat(error.getErrorCode()).isEqualTo(ErrorCode.ACCESS_DENIED));
  }

  private static void setVersioning(String bucket, BucketVersioningStatus status) {
    client.putBucketVersioning(
        request ->
            request
                .bucket(bucket)
                .versioningConfiguration(versioning -> versioning.status(status)));
  }
}
