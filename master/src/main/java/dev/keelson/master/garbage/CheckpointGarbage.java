package dev.keelson.master.garbage;

import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.stream.CheckpointAssembler;
import dev.keelson.master.stream.StreamAction;
import dev.keelson.protocol.log.Garbage;
import java.util.List;

/** Creates the garbage entry of a stream checkpoint's decision. */
public final class CheckpointGarbage {
  private static final int MAX_INLINE_BYTES = 128 << 10;

  private CheckpointGarbage() {}

  /** Returns an entry of a bounded size. Blocks if the URIs go to the storage. */
  public static Garbage createGarbage(
      LeaderContext context, StreamAction.DecideCheckpoint decision) {
    String storageUri = context.connectorContext().storageUri();
    List<String> directoryPrefixes =
        decision.garbageDirectories().stream().map(uri -> uri + "/").toList();
    Garbage.Builder builder =
        Garbage.newBuilder()
            .addAllFileUris(decision.garbageFiles())
            .addAllDirectoryUris(decision.garbageDirectories());
    if (!directoryPrefixes.isEmpty()) {
      CheckpointAssembler.listStateFiles(decision.checkpoint()).keySet().stream()
          .map(uri -> StorageKeys.resolveInStorage(storageUri, uri))
          .filter(uri -> directoryPrefixes.stream().anyMatch(uri::startsWith))
          .forEach(builder::addRetainedUris);
    }
    Garbage garbage = builder.build();
    if (garbage.getSerializedSize() <= MAX_INLINE_BYTES) {
      return garbage;
    }
    // One directory stays in the record, so that the collector schedules the repeated sweeps.
    return Garbage.newBuilder()
        .addAllDirectoryUris(decision.garbageDirectories().stream().limit(1).toList())
        .setStoredUris(context.blobs().writeBlob(decision.jobId(), garbage, 0))
        .build();
  }
}
