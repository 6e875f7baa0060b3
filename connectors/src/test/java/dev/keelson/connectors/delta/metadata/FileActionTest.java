package dev.keelson.connectors.delta.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileActionTest {
  @Test
  void resolvesFileThatWasStagedThroughSymbolicLink(@TempDir Path directory) throws IOException {
    Path table = Files.createDirectory(directory.resolve("charges"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), table);
    StagedFile file =
        StagedFile.newBuilder()
            .setUri(ObjectUris.toUri(Files.createFile(link.resolve("part.parquet"))))
            .build();

    assertThat(FileAction.ofStagedFile(ObjectUris.toUri(table), file, true).uri())
        .isEqualTo(ObjectUris.toUri(table.resolve("part.parquet")));
  }

  @Test
  void refusesStagedFileOutsideTable() {
    StagedFile file =
        StagedFile.newBuilder().setUri("file:///charges-old/job-1/part.parquet").build();

    assertThatThrownBy(() -> FileAction.ofStagedFile("file:///charges", file, true))
        .hasMessageContaining("is not below the table's path file:///charges");
  }
}
