package dev.keelson.connectors.delta.metadata;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.connector.StagedFile;
import org.junit.jupiter.api.Test;

final class FileActionTest {
  @Test
  void refusesStagedFileOutsideTable() {
    StagedFile file =
        StagedFile.newBuilder().setUri("file:///charges-old/job-1/part.parquet").build();

    assertThatThrownBy(() -> FileAction.ofStagedFile("file:///charges", file, true))
        .hasMessageContaining("is not below the table's path file:///charges");
  }
}
