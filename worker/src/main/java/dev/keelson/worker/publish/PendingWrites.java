package dev.keelson.worker.publish;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.WriteManifest;
import dev.keelson.spi.WriteManifests;
import dev.keelson.storage.ObjectStore;
import java.util.Iterator;
import java.util.List;

/** The pending writes of one commit. Each iteration reads their manifests, a few at a time. */
record PendingWrites(ObjectStore store, SinkWrites writes) implements Iterable<ByteString> {
  private static final int CONCURRENT_MANIFEST_COUNT = 8;

  @Override
  public Iterator<ByteString> iterator() {
    return Iterables.concat(
            writes.getPendingWritesList(),
            Iterables.concat(
                Iterables.transform(
                    Lists.partition(writes.getManifestsList(), CONCURRENT_MANIFEST_COUNT),
                    this::readManifests)))
        .iterator();
  }

  private Iterable<ByteString> readManifests(List<WriteManifest> manifests) {
    return Iterables.concat(
        ParallelRequests.mapInParallel(
            manifests,
            manifest -> new PendingWrites(store, WriteManifests.readManifest(store, manifest))));
  }
}
