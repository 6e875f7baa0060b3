package dev.keelson.master.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
import dev.keelson.protocol.control.StorageIdentity;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredFormatTest {
  @Test
  void compressesARepetitivePlanIntoTheLog(@TempDir Path directory) {
    BlobStore blobs = createBlobStore(directory, "key");
    StringValue message = StringValue.of("/data/part-1.parquet".repeat(100_000));

    Blob blob = blobs.writeEncryptedBlob("job", message);

    assertThat(blob.getContent().size()).isBetween(1, 100_000);
    assertThat(blobs.readBlob(blob, StringValue.parser())).isEqualTo(message);
  }

  @Test
  void refusesRecordsAndSnapshotsOfALaterVersion() {
    ReplicatedState state = new ReplicatedState();

    assertThatThrownBy(
            () ->
                state.applyRecord(
                    LogRecord.newBuilder().setFormatVersion(6).build().toByteString()))
        .hasMessage("the log has format version 6; this build reads versions 2 to 5");
    assertThatThrownBy(
            () ->
                state.restoreSnapshot(
                    StateSnapshot.newBuilder().setFormatVersion(6).build().toByteString()))
        .hasMessage("the log has format version 6; this build reads versions 2 to 5");
  }

  @Test
  void storesALargeMessageByReferenceAndDetectsItsCorruption(@TempDir Path directory)
      throws Exception {
    BlobStore blobs = createBlobStore(directory, "key");
    StringValue message = StringValue.of("x".repeat(100));

    Blob blob = blobs.writeBlob("job", message, 50);

    assertThat(blob.getContent()).isEmpty();
    assertThat(blobs.readBlob(blob, StringValue.parser())).isEqualTo(message);
    Files.write(ObjectUris.toPath(blob.getUri()), StringValue.of("y".repeat(100)).toByteArray());
    assertThatThrownBy(() -> blobs.readBlob(blob, StringValue.parser()))
        .hasMessageContaining(blob.getUri());
  }

  @Test
  void encryptsAStoredPlanAndRefusesAnotherKey(@TempDir Path directory) throws Exception {
    BlobStore blobs = createBlobStore(directory, "key");
    StringValue message = StringValue.of("password".repeat(BlobStore.MAX_TRANSIENT_INLINE_BYTES));

    Blob blob = blobs.writeEncryptedBlob("job", message);

    assertThat(Files.readString(ObjectUris.toPath(blob.getUri()), ISO_8859_1))
        .doesNotContain("password");
    assertThat(blobs.readBlob(blob, StringValue.parser())).isEqualTo(message);
    assertThatThrownBy(
            () -> createBlobStore(directory, "other key").readBlob(blob, StringValue.parser()))
        .hasMessageContaining("another encryption.key");
  }

  @Test
  void encryptsCheckpointUnderAKeyThatOutlivesTheMastersKey(@TempDir Path directory) {
    BlobStore blobs = createBlobStore(directory, "key");
    StreamCheckpoint checkpoint = StreamCheckpoint.newBuilder().setOwnerId("confidential").build();

    Blob blob =
        blobs.writeCheckpoint("job", checkpoint, 1000, createCluster(StorageIdentity.newBuilder()));

    assertThat(blob.toByteString().toString(ISO_8859_1)).doesNotContain("confidential");
    assertThat(blobs.readBlob(blobs.archiveBlob("job", blob), StreamCheckpoint.parser()))
        .isEqualTo(checkpoint);
    assertThat(createBlobStore(directory, "next key").readBlob(blob, StreamCheckpoint.parser()))
        .isEqualTo(checkpoint);
    BlobStore blobsWithoutCopy = createBlobStore(directory.resolve("empty"), "next key");
    assertThatThrownBy(() -> blobsWithoutCopy.readBlob(blob, StreamCheckpoint.parser()))
        .hasMessageContaining("checkpoint-keys");
  }

  @Test
  void writesCheckpointWithoutTheStorageIfTheLogRecordsTheKeysCopy(@TempDir Path directory) {
    BlobStore blobs = createBlobStore(directory.resolve("unused"), "key");
    long keyId =
        new CheckpointKeys(new ObjectStores(Map.of()), ObjectUris.toUri(directory), blobs.getKey())
            .storeCurrentKey();
    ClusterStore cluster = createCluster(StorageIdentity.newBuilder().setCheckpointKeyId(keyId));

    Blob blob = blobs.writeCheckpoint("job", StreamCheckpoint.getDefaultInstance(), 1000, cluster);

    assertThat(blob.getCheckpointKeyId()).isEqualTo(keyId);
    assertThat(directory.resolve("unused")).doesNotExist();
  }

  private static ClusterStore createCluster(StorageIdentity.Builder storage) {
    ClusterStore cluster = new ClusterStore();

    cluster.applyRecord(LogRecord.newBuilder().setStorage(storage).build());
    return cluster;
  }

  private static BlobStore createBlobStore(Path directory, String key) {
    return new BlobStore(
        new ObjectStores(Map.of()), ObjectUris.toUri(directory), new EncryptionKey(key));
  }
}
