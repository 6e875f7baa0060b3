package dev.keelson.master.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.master.migration.log.LogMigration;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SinkProfilesTest {
  @TempDir Path directory;

  @BeforeEach
  void createLink() throws IOException {
    Files.createSymbolicLink(
        directory.resolve("link"), Files.createDirectory(directory.resolve("data")));
  }

  @ParameterizedTest
  @CsvSource({
    "filesystem, link/a, two names",
    "delta, link/a, two names",
    "filesystem, link/a/b, overlap"
  })
  void refusesOverlappingSinks(String connector, String otherPath, String expectedMessage) {
    assertThatThrownBy(
            () ->
                createSubmission(defineSink(connector, "data/a"), defineSink(connector, otherPath)))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void publishesReadTablesAndThenDirectoriesFirst() {
    Submission submission =
        createSubmission(
            defineSink("delta", "a"),
            defineSink("filesystem", "b"),
            defineSink("delta", "c").toBuilder().setReadSet(ReadSet.getDefaultInstance()).build());

    assertThat(Stream.of(0, 1, 2).sorted(SinkProfiles.getPublicationOrder(submission)))
        .containsExactly(2, 1, 0);
    // An earlier release may have begun to publish in its own order.
    LogRecord storedRecord =
        LogRecord.newBuilder()
            .setFormatVersion(3)
            .setSubmission(submission.toBuilder().clearSinkProfiles())
            .build();
    assertThat(
            Stream.of(0, 1, 2)
                .sorted(
                    SinkProfiles.getPublicationOrder(
                        LogMigration.convertRecord(storedRecord).getSubmission())))
        .containsExactly(2, 0, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "link", "link/a/_delta_log"})
  void isolatesReadsThroughAParentDirectoryOrALink(String readPath) {
    ReadIsolation isolation = new ReadIsolation(Duration.ZERO);
    isolation.tryBeginPublication(
        JobRecord.newBuilder()
            .setSubmission(
                createSubmission(defineSink("delta", "data/a"), defineSink("filesystem", "data/b")))
            .build());

    assertThatThrownBy(
            () ->
                isolation
                    .openSession(ReadIsolation.Priority.NONE)
                    .beginRead(ObjectUris.toUri(directory.resolve(readPath))))
        .hasMessageContaining("has not finished publishing");
  }

  private SinkDefinition defineSink(String connector, String path) {
    TableDefinition.Builder table =
        TableDefinition.newBuilder()
            .addAllColumns(TypeCodec.encodeFields(List.of(new Field("id", DataType.BIGINT))))
            .putOptions("connector", connector)
            .putOptions("path", ObjectUris.toUri(directory.resolve(path)));
    if (connector.equals("filesystem")) {
      table.putOptions("format", "csv");
    }
    return SinkDefinition.newBuilder().setTable(table).build();
  }

  private Submission createSubmission(SinkDefinition... sinks) {
    Submission.Builder submission = Submission.newBuilder().addAllSinks(List.of(sinks));
    SinkProfiles.addProfiles(
        List.of(sinks), new CommitFixture(directory).context.sinkFactory(), submission);
    return submission.build();
  }
}
