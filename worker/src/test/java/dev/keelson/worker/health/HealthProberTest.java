package dev.keelson.worker.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.keelson.protocol.control.HealthProbe;
import dev.keelson.protocol.control.HealthReport;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthProberTest {
  @TempDir Path directory;

  /** The operating system gives all runnable threads equal shares of the cores. */
  @ParameterizedTest
  @CsvSource({"1, 1, 0", "1, 1, 7", "4, 1, 11", "8, 8, 0", "8, 8, 24", "32, 2, 5"})
  void estimatesTheAvailableCpuShareWhateverTheWorkersOwnLoad(
      int coreCount, int probeThreadCount, int foreignThreadCount) {
    for (int taskThreadCount = 0; taskThreadCount < 50; taskThreadCount++) {
      int ownThreadCount = probeThreadCount + taskThreadCount;
      double threadShare = Math.min(1, (double) coreCount / (ownThreadCount + foreignThreadCount));
      CpuProbe.Sample sample = new CpuProbe.Sample(1, threadShare, ownThreadCount * threadShare, 0);

      assertThat(sample.getOwnThreadsPerCore(probeThreadCount, coreCount))
          .isCloseTo((double) taskThreadCount / coreCount, within(1e-9));
      assertThat(sample.getAvailableShare(probeThreadCount, coreCount))
          .isCloseTo(
              Math.min(1, (double) coreCount / (probeThreadCount + foreignThreadCount)),
              within(1e-9));
    }
  }

  @Test
  void countsStolenTimeOnceWhateverTheWorkersOwnLoad() {
    for (int ownThreadCount = 1; ownThreadCount < 50; ownThreadCount++) {
      CpuProbe.Sample sample = new CpuProbe.Sample(1, 0.5 / ownThreadCount, 0.5, 0.5);

      assertThat(sample.getAvailableShare(1, 1)).isCloseTo(0.5, within(1e-9));
    }
  }

  @Test
  void sumsTheTicksOfTheAllowedCores() {
    List<String> lines =
        List.of(
            "cpu  9 9 9 9 9 9 9 9 9 9",
            "cpu0 1 0 1 1 0 0 0 7 0 0",
            "cpu1 10 0 20 30 0 0 0 40 5 5",
            "ctxt 12");

    assertThat(CpuTicks.parseTicks(lines, BigInteger.TWO)).isEqualTo(new CpuTicks(100, 40));
  }

  @Test
  void measuresTheNetworkDespiteARefusingPeerAndReportsAnUnwritableDiskAsUnmeasured()
      throws Exception {
    AtomicLong byteCount = new AtomicLong();
    try (Transport transport =
            new Transport(new ClusterCredentials("cluster", "token"), "worker", "test", 1);
        HealthProber prober =
            new HealthProber(transport, directory.resolve("missing"), byteCount::incrementAndGet)) {
      int echoPort =
          transport
              .listen(
                  NodeAddress.createLoopback(0),
                  Map.of(ConnectionKind.ECHO, HealthProber.getEchoAcceptor()))
              .getPort();
      int refusingPort = transport.listen(NodeAddress.createLoopback(0), Map.of()).getPort();
      CompletableFuture<HealthReport> result = new CompletableFuture<>();

      prober.startProbe(
          HealthProbe.newBuilder()
              .setRoundId(7)
              .addPeerAddresses("127.0.0.1:" + refusingPort)
              .addPeerAddresses("127.0.0.1:" + echoPort)
              .build(),
          result::complete);

      HealthReport report = result.get(1, TimeUnit.MINUTES);
      assertThat(report.getRoundId()).isEqualTo(7);
      assertThat(report.getCpuBytesPerSecond()).isPositive();
      assertThat(report.getNetworkBytesPerSecond()).isPositive();
      assertThat(report.getDiskBytesPerSecond()).isZero();
      assertThat(report.getShuffleBytesPerCoreSecond()).isPositive();
    }
  }

  @Test
  void ignoresConnectTimeoutsOnlyIfAnotherPeerConnects() {
    double timeoutRate = NetworkProbe.CONNECT_TIMEOUT_RATE;

    assertThat(HealthProber.selectNetworkRate(timeoutRate, 1e7, timeoutRate)).isEqualTo(1e7);
    assertThat(HealthProber.selectNetworkRate(timeoutRate, 0, timeoutRate)).isEqualTo(timeoutRate);
    assertThat(HealthProber.selectNetworkRate(6e5, 1e7, 5e5)).isEqualTo(6e5);
    assertThat(HealthProber.selectNetworkRate(0, 0)).isZero();
    assertThat(HealthProber.selectNetworkRate()).isZero();
  }

  @Test
  void returnsTheConnectTimeoutRateIfThePeerNeverAnswersTheHandshake() throws Exception {
    try (Transport transport =
            new Transport(new ClusterCredentials("cluster", "token"), "worker", "test", 1);
        ServerSocket silentPeer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Double> rate =
          NetworkProbe.measureRate(
              transport, NodeAddress.createLoopback(silentPeer.getLocalPort()));

      assertThat(rate.get(1, TimeUnit.MINUTES)).isEqualTo(NetworkProbe.CONNECT_TIMEOUT_RATE);
    }
  }
}
