package dev.keelson.master.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class VersionActivatorTest implements VersionActivator.Cluster {
  private int oldestNodeVersion = 7;
  private int activeVersion = 6;

  @Test
  void restartsTheDelayWhenAnEarlierReleaseReturns() {
    VersionActivator activator = new VersionActivator(this, 7, Duration.ofNanos(10), 0);

    assertThat(activator.tryActivate(9)).isFalse();
    oldestNodeVersion = 6;
    assertThat(activator.tryActivate(20)).isFalse();
    oldestNodeVersion = 7;
    assertThat(activator.tryActivate(29)).isFalse();
    assertThat(activeVersion).isEqualTo(6);
    assertThat(activator.tryActivate(30)).isTrue();
    assertThat(activeVersion).isEqualTo(7);
  }

  @Override
  public boolean supportsVersion(int version) {
    return oldestNodeVersion >= version;
  }

  @Override
  public void activateVersion(int version) {
    activeVersion = version;
  }
}
