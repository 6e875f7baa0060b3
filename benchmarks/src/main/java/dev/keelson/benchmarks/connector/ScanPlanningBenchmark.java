package dev.keelson.benchmarks.connector;

import com.sun.net.httpserver.HttpServer;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.planner.stage.StagePlanner;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Times the planning of a query and of its first step over a {@link SimulatedDirectory}, as a
 * leader of 1,000 workers does it.
 *
 * <p>Arguments: {@code PARQUET_FILE FILE_COUNT LATENCY_MILLIS STORAGE_DIRECTORY QUERY}. The query
 * reads the table {@code scans}.
 */
public final class ScanPlanningBenchmark {
  private static final String TABLE =
      "CREATE TABLE scans WITH ('connector' = 'filesystem', 'path' = 's3://bucket/scans', 'format' = 'parquet');";

  private ScanPlanningBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    try (FileChannel file = FileChannel.open(Path.of(arguments[0]))) {
      HttpServer server =
          HttpServer.create(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              0,
              "/",
              new SimulatedDirectory(
                  file,
                  Integer.parseInt(arguments[1]),
                  Duration.ofMillis(Long.parseLong(arguments[2]))));
      server.setExecutor(Thread::startVirtualThread);
      server.start();
      try (ObjectStores store =
          new ObjectStores(
              Map.of(
                  "AWS_ENDPOINT_URL",
                  "http://127.0.0.1:" + server.getAddress().getPort(),
                  "AWS_ACCESS_KEY_ID",
                  "key",
                  "AWS_SECRET_ACCESS_KEY",
                  "secret"))) {
        planQuery(
            arguments[4],
            new ConnectorContext(store, ObjectUris.toUri(Path.of(arguments[3])), Map.of()));
      } finally {
        server.stop(0);
      }
    }
  }

  private static void planQuery(String query, ConnectorContext context) {
    long startNanos = System.nanoTime();
    JobPlan plan =
        ScriptPlanner.planScript(
            new ScriptRequest("job", TABLE + query, Map.of(), "/", 0), context);
    PlanStep step =
        StagePlanner.planNextStep(
                plan.getBatchPlannerState(), List.of(), new ClusterShape(1000, 1000, 1L << 30))
            .orElseThrow();
    System.out.printf(
        "%.1f s, plan %d bytes, first step %d bytes, %d tasks%n",
        (System.nanoTime() - startNanos) / 1e9,
        plan.getSerializedSize(),
        step.getSerializedSize(),
        step.getStages(0).getTasksCount());
  }
}
