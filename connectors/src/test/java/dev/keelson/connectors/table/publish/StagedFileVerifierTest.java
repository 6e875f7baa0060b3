package dev.keelson.connectors.table.publish;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StagedFileVerifierTest {
  private final ObjectStores store = new ObjectStores();
  private Duration elapsedTime = Duration.ZERO;
  private final StagedFileVerifier verifier =
      new StagedFileVerifier(
          new ConnectorContext(store, "file:///storage", Map.of()),
          store,
          _ -> "file:///staging",
          new Ticker() {
            @Override
            public long read() {
              return elapsedTime.toNanos();
            }
          });

  @Test
  void reusesOnlyARecentResultOfTheSameCommit(@TempDir Path directory) {
    List<ByteString> writes = stageFiles(directory, 100);
    SinkCommit commit = new SinkCommit("job", 1, false, writes);
    verifier.verifyFiles(commit);
    store.deleteObject(getUri(directory, 0));

    assertThatCode(() -> verifier.verifyFiles(commit)).doesNotThrowAnyException();
    assertFileIsMissing(new SinkCommit("job", 1, false, writes.subList(0, 99)));
    elapsedTime = Duration.ofSeconds(4);
    assertFileIsMissing(commit);
  }

  @Test
  void checksFewFilesEveryTime(@TempDir Path directory) {
    SinkCommit commit = new SinkCommit("job", 1, false, stageFiles(directory, 2));
    verifier.verifyFiles(commit);
    store.deleteObject(getUri(directory, 0));

    assertFileIsMissing(commit);
  }

  private void assertFileIsMissing(SinkCommit commit) {
    assertThatThrownBy(() -> verifier.verifyFiles(commit)).hasMessageContaining("is missing");
  }

  private List<ByteString> stageFiles(Path directory, int fileCount) {
    List<ByteString> writes = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      String uri = getUri(directory, index);
      store.writeObject(uri, new byte[1]);
      writes.add(StagedFile.newBuilder().setUri(uri).setLength(1).build().toByteString());
    }
    return writes;
  }

  private static String getUri(Path directory, int fileIndex) {
    return directory.resolve("part-" + fileIndex).toUri().toString();
  }
}
