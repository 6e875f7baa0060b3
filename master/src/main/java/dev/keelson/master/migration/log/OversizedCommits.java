package dev.keelson.master.migration.log;

import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.WriteManifests;
import java.util.List;

/** Converts the commits of log format 2, which can hold more rows than fit in a frame. */
public final class OversizedCommits {
  private static final int MAX_INLINE_BYTES = Transport.MAX_FRAME_BYTES / 4;

  private OversizedCommits() {}

  /** Blocks on storage if a sink's writes are too large. */
  public static List<SinkWrites> moveLargeWritesToStorage(
      ConnectorContext context, String jobId, List<SinkWrites> sinks) {
    return sinks.stream()
        .map(
            writes ->
                writes.toBuilder()
                    .clearPendingWrites()
                    .mergeFrom(
                        WriteManifests.storeWrites(
                            context,
                            jobId,
                            writes.getPendingWritesList(),
                            MAX_INLINE_BYTES / sinks.size()))
                    .build())
        .toList();
  }
}
