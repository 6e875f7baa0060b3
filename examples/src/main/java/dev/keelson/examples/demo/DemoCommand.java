package dev.keelson.examples.demo;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeProcess;
import dev.keelson.cli.cluster.TemporaryCluster;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.examples.JobRunner;
import dev.keelson.examples.galvor.GalvorInput;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.examples.nightrun.Fault;
import dev.keelson.examples.nightrun.NightRun;
import dev.keelson.examples.nightrun.NightRunReport;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code keelson demo}. */
@Command(
    name = "demo",
    description =
        "Runs a batch job and a stream job on a temporary cluster, kills a worker and the leader, and verifies the results.")
public final class DemoCommand implements KeelsonCommand.Extension {
  private static final int MASTER_COUNT = 3;
  private static final int WORKER_COUNT = 4;
  private static final int EVENTS_PER_SECOND = 20_000;
  private static final long SEED = 1;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(
      names = "--scans",
      paramLabel = "N",
      description = "The size of the batch job's input (default: ${DEFAULT-VALUE}).")
  private long scanCount = 2_000_000;

  @Override
  public Integer call() throws Exception {
    PrintWriter output = new PrintWriter(spec.commandLine().getOut(), true);
    output.printf(
        "Starting %d masters and %d workers, each in its own process.%n",
        MASTER_COUNT, WORKER_COUNT);
    ClusterSettings settings =
        ClusterSettings.create(MASTER_COUNT, WORKER_COUNT)
            .withWorkerSize(
                Math.min(2, ClusterSettings.computeDefaultSlotCount(WORKER_COUNT)),
                MemorySize.parse("768m"));
    try (TemporaryCluster temporaryCluster =
            new TemporaryCluster(settings, LocalCluster.LaunchOptions.ATTACHED);
        KeelsonClient client = temporaryCluster.getCluster().createClient(Duration.ofMinutes(1))) {
      LocalCluster cluster = temporaryCluster.getCluster();
      Path directory = cluster.getDirectory().resolve("demo");
      String inputUri = directory.resolve("input").toString();
      JobRunner runner = new JobRunner(client);
      output.printf(Locale.ROOT, "Generating %,d parcel scans.%n", scanCount);
      runner.runJob(GalvorJobs.createGeneratorRequest(scanCount, SEED, inputUri));
      List<Fault> faults =
          List.of(
              new Fault("a worker is killed", 0.25, () -> killNode(cluster, selectWorker(client))),
              new Fault(
                  "the leader is killed",
                  0.5,
                  () -> killNode(cluster, client.getCluster().getLeaderId())));
      NightRunReport report =
          new NightRun(
                  new GalvorInput.Stored(inputUri),
                  directory.resolve("output").toString(),
                  Map.of(),
                  1,
                  new FileBillingEndpoints(runner, directory),
                  EVENTS_PER_SECOND,
                  Duration.ofSeconds(1),
                  Duration.ofSeconds(1),
                  faults,
                  false,
                  SEED)
              .execute(client, output::println);
      output.println();
      report.print(output);
    }
    output.println("\nAll results are correct. The cluster and its files are removed.");
    return 0;
  }

  /** Selects a worker of the stream job, so that one fault affects both jobs. */
  private static String selectWorker(KeelsonClient client) {
    return client.listJobs().stream()
        .map(JobStatus::stream)
        .filter(Objects::nonNull)
        .flatMap(stream -> stream.workerIds().stream())
        .findFirst()
        .orElse("worker-1");
  }

  private static void killNode(LocalCluster cluster, String nodeId) {
    NodeProcess.killAll(List.of(cluster.getProcess(nodeId)));
  }
}
