package dev.keelson.systemtests;

import static dev.keelson.systemtests.BlockedJob.RACK_IDS;
import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.StageStatus;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.storage.ObjectStores;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.StorageProxy;
import dev.keelson.systemtests.harness.StorageProxy.Breakpoint;
import dev.keelson.systemtests.harness.StorageProxy.Phase;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Destroys workers with their disks late in a job. */
@Timeout(180)
class WorkerLossTest {
  private static final Pattern STAGE_ID = Pattern.compile("stage-?(\\d+)-");

  enum Loss {
    ONE_WORKER,
    RACK,
    RACK_WITH_OPEN_CONNECTIONS
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static String declarations;
  private static MinioServer minio;
  private static StorageProxy storage;

  @BeforeAll
  static void startServers() throws IOException {
    minio = MinioServer.start();
    storage = new StorageProxy(minio);
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            BlockedJob.SETTINGS.withStorageUri("s3://%s/cluster".formatted(MinioServer.BUCKET)),
            ProxyNetwork.Scope.NO_LINKS,
            storage.getClientEnvironment());
    declarations = FaultFunctions.buildDeclarations(directory.resolve("functions"));
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (MinioServer _ = minio;
        StorageProxy _ = storage;
        ProcessCluster _ = cluster) {
      // Closes those that were started.
    }
  }

  @AfterEach
  void restoreNodes() throws IOException {
    cluster.restoreAllNodes();
  }

  @ParameterizedTest
  @EnumSource
  void finishesAfterWorkersDieLate(Loss loss) throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");

    switch (loss) {
      case ONE_WORKER -> cluster.destroyNodes(RACK_IDS.subList(0, 1));
      case RACK -> cluster.destroyNodes(RACK_IDS);
      case RACK_WITH_OPEN_CONNECTIONS -> cluster.silenceNodes(RACK_IDS);
    }

    assertThat(job.finishJob().recomputedTaskCount()).isPositive();
  }

  @Test
  void finishesWhenAWorkerDiesDuringARecovery() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");

    cluster.destroyNodes(List.of("worker-1"));
    job.blockRecomputation();
    cluster.destroyNodes(job.listRecomputingWorkerIds().subList(0, 1));

    assertThat(job.finishJob().recomputedTaskCount()).isPositive();
  }

  @Test
  void replacesASilentWorkersOutputsOfUserCodeBeforeItIsLost() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");

    cluster.silenceNodes(List.of("worker-1"));
    job.blockRecomputation();

    assertThat(cluster.getClient().getCluster().nodes())
        .noneMatch(node -> node.state().equals("LOST"));
    assertThat(job.finishJob().recomputedTaskCount()).isPositive();
  }

  @Test
  void deletesWhatACheckpointCoversAndRecoversARackFromIt() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "storage");
    waitUntil(
        "the second stage has a checkpoint", () -> job.getStatus().stages().get(1).checkpointed());
    waitUntil(
        "only the second stage has files",
        () -> listStoredStages(job.getStatus().id()).equals(Set.of("1")));

    cluster.destroyNodes(RACK_IDS);

    assertThat(job.finishJob().recomputedTaskCount()).isZero();
  }

  @Test
  void finishesWhenARackDiesDuringALineageCheckpoint() throws Exception {
    List<Breakpoint> uploads =
        Stream.generate(
                () ->
                    storage.addBreakpoint("PUT", "cluster/jobs/[^/]+/lineage/", Phase.BEFORE_WRITE))
            .limit(200)
            .toList();
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "storage");
    uploads.getFirst().waitUntilReached();
    assertThat(job.getStatus().stages()).noneMatch(StageStatus::checkpointed);

    cluster.destroyNodes(RACK_IDS);
    storage.removeBreakpoints();

    assertThat(job.finishJob().recomputedTaskCount()).isPositive();
  }

  /** Returns the ids of the stages that have a shuffle file or a checkpoint object. */
  private static Set<String> listStoredStages(String jobId) {
    List<String> names = new ArrayList<>();
    try (ObjectStores store = new ObjectStores(minio.getClientEnvironment())) {
      store
          .listObjects("s3://%s/cluster/jobs/%s/lineage".formatted(MinioServer.BUCKET, jobId))
          .forEach(object -> names.add(object.uri()));
    }
    LocalCluster nodes = cluster.getLocalCluster();
    for (NodeDefinition worker : nodes.getDefinition().listWorkers()) {
      names.addAll(
          List.of(
              nodes.getProcess(worker.id()).getDataDirectory().resolve("shuffle").toFile().list()));
    }
    return names.stream()
        .flatMap(name -> STAGE_ID.matcher(name).results())
        .map(match -> match.group(1))
        .collect(Collectors.toSet());
  }
}
