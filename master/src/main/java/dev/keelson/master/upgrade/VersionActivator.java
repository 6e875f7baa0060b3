package dev.keelson.master.upgrade;

import java.time.Duration;

/**
 * Activates a leader's protocol version once every node has had it for a delay. The delay lets an
 * operator go back, and a paused or restarting worker of the previous release return. See
 * journal/rolling-upgrades.md. One thread calls it.
 */
public final class VersionActivator {
  /** The nodes as one leader sees them. */
  public interface Cluster {
    /** Returns false if any master does not answer, or a master or a connected worker lacks it. */
    boolean supportsVersion(int version);

    /** Refuses the nodes without {@code version}, and then logs it. */
    void activateVersion(int version);
  }

  private final Cluster cluster;
  private final int version;
  private final long delayNanos;
  private long lastUnsupportedNanos;

  public VersionActivator(Cluster cluster, int version, Duration delay, long nowNanos) {
    this.cluster = cluster;
    this.version = version;
    this.delayNanos = delay.toNanos();
    this.lastUnsupportedNanos = nowNanos;
  }

  /** Returns whether it has activated the version. Blocks. */
  public boolean tryActivate(long nowNanos) {
    if (!cluster.supportsVersion(version)) {
      lastUnsupportedNanos = nowNanos;
      return false;
    }
    if (nowNanos - lastUnsupportedNanos < delayNanos) {
      return false;
    }
    cluster.activateVersion(version);
    return true;
  }
}
