package dev.keelson.connectors.kafka.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyChangeSorterTest {
  @TempDir Path directory;

  /** The buffer sizes need no run, one merge, and several merges. */
  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 100_000, 8000})
  void sortsChangesAndDeletesItsRuns(long bufferBytes) {
    ObjectStore store = new ObjectStores(Map.of());
    KeyChangeSorter sorter =
        new KeyChangeSorter(store, ObjectUris.toUri(directory), bufferBytes, () -> {});
    Random random = new Random(bufferBytes);
    List<KeyChange> expected = new ArrayList<>();
    for (long position = 0; position < 4000; position++) {
      ByteString key = ByteString.copyFromUtf8("key-" + random.nextInt(500));
      expected.add(
          new KeyChange(
              key,
              position << 24,
              random.nextInt(300),
              random.nextLong(Long.MAX_VALUE),
              random.nextBoolean(),
              key.substring(random.nextInt(key.size() + 1))));
      sorter.addChange(expected.getLast());
    }
    expected.sort(KeyChange.ORDER);
    List<KeyChange> actual = new ArrayList<>();

    sorter.drainChanges(changes -> changes.forEachRemaining(actual::add));

    assertThat(actual).isEqualTo(expected);
    assertThat(store.listObjects(ObjectUris.toUri(directory))).isEmpty();
  }
}
