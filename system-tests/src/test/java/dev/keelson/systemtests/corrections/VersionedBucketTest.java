package dev.keelson.systemtests.corrections;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectLockRetentionMode;
import software.amazon.awssdk.services.s3.model.ObjectVersion;

/** VACUUM in a bucket that keeps deleted objects as old versions. */
@Timeout(180)
class VersionedBucketTest {
  private static final String BUCKET = "versioned";
  private static final String USER_FILE = "customers/backup/old.parquet";
  private static final String TABLE =
      "CREATE TABLE customers (id INT, email VARCHAR) WITH ('connector' = 'delta', 'path' = 's3://versioned/customers', 'log.retention' = '0 s');";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void erasesOldVersionsOfTheTableOrFails() throws IOException {
    try (MinioServer minio = MinioServer.start();
        S3Client client =
            S3Client.builder()
                .endpointOverride(minio.getEndpoint())
                .forcePathStyle(true)
                .region(Region.of(MinioServer.REGION))
                .credentialsProvider(
                    () ->
                        AwsBasicCredentials.create(MinioServer.ACCESS_KEY, MinioServer.SECRET_KEY))
                .build();
        ProcessCluster cluster =
            new ProcessCluster(
                directory,
                ClusterSettings.create(1, 1),
                ProxyNetwork.Scope.NO_LINKS,
                minio.getClientEnvironment())) {
      // That enables versioning, and locks nothing until there is a default retention.
      client.createBucket(request -> request.bucket(BUCKET).objectLockEnabledForBucket(true));
      runScript(cluster, "INSERT INTO customers VALUES (1, 'a'), (2, 'b'), (3, 'c')");
      client.putObject(
          request -> request.bucket(BUCKET).key(USER_FILE), RequestBody.fromString("x"));
      client.deleteObject(request -> request.bucket(BUCKET).key(USER_FILE));
      runScript(cluster, "DELETE FROM customers WHERE id = 1");

      JobStatus vacuum = runScript(cluster, "VACUUM customers RETAIN 0 HOURS");

      assertThat(vacuum.state()).isEqualTo(JobState.SUCCEEDED);
      assertThat(vacuum.warnings()).isEmpty();
      List<ObjectVersion> versions =
          client.listObjectVersions(request -> request.bucket(BUCKET)).versions();
      assertThat(versions).filteredOn(version -> version.key().contains("/part-")).hasSize(1);
      assertThat(versions)
          .filteredOn(
              version -> !version.isLatest() && version.key().matches(".*\\.(parquet|json|bin)"))
          .map(ObjectVersion::key)
          .containsExactly(USER_FILE);
      assertThat(cluster.getRunner().runQuery(TABLE + "TABLE customers")).hasSize(2);

      client.putObjectLockConfiguration(
          request ->
              request
                  .bucket(BUCKET)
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
      assertThat(runScript(cluster, "VACUUM customers RETAIN 0 HOURS").error().message())
          .contains("has versioning", "Object Lock");
      assertThat(runScript(cluster, "VACUUM customers").state()).isEqualTo(JobState.SUCCEEDED);
    }
  }

  private static JobStatus runScript(ProcessCluster cluster, String script) {
    return cluster
        .getClient()
        .waitForJob(
            cluster.getClient().submitJob(SubmitJobRequest.forScript(TABLE + script)), _ -> {});
  }
}
