package dev.keelson.examples.nightrun;

import dev.keelson.api.client.ClusterStatus;
import dev.keelson.api.client.KeelsonClient;
import java.time.Duration;

/** Adds up the CPU time of whichever master leads. A failover loses up to one sample interval. */
final class LeaderCpuMeter implements AutoCloseable {
  private final KeelsonClient client;
  private final PeriodicTask sampler;
  private ClusterStatus lastSample;
  private double cpuSeconds;

  LeaderCpuMeter(KeelsonClient client) {
    this.client = client;
    lastSample = client.getCluster();
    sampler = new PeriodicTask("leader CPU sampler", Duration.ofSeconds(1), this::sampleCpuSeconds);
  }

  /** Takes a sample and returns the total since construction. */
  synchronized double sampleCpuSeconds() {
    ClusterStatus sample = client.getCluster();
    if (sample.epoch() == lastSample.epoch()) {
      cpuSeconds += sample.leaderCpuSeconds() - lastSample.leaderCpuSeconds();
    }
    lastSample = sample;
    return cpuSeconds;
  }

  @Override
  public void close() {
    sampler.close();
  }
}
