package dev.keelson.worker.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.StoredPositions;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PositionLogTest {
  @TempDir private Path directory;
  @AutoClose private final ObjectStores store = new ObjectStores();

  @Test
  void restoresRandomChangesFromSmallCheckpoints() {
    Random random = new Random(1);
    Map<String, ByteString> expected = new HashMap<>(Map.of("inline", createPosition(0, 50_000)));
    PositionLog log = openLog(SourcePositions.newBuilder().putAllPositions(expected));
    for (int checkpointId = 1; checkpointId <= 300; checkpointId++) {
      Map<String, ByteString> changes = new HashMap<>();
      for (int count = random.nextInt(100); count > 0; count--) {
        changes.put(
            "key" + random.nextInt(5000),
            random.nextInt(4) == 0 ? ByteString.EMPTY : createPosition(checkpointId, 200));
      }
      expected.putAll(changes);
      expected.values().removeIf(ByteString::isEmpty);

      StoredPositions stored = log.appendChanges(changes);

      assertThat(stored.getSerializedSize()).isLessThan(PositionLog.MAX_RECENT_BYTES + 3000);
      assertThat(log.appendChanges(Map.of())).isEqualTo(stored);
      if (checkpointId % 10 == 0) {
        log = openLog(SourcePositions.newBuilder().setStoredPositions(stored));
        assertThat(log.readPositions()).isEqualTo(expected);
      }
    }
  }

  @Test
  void refusesCorruptOrMissingFile() {
    StoredPositions stored =
        openLog(SourcePositions.newBuilder()).appendChanges(Map.of("a", createPosition(1, 50_000)));
    PositionLog log = openLog(SourcePositions.newBuilder().setStoredPositions(stored));
    String uri = stored.getFiles(0).getUri();

    store.writeObject(uri, new byte[0]);
    assertThatThrownBy(log::readPositions).hasMessageContainingAll(uri, "checksum");
    store.deleteObject(uri);
    assertThatThrownBy(log::readPositions).hasMessageContainingAll(uri, "does not exist");
  }

  private PositionLog openLog(SourcePositions.Builder restored) {
    return new PositionLog(store, ObjectUris.toUri(directory), restored.build());
  }

  private static ByteString createPosition(int value, int length) {
    return ByteString.copyFromUtf8(value + " ".repeat(length));
  }
}
