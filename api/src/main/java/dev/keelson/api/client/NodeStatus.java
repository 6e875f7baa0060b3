package dev.keelson.api.client;

import org.jspecify.annotations.Nullable;

/**
 * The leader's view of one node.
 *
 * @param role {@code master} or {@code worker}
 * @param state {@code ALIVE}, {@code SUSPECT}, {@code LOST}, {@code DRAINING}, {@code DRAINED},
 *     {@code REMOVED} (lost after a drain), {@code EXCLUDED} or {@code UNKNOWN} (not yet registered
 *     with this leader)
 */
public record NodeStatus(
    String id,
    String role,
    @Nullable String rack,
    String address,
    String state,
    boolean leader,
    int slotCount,
    int runningTaskCount) {
  public static final String MASTER_ROLE = "master";
  public static final String WORKER_ROLE = "worker";
  public static final String ALIVE_STATE = "ALIVE";
}
