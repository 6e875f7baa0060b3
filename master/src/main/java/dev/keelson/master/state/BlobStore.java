package dev.keelson.master.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.log.Blob;
import dev.keelson.storage.ObjectStore;
import java.util.UUID;
import java.util.zip.CRC32C;

/** Keeps the messages that are too large for the log in durable storage. Thread-safe; blocks. */
public final class BlobStore {
  /** The largest inline size of a message that the state drops when its job ends. */
  public static final int MAX_TRANSIENT_INLINE_BYTES = 512 << 10;

  /** The largest inline size of a message that stays in the job history. */
  public static final int MAX_RETAINED_INLINE_BYTES = 32 << 10;

  private final ObjectStore objectStore;
  private final String storageUri;

  public BlobStore(ObjectStore objectStore, String storageUri) {
    this.objectStore = objectStore;
    this.storageUri = storageUri;
  }

  public String getDirectory(String jobId) {
    return storageUri + "/log/" + jobId;
  }

  public Blob writeBlob(String jobId, MessageLite message, int maxInlineBytes) {
    if (message.getSerializedSize() <= maxInlineBytes) {
      return Blob.newBuilder().setContent(message.toByteString()).build();
    }
    byte[] content = message.toByteArray();
    String uri = getDirectory(jobId) + "/" + UUID.randomUUID();
    objectStore.writeObject(uri, content);
    return Blob.newBuilder().setUri(uri).setCrc32C(computeChecksum(content)).build();
  }

  public <M> M readBlob(Blob blob, Parser<M> parser) {
    try {
      return parser.parseFrom(
          blob.getUri().isEmpty() ? blob.getContent() : readStoredContent(blob));
    } catch (InvalidProtocolBufferException e) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA, "A message in the master log is malformed", e);
    }
  }

  private ByteString readStoredContent(Blob blob) {
    return objectStore
        .readObject(blob.getUri())
        .filter(content -> computeChecksum(content) == blob.getCrc32C())
        .map(ByteString::copyFrom)
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.CORRUPT_DATA,
                    "The master log refers to %s, which is missing or does not match its checksum"
                        .formatted(blob.getUri())));
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
