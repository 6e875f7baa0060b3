package dev.keelson.master.membership;

import com.google.common.math.Quantiles;
import dev.keelson.protocol.control.HealthReport;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;

/** A resource that a health probe measures, and the rates at which it counts as slow. */
enum ProbedResource {
  // Two threads on one physical core, or an older processor, can halve the rate of a healthy
  // worker.
  CPU("CPU", HealthReport::getCpuBytesPerSecond, 2.5, Double.POSITIVE_INFINITY),
  DISK("disk", HealthReport::getDiskBytesPerSecond, 5, 20e6),
  NETWORK("network", HealthReport::getNetworkBytesPerSecond, 5, 15e6);

  // A worker has recovered only well above the rate that excludes it, so that it does not
  // alternate.
  private static final double RECOVERY_MARGIN = 1.5;

  // The cost on one side of a tunnelled network. See journal/gray-failures.md.
  private static final double MAX_CPU_SECONDS_PER_SHUFFLE_BYTE = 10e-9;

  private final String label;

  @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
  private final ToDoubleFunction<HealthReport> rate;

  private final double minSlowdown;
  private final double maxSlowRate;

  ProbedResource(
      String label, ToDoubleFunction<HealthReport> rate, double minSlowdown, double maxSlowRate) {
    this.label = label;
    this.rate = rate;
    this.minSlowdown = minSlowdown;
    this.maxSlowRate = maxSlowRate;
  }

  /**
   * Returns why the worker of {@code report} is slow in comparison with {@code peerReports}, if it
   * is.
   */
  static Optional<String> findSlowness(HealthReport report, List<HealthReport> peerReports) {
    return Arrays.stream(values())
        .filter(resource -> resource.isSlow(report, peerReports, 1))
        .findFirst()
        .map(
            resource ->
                "its %s is %d times slower than that of other workers"
                    .formatted(
                        resource.label,
                        Math.round(
                            resource.getPeerRate(peerReports)
                                / resource.rate.applyAsDouble(report))));
  }

  /** Returns whether the worker of {@code report} is twice as slow as an exclusion requires. */
  static boolean isVerySlow(HealthReport report, List<HealthReport> peerReports) {
    return Arrays.stream(values()).anyMatch(resource -> resource.isSlow(report, peerReports, 0.5));
  }

  static boolean hasRecovered(HealthReport report, List<HealthReport> peerReports) {
    return Arrays.stream(values())
        .noneMatch(resource -> resource.isSlow(report, peerReports, RECOVERY_MARGIN));
  }

  /**
   * Returns {@code report} with the highest rates that the machine may have, if the worker's own
   * threads caused as much of the slowdown as they can.
   */
  static HealthReport discountOwnLoad(HealthReport report, List<HealthReport> peerReports) {
    // Each step of an I/O probe waits for the worker's other threads and for the CPU probe.
    double ioFactor = 1 + report.getOwnThreadsPerCore();
    double cpuRate = report.getCpuBytesPerSecond();
    double peerCpuRate = CPU.getPeerRate(peerReports);
    if (cpuRate > 0 && cpuRate < peerCpuRate) {
      // Beside f foreign threads, one thread is 1 + f times slower, but n threads only 1 + f / n.
      double foreignThreadCount = peerCpuRate / cpuRate - 1;
      cpuRate = peerCpuRate / (1 + foreignThreadCount / Math.max(1, report.getOwnThreadsPerCore()));
    }
    return report.toBuilder()
        .setCpuBytesPerSecond(cpuRate)
        .setDiskBytesPerSecond(ioFactor * report.getDiskBytesPerSecond())
        .setNetworkBytesPerSecond(ioFactor * report.getNetworkBytesPerSecond())
        .build();
  }

  /**
   * Returns {@code report} with the rates that the machine may have without the shuffle traffic
   * that it has beyond that of its peers.
   */
  static HealthReport discountShuffle(HealthReport report, List<HealthReport> peerReports) {
    double excessRate =
        report.getShuffleBytesPerCoreSecond()
            - Quantiles.median()
                .compute(
                    peerReports.stream().map(HealthReport::getShuffleBytesPerCoreSecond).toList());
    HealthReport.Builder result = report.toBuilder();
    if (excessRate > 0 && report.getCpuBytesPerSecond() > 0) {
      result.setCpuBytesPerSecond(
          report.getCpuBytesPerSecond()
              + excessRate * MAX_CPU_SECONDS_PER_SHUFFLE_BYTE * CPU.getPeerRate(peerReports));
    }
    if (excessRate > 0 && report.getNetworkBytesPerSecond() > 0) {
      result.setNetworkBytesPerSecond(
          report.getNetworkBytesPerSecond() + excessRate / SlowWorkerDetector.PEER_COUNT);
    }
    return result.build();
  }

  /** Returns the rate at which the worker of {@code report} can read and send its outputs. */
  static double getOutputBytesPerSecond(HealthReport report) {
    return DoubleStream.of(
            report.getDiskBytesPerSecond(),
            SlowWorkerDetector.PEER_COUNT * report.getNetworkBytesPerSecond())
        .filter(value -> value > 0)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }

  private boolean isSlow(HealthReport report, List<HealthReport> peerReports, double margin) {
    double ownRate = rate.applyAsDouble(report);
    return ownRate > 0
        && ownRate < margin * Math.min(maxSlowRate, getPeerRate(peerReports) / minSlowdown);
  }

  /** Returns the lower median of the measured rates, or 0. */
  private double getPeerRate(List<HealthReport> peerReports) {
    double[] rates =
        peerReports.stream().mapToDouble(rate).filter(value -> value > 0).sorted().toArray();
    return rates.length == 0 ? 0 : rates[(rates.length - 1) / 2];
  }
}
