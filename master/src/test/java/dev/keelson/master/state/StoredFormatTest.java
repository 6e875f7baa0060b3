package dev.keelson.master.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.StringValue;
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
  void refusesRecordsAndSnapshotsOfALaterVersion() {
    ReplicatedState state = new ReplicatedState();

    assertThatThrownBy(
            () ->
                state.applyRecord(
                    LogRecord.newBuilder().setFormatVersion(2).build().toByteString()))
        .hasMessage("the log has format version 2; this build reads version 1");
    assertThatThrownBy(
            () ->
                state.restoreSnapshot(
                    StateSnapshot.newBuilder().setFormatVersion(2).build().toByteString()))
        .hasMessage("the log has format version 2; this build reads version 1");
  }

  @Test
  void storesALargeMessageByReferenceAndDetectsItsCorruption(@TempDir Path directory)
      throws Exception {
    BlobStore blobs = new BlobStore(new ObjectStores(Map.of()), ObjectUris.toUri(directory));
    StringValue message = StringValue.of("x".repeat(100));

    Blob blob = blobs.writeBlob("job", message, 50);

    assertThat(blob.getContent()).isEmpty();
    assertThat(blobs.readBlob(blob, StringValue.parser())).isEqualTo(message);
    Files.write(ObjectUris.toPath(blob.getUri()), StringValue.of("y".repeat(100)).toByteArray());
    assertThatThrownBy(() -> blobs.readBlob(blob, StringValue.parser()))
        .hasMessageContaining(blob.getUri());
  }
}
