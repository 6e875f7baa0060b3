package dev.keelson.worker.health;

import dev.keelson.protocol.control.HealthProbe;
import dev.keelson.protocol.control.HealthReport;
import dev.keelson.protocol.transport.ConnectionAcceptor;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the leader's health probes, one at a time and on threads of its own. Thread-safe. */
public final class HealthProber implements AutoCloseable {
  /** The system property with the number of cores that the process may use. */
  public static final String CORE_COUNT_PROPERTY = "keelson.core-count";

  private static final Logger logger = LoggerFactory.getLogger(HealthProber.class);

  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("worker-health-probe", true));
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private final Transport transport;
  private final DiskProbe diskProbe;
  private final LongSupplier shuffleByteCounter;

  /** {@code shuffleByteCounter} returns the shuffle bytes that the worker has sent and received. */
  public HealthProber(
      Transport transport, Path temporaryDirectory, LongSupplier shuffleByteCounter) {
    this.shuffleByteCounter = shuffleByteCounter;
    this.transport = transport;
    this.diskProbe = new DiskProbe(temporaryDirectory, executor);
  }

  public static ConnectionAcceptor getEchoAcceptor() {
    return _ -> NetworkProbe.ECHO_HANDLER;
  }

  /** Calls {@code listener} on another thread, unless the previous probe is still running. */
  public void startProbe(HealthProbe probe, Consumer<HealthReport> listener) {
    if (!isProbing.getAndSet(true)) {
      executor.execute(
          () -> {
            HealthReport report;
            try {
              report = measureResources(probe);
            } catch (RuntimeException e) {
              logger.warn("A health probe failed", e);
              return;
            } finally {
              isProbing.set(false);
            }
            listener.accept(report);
          });
    }
  }

  private HealthReport measureResources(HealthProbe probe) {
    long startBytes = shuffleByteCounter.getAsLong();
    long startNanos = System.nanoTime();

    List<CompletableFuture<Double>> pendingRates =
        probe.getPeerAddressesList().stream()
            .map(address -> NetworkProbe.measureRate(transport, NodeAddress.parse(address)))
            .toList();
    CompletableFuture<Double> pendingDiskRate =
        CompletableFuture.supplyAsync(diskProbe::measureBytesPerSecond, executor);
    CpuProbe.Result cpuResult =
        new CpuProbe(executor).measureCpu(Duration.ofMillis(probe.getCpuSampleMillis()));
    double diskRate = pendingDiskRate.join();
    double networkRate =
        selectNetworkRate(pendingRates.stream().mapToDouble(CompletableFuture::join).toArray());
    double shuffleRate =
        1e9 * (shuffleByteCounter.getAsLong() - startBytes) / (System.nanoTime() - startNanos);
    logger.info(
        "Health probe {}: CPU {} kB/s, disk {} kB/s, network {} kB/s, shuffle {} kB/s, {} own threads per core",
        probe.getRoundId(),
        Math.round(cpuResult.bytesPerSecond() / 1e3),
        Math.round(diskRate / 1e3),
        Math.round(networkRate / 1e3),
        Math.round(shuffleRate / 1e3),
        Math.round(10 * cpuResult.ownThreadsPerCore()) / 10.0);
    return HealthReport.newBuilder()
        .setRoundId(probe.getRoundId())
        .setCpuBytesPerSecond(cpuResult.bytesPerSecond())
        .setOwnThreadsPerCore(cpuResult.ownThreadsPerCore())
        .setShuffleBytesPerCoreSecond(shuffleRate / cpuResult.coreCount())
        .setDiskBytesPerSecond(diskRate)
        .setNetworkBytesPerSecond(networkRate)
        .build();
  }

  /** Returns this worker's rate in bytes per second, or 0 if no peer rate is positive. */
  static double selectNetworkRate(double... peerRates) {
    // Beside a peer that connects, a connect timeout indicates a broken path, not a slow worker.
    double[] connectedRates =
        Arrays.stream(peerRates)
            .filter(rate -> rate > 0 && rate != NetworkProbe.CONNECT_TIMEOUT_RATE)
            .sorted()
            .toArray();
    if (connectedRates.length == 0) {
      return Arrays.stream(peerRates).max().orElse(0);
    }
    // The upper median, so that one slow peer does not make this worker slow.
    return connectedRates[connectedRates.length / 2];
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
