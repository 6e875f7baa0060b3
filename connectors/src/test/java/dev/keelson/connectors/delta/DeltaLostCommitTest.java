package dev.keelson.connectors.delta;

import static dev.keelson.connectors.TestTables.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.SinkCommit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits that are lost through another writer's unconditional or late write of a version. */
class DeltaLostCommitTest extends DeltaTableFixture {
  private static final byte[] FOREIGN_COMMIT =
      "{\"commitInfo\":{\"timestamp\":1,\"operation\":\"WRITE\"}}\n".getBytes(UTF_8);

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void failsJobsUntilOverwrittenVersionIsAccepted(long version) {
    for (long id = 0; id < 3; id++) {
      writeIds(Mode.APPEND, id);
    }
    store.writeObject(getCommitUri(version), FOREIGN_COMMIT);

    String digestsUri = tableUri + "/_delta_log/_keelson_commits";
    assertFailure(
        ErrorCode.SINK_CONFLICT,
        () -> tables.readRows(table),
        "overwritten version " + version,
        digestsUri);
    assertFailure(
        ErrorCode.SINK_CONFLICT, () -> writeIds(Mode.APPEND, 9), "overwritten version " + version);

    store.deleteObject(digestsUri);
    writeIds(Mode.APPEND, version);
    assertIds(0, 1, 2);
  }

  @Test
  void recordsCommitWhoseReplyWasLost() {
    writeIds(Mode.APPEND, 0);
    SinkCommit commit =
        new SinkCommit(
            "nightly",
            1,
            false,
            tables.stageRows(table, Mode.APPEND, "nightly", createRows(Mode.APPEND, 1)));
    store.loseNextReply();
    assertFailure(
        ErrorCode.SERVICE_UNAVAILABLE,
        () -> createCommitter(Mode.APPEND).publishCommit(commit),
        "lost");
    writeIds(Mode.APPEND, 2);
    createCommitter(Mode.APPEND).publishCommit(commit);

    store.writeObject(getCommitUri(1), FOREIGN_COMMIT);

    assertFailure(ErrorCode.SINK_CONFLICT, () -> tables.readRows(table), "job nightly");
  }

  /** Known issue K11. */
  @Test
  void missesOverwriteOfVersionBeforeTheLastEightBatchCommits() {
    for (long id = 0; id < 10; id++) {
      writeIds(Mode.APPEND, id);
    }

    store.writeObject(getCommitUri(1), FOREIGN_COMMIT);

    assertIds(0, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void warnsOfCommitBelowCleanedLogUntilItIsDeleted() {
    table = table.toBuilder().putOptions("log.retention", "0 s").build();
    writeIds(Mode.APPEND, 0);
    setProperty("delta.checkpointInterval", "1");
    writeIds(Mode.APPEND, 2);
    writeIds(Mode.APPEND, 3);
    assertThat(tables.createSink(table, Mode.APPEND).listWarnings()).isEmpty();

    assertThat(store.putIfAbsent(getCommitUri(1), FOREIGN_COMMIT)).isTrue();
    writeIds(Mode.APPEND, 4);

    assertThat(tables.createSink(table, Mode.APPEND).listWarnings())
        .singleElement()
        .asString()
        .contains(getCommitUri(1), "not part of the table");
    assertIds(0, 2, 3, 4);
    store.deleteObject(getCommitUri(1));
    assertThat(tables.createSink(table, Mode.APPEND).listWarnings()).isEmpty();
  }
}
