package dev.keelson.connectors.file;

import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static dev.keelson.connectors.TestTables.defineFiles;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.file.publish.DirectoryFence;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.publish.WriteTracker;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DirectoryTest {
  private static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.BIGINT), new Field("day", DataType.BIGINT));

  @TempDir private Path directory;
  private Path path;
  private TestTables tables;
  private final List<List<Object>> rows = new ArrayList<>();
  private final List<String> malformedRecords = new ArrayList<>();

  @BeforeEach
  void createTables() {
    path = directory.resolve("table");
    tables = new TestTables(directory.resolve("storage"));
  }

  @Test
  void writesInfersAndPrunesPartitions() {
    List<List<Object>> written =
        List.of(createRow(1L, 10L), createRow(2L, 20L), createRow(3L, null), createRow(4L, 10L));
    tables.writeRows(
        defineFiles(COLUMNS, path, "parquet").toBuilder().addPartitionColumns("day").build(),
        Mode.CREATE,
        written);
    TableDefinition inferred = defineFiles(List.of(), path, "parquet");

    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("storage", "table");
    assertThat(path.resolve("day=10")).isDirectory();
    assertThat(tables.readRows(inferred)).containsExactlyInAnyOrderElementsOf(written);
    assertThat(tables.readRows(inferred, TestTables.compareColumn(1, "greater", 10)))
        .containsExactly(createRow(2L, 20L));
    assertThat(((TableSource.Bounded) tables.createSource(inferred)).estimateDistinctCount(0))
        .hasValue(4);
  }

  @Test
  void rejectsStaleEpoch() {
    TableDefinition table = defineFiles(COLUMNS, path, "csv");
    SinkCommit commit =
        new SinkCommit(
            "job",
            1,
            false,
            tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(1L, 2L))));
    SinkCommitter successor =
        tables.createSink(table, Mode.APPEND).createCommitter(new FencingToken("cluster", 2));
    SinkCommitter staleCommitter =
        tables.createSink(table, Mode.APPEND).createCommitter(TestTables.TOKEN);
    staleCommitter.fenceTable();

    successor.fenceTable();

    assertFailure(ErrorCode.STALE_EPOCH, () -> staleCommitter.publishCommit(commit), "epoch 2");
    assertThat(path).doesNotExist();
    successor.publishCommit(commit);
    successor.deleteStagedData("job", commit.pendingWrites());
    assertThat(tables.readRows(table)).containsExactly(createRow(1L, 2L));
    assertThat(directory.toFile().list()).containsExactlyInAnyOrder("storage", "table");
  }

  @ParameterizedTest
  @CsvSource({"2,0", "1,1"})
  void successorRemovesTheSourceOfAPendingRename(long epoch, long attempt) throws IOException {
    DirectorySink sink =
        (DirectorySink) tables.createSink(defineFiles(COLUMNS, path, "csv"), Mode.APPEND);
    DirectoryFence staleFence = new DirectoryFence(sink.target(), TestTables.TOKEN);
    staleFence.fenceEarlierTokens();
    Path assembled = Files.createDirectory(staleFence.getOwnDirectory().resolve("output"));
    staleFence.checkToken();

    new DirectoryFence(sink.target(), new FencingToken("other", 9)).fenceEarlierTokens();
    assertThat(assembled).exists();
    new DirectoryFence(sink.target(), new FencingToken("cluster", epoch, attempt))
        .fenceEarlierTokens();
    assertThat(assembled).doesNotExist();
    assertThatThrownBy(staleFence::checkToken)
        .hasMessageContaining("has seen epoch %d, attempt %d", epoch, attempt);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "_SUCCESS"})
  void doesNotPublishAgainAfterAConsumerHasMovedTheOutput(String movedName) throws IOException {
    TableDefinition table = defineFiles(COLUMNS, path, "csv");
    SinkCommit commit =
        new SinkCommit(
            "job",
            1,
            false,
            tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(1L, 2L))));
    tables.createSink(table, Mode.APPEND).createCommitter(TestTables.TOKEN).publishCommit(commit);
    Files.move(path.resolve(movedName), directory.resolve("consumed"));

    tables
        .createSink(table, Mode.APPEND)
        .createCommitter(new FencingToken("cluster", 2))
        .publishCommit(commit);

    assertThat(path.resolve(movedName)).doesNotExist();
  }

  @Test
  void doesNotPublishAgainWhenARestoredLogRepeatsAnEndedJob() throws IOException {
    TableDefinition table = defineFiles(COLUMNS, path, "csv");
    for (int epoch = 1; epoch <= 2; epoch++) {
      SinkCommit commit =
          new SinkCommit(
              "job",
              1,
              false,
              tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(1L, 2L))));
      SinkCommitter committer =
          tables.createSink(table, Mode.APPEND).createCommitter(new FencingToken("cluster", epoch));
      committer.verifyCommit(commit);
      committer.publishCommit(commit);
      committer.deleteStagedData("job", commit.pendingWrites());
      if (epoch == 1) {
        Files.move(path, directory.resolve("consumed"));
      }
    }

    assertThat(path).doesNotExist();
    tables.writeRows(table, Mode.APPEND, List.of(createRow(3L, 4L)));
    assertThat(tables.readRows(table)).hasSize(1);
  }

  @Test
  void successorPreventsTheRenameOfAPublisherThatHasCheckedItsToken() {
    TableDefinition table = defineFiles(COLUMNS, path, "csv");
    SinkCommitter successor =
        tables.createSink(table, Mode.APPEND).createCommitter(new FencingToken("cluster", 2));
    WriteTracker tracker =
        new WriteTracker() {
          @Override
          public void reportAbsent() {}

          @Override
          public void beginWrite() {
            successor.fenceTable();
          }
        };

    assertFailure(
        ErrorCode.SERVICE_UNAVAILABLE,
        () ->
            tables
                .createSink(table, Mode.APPEND)
                .createCommitter(TestTables.TOKEN)
                .publishCommit(new SinkCommit("job", 1, false, List.of(), 1, tracker)),
        "Cannot publish");

    assertThat(path).doesNotExist();
    successor.publishCommit(new SinkCommit("job", 1, false, List.of()));
    assertThat(path.resolve("_SUCCESS")).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesASymbolicLinkBeforeTheDecision(boolean hasTarget) throws IOException {
    Path volume = directory.toRealPath().resolve("volume");
    Files.createSymbolicLink(path, hasTarget ? Files.createDirectory(volume) : volume);
    TableSink sink = tables.createSink(defineFiles(COLUMNS, path, "csv"), Mode.APPEND);

    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () ->
            sink.createCommitter(TestTables.TOKEN)
                .verifyCommit(new SinkCommit("job", 1, false, List.of())),
        "is a symbolic link",
        volume.toString());
  }

  @Test
  void publishesOnceAndRefusesWhatCannotBeAtomic() {
    TableDefinition table = defineFiles(COLUMNS, path, "csv");
    SinkCommit commit =
        new SinkCommit(
            "job",
            1,
            false,
            tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(1L, 2L))));
    tables.stageRows(table, Mode.APPEND, "job", List.of(createRow(9L, 9L)));
    SinkCommitter committer =
        tables.createSink(table, Mode.APPEND).createCommitter(TestTables.TOKEN);
    assertThat(path).doesNotExist();

    committer.publishCommit(commit);
    committer.publishCommit(commit);

    assertThat(tables.readRows(table)).containsExactly(createRow(1L, 2L));
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> tables.writeRows(table, Mode.REPLACE, List.of()),
        "already exists");
    assertFailure(
        ErrorCode.UNSUPPORTED,
        () ->
            tables.createSink(
                table.toBuilder().putOptions("path", "s3://bucket/key").build(), Mode.CREATE),
        "delta");
  }

  @Test
  void refusesUnknownOptionsAndForbiddenVariables() {
    assertFailure(
        ErrorCode.INVALID_OPTION,
        () -> tables.createSource(defineFiles(COLUMNS, path, "parquet", "csv.header", "true")),
        "'csv.header'");
    assertFailure(
        ErrorCode.INVALID_OPTION,
        () -> tables.createSource(defineFiles(COLUMNS, path, "${env:HOME}")),
        "HOME",
        "not allowed");
  }

  @Test
  void followsNewAndGrowingFilesAcrossRestore() throws IOException {
    append("a.json", "{\"id\":1}\nbroken\n{\"id\":");
    append(".hidden", "{\"id\":9}\n");
    Map<String, ByteString> positions;
    try (StreamReader reader = openReader(Map.of())) {
      pollUntil(reader, 1);
      append("day=7/b.json", "{\"id\":2}");
      pollUntil(reader, 2);
      positions = reader.getPositions();
    }
    append("a.json", "3}\n");

    try (StreamReader reader = openReader(positions)) {
      pollUntil(reader, 3);
      append("day=7/b.json", "\n{\"id\":4}\n");
      pollUntil(reader, 4);
    }

    assertThat(rows)
        .containsExactly(
            createRow(1L, null), createRow(2L, 7L), createRow(3L, null), createRow(4L, 7L));
    assertThat(malformedRecords).containsExactly("a.json@9: broken");
  }

  @Test
  void failsWhenMonitoredFileIsReplaced() throws IOException {
    append("a.json", "{\"id\":1}\n");
    try (StreamReader reader = openReader(Map.of())) {
      pollUntil(reader, 1);

      Files.writeString(path.resolve("a.json"), "{\"id\":2}\n{\"id\":3}\n");

      assertFailure(ErrorCode.INPUT_CHANGED, () -> pollUntil(reader, 2), "a.json was replaced");
    }
  }

  private void append(String name, String text) throws IOException {
    Files.createDirectories(path.resolve(name).getParent());
    Files.writeString(
        path.resolve(name), text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private StreamReader openReader(Map<String, ByteString> positions) {
    TableSource.Unbounded source =
        (TableSource.Unbounded)
            tables.createSource(
                defineFiles(COLUMNS, path, "json", "source.monitor-interval", "5 ms"));
    return source.openReader(
        new int[] {0, 1},
        0,
        1,
        positions,
        (uri, offset, record, _) ->
            malformedRecords.add(
                ObjectUris.getFileName(uri) + "@" + offset + ": " + new String(record, UTF_8)));
  }

  private void pollUntil(StreamReader reader, int rowCount) {
    while (rows.size() < rowCount) {
      reader.pollRecords(
          Duration.ofMillis(10),
          batch -> rows.addAll(ColumnValues.getRows(TestTables.getTypes(COLUMNS), batch)));
    }
  }
}
