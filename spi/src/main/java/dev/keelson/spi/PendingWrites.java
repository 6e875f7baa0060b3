package dev.keelson.spi;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.RowHasher;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.WriteManifest;
import dev.keelson.storage.ObjectStore;
import java.util.Iterator;
import java.util.List;

/** The pending writes of one commit. Each iteration reads their manifests, a few at a time. */
public record PendingWrites(ObjectStore store, SinkWrites writes) implements Iterable<ByteString> {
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
        BackgroundThreads.mapConcurrently(
            "manifest-read",
            CONCURRENT_MANIFEST_COUNT,
            manifests,
            manifest -> new PendingWrites(store, WriteManifests.readManifest(store, manifest))));
  }

  /**
   * Returns the digest in the marker of a commit, which does not depend on the order of the writes.
   */
  public static long computeDigest(Iterable<ByteString> pendingWrites) {
    long digest = 0;
    for (ByteString write : pendingWrites) {
      digest += RowHasher.hashBytes(write.toByteArray(), 0, write.size());
    }
    return digest >>> 1;
  }
}
