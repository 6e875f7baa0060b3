package dev.keelson.api.client;

import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /api/v1/nodes/{id}/replace}, which removes the master {@code id} from the
 * group and adds the master {@code newNodeId} at {@code newAddress}, its Raft {@code host:port}.
 * Both are null to readmit the same master after the loss of its disk.
 */
public record ReplaceMasterRequest(@Nullable String newNodeId, @Nullable String newAddress) {}
