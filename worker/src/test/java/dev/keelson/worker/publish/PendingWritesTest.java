package dev.keelson.worker.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.WriteManifest;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.PendingWrites;
import dev.keelson.spi.WriteManifests;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingWritesTest {
  private final ObjectStores store = new ObjectStores(Map.of());
  private final List<ByteString> writes =
      IntStream.range(0, 1_000_000)
          .mapToObj(index -> ByteString.copyFromUtf8("file-" + index))
          .toList();
  private ConnectorContext context;

  @BeforeEach
  void createContext(@TempDir Path directory) {
    context = new ConnectorContext(store, ObjectUris.toUri(directory), Map.of());
  }

  @Test
  void readsAMillionWritesInOrderFromAFewReferences() {
    SinkWrites stored = WriteManifests.storeWrites(context, "job", writes, 1024);

    assertThat(stored.getSerializedSize()).isLessThan(4096);
    assertThat(Iterables.elementsEqual(new PendingWrites(store, stored), writes)).isTrue();
  }

  @Test
  void readsGroupedManifests() {
    List<ByteString> taskWrites = writes.subList(0, 100);
    WriteManifest manifest =
        WriteManifests.storeWrites(context, "job", taskWrites, 0).getManifests(0);

    List<WriteManifest> groups =
        WriteManifests.groupManifests(context, "job", Collections.nCopies(5000, manifest));

    assertThat(groups).hasSize(2);
    assertThat(
            Iterables.elementsEqual(
                new PendingWrites(store, SinkWrites.newBuilder().addAllManifests(groups).build()),
                Iterables.concat(Collections.nCopies(5000, taskWrites))))
        .isTrue();
  }

  @Test
  void detectsATruncatedManifest() {
    SinkWrites stored = WriteManifests.storeWrites(context, "job", writes.subList(0, 100), 0);
    store.writeObject(stored.getManifests(0).getUri(), new byte[0]);

    assertThatThrownBy(() -> Iterables.size(new PendingWrites(store, stored)))
        .hasMessageContaining("does not match its checksum");
  }
}
