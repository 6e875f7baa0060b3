package dev.keelson.connectors.delta;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;

final class DeltaCommitCacheTest extends DeltaTableFixture {
  @Test
  void readsCommitThatWasReplacedWithEqualLengthAndModificationTime() throws IOException {
    writeIds(Mode.APPEND, 1);
    setProperty("owner", "first");
    assertThat(readSnapshot().getProperty("owner")).hasValue("first");

    Path path = ObjectUris.toPath(getCommitUri(readSnapshot().getVersion()));
    FileTime modificationTime = Files.getLastModifiedTime(path);
    Files.writeString(path, Files.readString(path).replace("first", "other"));
    Files.setLastModifiedTime(path, modificationTime);

    assertThat(readSnapshot().getProperty("owner")).hasValue("other");
    writeIds(Mode.APPEND, 2);
    assertIds(1, 2);
  }
}
