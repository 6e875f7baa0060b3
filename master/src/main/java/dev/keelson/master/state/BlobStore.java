package dev.keelson.master.state;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.NestedMessages;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.storage.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentMap;
import java.util.zip.CRC32C;
import java.util.zip.Deflater;
import java.util.zip.InflaterInputStream;
import javax.crypto.AEADBadTagException;

/** Keeps the messages that are too large for the log in durable storage. Thread-safe; blocks. */
public final class BlobStore {
  /** The largest inline size of a message that the state drops when its job ends. */
  public static final int MAX_TRANSIENT_INLINE_BYTES = 512 << 10;

  /** The largest inline size of a message that stays in the job history. */
  public static final int MAX_RETAINED_INLINE_BYTES = 32 << 10;

  /** Leaves room for the nonce and the tag of an encrypted message. */
  public static final int MAX_RETAINED_INLINE_PLAINTEXT_BYTES = MAX_RETAINED_INLINE_BYTES - 64;

  // Every step repeats the splits of the remaining scans, whose paths compress to a tenth. The
  // upper
  // bound limits the size of a plan that is restored from a small log record.
  private static final int MIN_COMPRESSED_BYTES = 16 << 10;
  private static final int MAX_COMPRESSED_BYTES = 4 << 20;

  private final ObjectStore objectStore;
  private final String storageUri;
  private final EncryptionKey key;
  private final CheckpointKeys checkpointKeys;
  private final ConcurrentMap<Blob, Object> prefetchedMessages =
      CacheBuilder.newBuilder().softValues().<Blob, Object>build().asMap();

  public BlobStore(ObjectStore objectStore, String storageUri, EncryptionKey key) {
    this.objectStore = objectStore;
    this.storageUri = storageUri;
    this.key = key;
    checkpointKeys = new CheckpointKeys(objectStore, storageUri, key);
  }

  public EncryptionKey getKey() {
    return key;
  }

  public String getDirectory(String jobId) {
    return storageUri + "/log/" + jobId;
  }

  /** Stores a message without table options or results. */
  public Blob writeBlob(String jobId, MessageLite message, int maxInlineBytes) {
    return writeContent(jobId, message.toByteArray(), maxInlineBytes).build();
  }

  /** Stores a stream's checkpoint, whose rows, state and statistics can have cell values. */
  public Blob writeCheckpoint(
      String jobId, StreamCheckpoint checkpoint, int maxInlineBytes, ClusterStore cluster) {

    EncryptionKey checkpointKey = checkpointKeys.getStoredCurrentKey(cluster.getStorage());
    return writeContent(jobId, checkpointKey.encryptBytes(checkpoint.toByteArray()), maxInlineBytes)
        .setIsEncrypted(true)
        .setCheckpointKeyId(checkpointKey.getKeyId())
        .build();
  }

  /**
   * Stores a message with table options, which can be passwords, or with results, which can have a
   * view's text.
   */
  public Blob writeEncryptedBlob(String jobId, MessageLite message) {
    return writeEncryptedBlob(jobId, message, MAX_TRANSIENT_INLINE_BYTES);
  }

  public Blob writeEncryptedBlob(String jobId, MessageLite message, int maxInlineBytes) {
    byte[] content = message.toByteArray();
    boolean isCompressed =
        maxInlineBytes == MAX_TRANSIENT_INLINE_BYTES
            && content.length >= MIN_COMPRESSED_BYTES
            && content.length <= MAX_COMPRESSED_BYTES;
    return writeContent(
            jobId,
            key.encryptBytes(isCompressed ? compressBytes(content) : content),
            maxInlineBytes)
        .setIsCompressed(isCompressed)
        .setIsEncrypted(true)
        .build();
  }

  /** Stores {@code sinks} encrypted, beside a copy that has no options except its paths. */
  public void writeSinks(List<SinkDefinition> sinks, Submission.Builder submission) {
    for (SinkDefinition sink : sinks) {
      SinkDefinition.Builder copy = sink.toBuilder();
      if (sink.hasReadSet()) {
        // Its conditions hold literals of the script.
        copy.getReadSetBuilder().clearScans();
      }
      copy.getTableBuilder()
          .clearOptions()
          .putAllOptions(
              Maps.filterKeys(sink.getTable().getOptionsMap(), Connectors::isPathOption));
      submission
          .addSinks(copy)
          .addEncryptedSinks(ByteString.copyFrom(key.encryptBytes(sink.toByteArray())));
    }
  }

  /** Returns a sink with all its options. It does not call the storage. */
  public SinkDefinition readSink(Submission submission, int sinkIndex) {
    return readBlob(getSinkBlob(submission, sinkIndex), SinkDefinition.parser());
  }

  /** Returns whether the job has sinks, and they are stored under this master's key. */
  public boolean hasReadableSinks(Submission submission) {
    return submission.getEncryptedSinksCount() > 0
        && readBlobIfDecryptable(getSinkBlob(submission, 0), SinkDefinition.parser()).isPresent();
  }

  private static Blob getSinkBlob(Submission submission, int sinkIndex) {
    return Blob.newBuilder()
        .setContent(submission.getEncryptedSinks(sinkIndex))
        .setIsEncrypted(true)
        .build();
  }

  /** Returns false if another key has encrypted a part of {@code submission} that is in the log. */
  public boolean canDecrypt(Submission submission) {
    ByteString ciphertext =
        submission.getEncryptedSinksCount() > 0
            ? submission.getEncryptedSinks(0)
            : submission.getPlan().getIsEncrypted()
                ? submission.getPlan().getContent()
                : ByteString.EMPTY;
    try {
      if (!ciphertext.isEmpty()) {
        var _ = key.decryptBytes(ciphertext.toByteArray());
      }
      return true;
    } catch (KeelsonException _) {
      return false;
    }
  }

  private Blob.Builder writeContent(String jobId, byte[] content, int maxInlineBytes) {
    if (content.length <= maxInlineBytes) {
      return Blob.newBuilder().setContent(UnsafeByteOperations.unsafeWrap(content));
    }
    return writeObject(getDirectory(jobId) + "/" + UUID.randomUUID(), content);
  }

  /** Returns the directory of the blobs that stay until the job leaves the history. */
  public String getArchiveDirectory(String jobId) {
    return getDirectory(jobId) + "/archive";
  }

  /** Returns a copy in the job's archive directory of an inline blob. */
  public Blob archiveBlob(String jobId, Blob blob) {
    return writeObject(
            getArchiveDirectory(jobId) + "/" + UUID.randomUUID(), blob.getContent().toByteArray())
        .mergeFrom(blob.toBuilder().clearContent().build())
        .build();
  }

  private Blob.Builder writeObject(String uri, byte[] content) {
    objectStore.writeObject(uri, content);
    return Blob.newBuilder().setUri(uri).setCrc32C(computeChecksum(content));
  }

  /** Reads a blob ahead of {@link #takePrefetchedBlob}. Memory pressure can drop the result. */
  public void prefetchBlob(Blob blob, Parser<?> parser) {
    if (!prefetchedMessages.containsKey(blob)) {
      prefetchedMessages.put(blob, readBlob(blob, parser));
    }
  }

  public void retainPrefetchedBlobs(Set<Blob> blobs) {
    prefetchedMessages.keySet().retainAll(blobs);
  }

  /** As {@link #readBlob}, without any work if the blob was prefetched as a {@code type}. */
  public <M> M takePrefetchedBlob(Blob blob, Class<M> type, Parser<M> parser) {
    Object message = prefetchedMessages.remove(blob);
    return type.isInstance(message) ? type.cast(message) : readBlob(blob, parser);
  }

  public <M> M readBlob(Blob blob, Parser<M> parser) {
    ByteString content = blob.getUri().isEmpty() ? blob.getContent() : readStoredContent(blob);
    try {
      if (blob.getIsEncrypted()) {
        EncryptionKey blobKey =
            blob.hasCheckpointKeyId() ? checkpointKeys.getKey(blob.getCheckpointKeyId()) : key;
        content = UnsafeByteOperations.unsafeWrap(blobKey.decryptBytes(content.toByteArray()));
      }
      if (!blob.getIsCompressed()) {
        return NestedMessages.parseMessage(parser, content);
      }
      try (InputStream input = new InflaterInputStream(content.newInput())) {
        return NestedMessages.parseMessage(parser, CodedInputStream.newInstance(input));
      }
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA, "A message in the master log is malformed", e);
    }
  }

  /** As {@link #readBlob}, but returns nothing for a blob under another encryption key. */
  public <M> Optional<M> readBlobIfDecryptable(Blob blob, Parser<M> parser) {
    try {
      return Optional.of(readBlob(blob, parser));
    } catch (KeelsonException e) {
      if (e.getCause() instanceof AEADBadTagException) {
        return Optional.empty();
      }
      throw e;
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

  private static byte[] compressBytes(byte[] content) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(content);
      deflater.finish();
      byte[] buffer = new byte[MIN_COMPRESSED_BYTES];
      while (!deflater.finished()) {
        output.write(buffer, 0, deflater.deflate(buffer));
      }
    }
    return output.toByteArray();
  }

  private static int computeChecksum(byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }
}
