package dev.keelson.benchmarks;

import dev.keelson.api.client.NodeStatus;
import dev.keelson.examples.JobRunner;
import dev.keelson.examples.galvor.GalvorInput;
import java.util.Map;

/** Measures the part of a job's task time that computes its input. */
final class GeneratorCost {
  private static final long SAMPLE_SCANS_PER_SLOT = 8_000_000;

  /** Computes each column of the two large tables, and shuffles nothing. */
  private static final String QUERY =
      """
      SELECT * FROM
        (SELECT MAX(scan_id), MAX(shipment_id), MAX(depot_id), MAX(device_id), MAX(scan_time), MAX(received_time),
                MAX(scan_type), MAX(weight_grams), MAX(barcode), MAX(latitude), MAX(longitude) FROM scans) a,
        (SELECT MAX(customer_id), MAX(origin_depot_id), MAX(destination_depot_id), MAX(service_level),
                MAX(declared_weight_grams), MAX(promised_time) FROM shipments) b
      """;

  private GeneratorCost() {}

  /** Returns the task-seconds for {@code input}, extrapolated from a smaller one on warm JVMs. */
  static double estimateTaskSeconds(JobRunner runner, GalvorInput.Computed input) {
    long slotCount =
        runner.client().getCluster().nodes().stream().mapToLong(NodeStatus::slotCount).sum();
    GalvorInput.Computed sample =
        new GalvorInput.Computed(
            Math.min(input.scanCount(), slotCount * SAMPLE_SCANS_PER_SLOT), input.seed());
    double taskSeconds = runner.runJob(sample.createRequest(QUERY, Map.of())).tasks().taskSeconds();
    return taskSeconds * input.scanCount() / sample.scanCount();
  }
}
