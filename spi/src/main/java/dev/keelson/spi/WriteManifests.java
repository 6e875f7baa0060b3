package dev.keelson.spi;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.WriteManifest;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.UUID;

/** Moves pending writes to manifests in storage, so that messages and the master log stay small. */
public final class WriteManifests {
  /** About the size of a reference to a manifest, which smaller writes gain nothing from. */
  private static final int MIN_INLINE_BYTES = 256;

  private static final int MAX_MANIFEST_BYTES = 1 << 20;
  private static final int MAX_REFERENCE_COUNT = 4096;

  private WriteManifests() {}

  /** Returns {@code pendingWrites} inline if they fit {@code maxInlineBytes}, or else manifests. */
  public static SinkWrites storeWrites(
      ConnectorContext context, String jobId, List<ByteString> pendingWrites, int maxInlineBytes) {
    SinkWrites inline = SinkWrites.newBuilder().addAllPendingWrites(pendingWrites).build();
    return inline.getSerializedSize() <= Math.max(MIN_INLINE_BYTES, maxInlineBytes)
        ? inline
        : storeInManifests(context, jobId, pendingWrites);
  }

  public static SinkWrites storeInManifests(
      ConnectorContext context, String jobId, List<ByteString> pendingWrites) {
    SinkWrites.Builder references = SinkWrites.newBuilder();
    for (int index = 0; index < pendingWrites.size(); ) {
      SinkWrites.Builder content = SinkWrites.newBuilder();
      for (long byteCount = 0;
          byteCount < MAX_MANIFEST_BYTES && index < pendingWrites.size();
          index++) {
        byteCount += pendingWrites.get(index).size();
        content.addPendingWrites(pendingWrites.get(index));
      }
      references.addManifests(writeManifest(context, jobId, content));
    }
    return references.build();
  }

  /** Returns {@code manifests} if they are few, or else manifests that refer to them. */
  public static List<WriteManifest> groupManifests(
      ConnectorContext context, String jobId, List<WriteManifest> manifests) {
    return manifests.size() <= MAX_REFERENCE_COUNT
        ? manifests
        : Lists.partition(manifests, MAX_REFERENCE_COUNT).stream()
            .map(
                group ->
                    writeManifest(context, jobId, SinkWrites.newBuilder().addAllManifests(group)))
            .toList();
  }

  public static SinkWrites readManifest(ObjectStore store, WriteManifest manifest) {
    byte[] content =
        store
            .readObject(manifest.getUri())
            .filter(bytes -> computeChecksum(bytes) == manifest.getCrc32C())
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.CORRUPT_DATA,
                        "The manifest %s is missing or does not match its checksum"
                            .formatted(manifest.getUri())));
    try {
      return SinkWrites.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA, "The manifest %s is malformed".formatted(manifest.getUri()), e);
    }
  }

  private static WriteManifest writeManifest(
      ConnectorContext context, String jobId, SinkWrites.Builder writes) {
    String uri = context.getJobDirectory(jobId) + "/manifests/" + UUID.randomUUID();
    byte[] content = writes.build().toByteArray();
    context.objectStore().writeObject(uri, content);
    return WriteManifest.newBuilder().setUri(uri).setCrc32C(computeChecksum(content)).build();
  }

  private static int computeChecksum(byte[] content) {
    return Hashing.crc32c().hashBytes(content).asInt();
  }
}
