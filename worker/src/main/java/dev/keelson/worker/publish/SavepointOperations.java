package dev.keelson.worker.publish;

import dev.keelson.protocol.control.FileCopy;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.storage.ObjectChecksum;
import dev.keelson.storage.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;

/** Executes the requests that create and resume savepoints. */
record SavepointOperations(
    ConnectorContext context, PublishRequest request, RequestProgress progress) {
  void copyFiles() {
    for (FileCopy copy : request.getFileCopiesList()) {
      progress.checkCancellation();
      if (!tryCopyFile(copy)) {
        progress.addDamagedUri(copy.getSourceUris(0));
      }
    }
  }

  private boolean tryCopyFile(FileCopy copy) {
    ObjectStore store = context.objectStore().withLowPriority();
    ObjectChecksum checksum =
        new ObjectChecksum(
            copy.getByteCount(),
            copy.hasCrc32C() ? OptionalInt.of(copy.getCrc32C()) : OptionalInt.empty());
    return copy.getSourceUrisList().stream()
        .anyMatch(
            uri ->
                uri.equals(copy.getTargetUri())
                    ? checksum.matchesObject(store, uri, _ -> progress.checkCancellation())
                    : checksum.tryCopyObject(store, uri, copy.getTargetUri()));
  }

  /** After a fence, the markers are final: no write of the fenced cluster can still arrive. */
  void readMarkers(FencingToken ownToken) {
    boolean fencesCluster = !request.getFencedClusterId().isEmpty();
    FencingToken token =
        fencesCluster
            ? FencingToken.createTakeoverToken(request.getFencedClusterId(), Instant.now())
            : ownToken;
    try (JobCommitters committers = new JobCommitters(new ConnectorRegistry(context), token)) {
      for (int sinkIndex = 0; sinkIndex < request.getSinksCount(); sinkIndex++) {
        progress.setCurrentSink(sinkIndex);
        SinkCommitter committer =
            fencesCluster
                ? committers.getFencedCommitter(request, sinkIndex)
                : committers.getCommitter(request, sinkIndex);
        progress.addMarker(
            committer.readStreamMarker(new SinkCommit(request.getOwnerId(), 1, true, List.of())));
      }
    }
  }
}
