package dev.keelson.worker.publish;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.WriteOutcome;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.WriteTracker;
import dev.keelson.storage.GuardedObjectStore;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Publishes one commit to three output directories, whose names are their sink indexes. */
class PublisherTest {
  @TempDir Path directory;
  private ObjectStore store = new ObjectStores(Map.of());
  private RequestProgress progress = new RequestProgress();
  private FencingToken token = new FencingToken("cluster", 1);

  @Test
  void changesNoTableAfterTheFirstHasRefused() throws IOException {
    Files.createFile(directory.resolve("0"));

    assertThat(executeRequest(PublishRequest.newBuilder()))
        .isEqualTo(Map.of(0, WriteOutcome.WRITE_ABSENT));
    assertThat(directory.resolve("1")).doesNotExist();
  }

  @Test
  void streamPublishesTheOtherSinksWhileTheFirstIsBlocked() {
    CountDownLatch otherSinksStarted = new CountDownLatch(2);
    Set<String> startedNames = ConcurrentHashMap.newKeySet();
    store =
        new GuardedObjectStore(
            store,
            uri -> {
              for (String name : List.of("/1", "/2")) {
                if (uri.contains(directory + name) && startedNames.add(name)) {
                  otherSinksStarted.countDown();
                }
              }
              if (uri.contains(directory + "/0")) {
                assertThat(awaitUninterruptibly(otherSinksStarted, Duration.ofSeconds(30)))
                    .isTrue();
                throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "The table is down");
              }
            });

    assertThat(executeRequest(PublishRequest.newBuilder().setIsStream(true)))
        .isEqualTo(Map.of(1, WriteOutcome.WRITE_PUBLISHED, 2, WriteOutcome.WRITE_PUBLISHED));
    assertThat(progress.getResponse().getFailure().getMessage()).contains("The table is down");
    assertThat(progress.getResponse().getSinkIndex()).isZero();
  }

  @Test
  void withdrawalNamesTheSinkThatIsStillRunning() {
    progress.beginSinkStep(2);
    progress.beginSinkStep(1);
    progress.beginSinkStep(0);
    progress.endSinkStep(0);
    progress.endSinkStep(1);

    progress.cancelRequest();

    assertThat(progress.getResponse().getSinkIndex()).isEqualTo(2);
  }

  @Test
  void continuesPastAFailureOnceATableHasChanged() throws IOException {
    Files.createFile(directory.resolve("1"));

    assertThat(executeRequest(PublishRequest.newBuilder()))
        .isEqualTo(
            Map.of(
                0,
                WriteOutcome.WRITE_PUBLISHED,
                1,
                WriteOutcome.WRITE_ABSENT,
                2,
                WriteOutcome.WRITE_PUBLISHED));
    assertThat(progress.getResponse().getSinkIndex()).isEqualTo(1);
  }

  @Test
  void reportsNoWriteForASinkThatTheCommitLacks() {
    try (Publisher publisher = new Publisher(createContext(), new FencingToken("cluster", 1))) {
      publisher.executeRequest(
          PublishRequest.newBuilder()
              .setOperation(PublishRequest.Operation.PUBLISH)
              .addSinks(SinkDefinition.getDefaultInstance())
              .build(),
          progress);
    }

    assertThat(progress.getResponse().getOutcomesMap())
        .containsEntry(0, WriteOutcome.WRITE_UNNECESSARY);
  }

  @Test
  void publisherThatPrecedesAResolutionCreatesNoTable() {
    try (Publisher sweeper = new Publisher(createContext(), new FencingToken("cluster", 1, 1))) {
      sweeper.executeRequest(
          PublishRequest.newBuilder()
              .setOperation(PublishRequest.Operation.ABORT)
              .setJobId("job")
              .setAbortsPendingWrites(true)
              .setIsCommitInDoubt(true)
              .build(),
          new RequestProgress());
    }

    executeRequest(PublishRequest.newBuilder());

    assertThat(directory.resolve("0")).doesNotExist();
  }

  @Test
  void probesTheOtherTablesInDoubtIfTheFirstHasLostTheCommit() throws IOException {
    executeRequest(PublishRequest.newBuilder());
    losePublishedDirectory();
    Files.createFile(directory.resolve("0"));
    replacePublisher();

    assertThat(
            executeRequest(PublishRequest.newBuilder().addAllInDoubtSinkIndexes(List.of(0, 1, 2))))
        .isEqualTo(
            Map.of(
                0,
                WriteOutcome.WRITE_ABSENT,
                1,
                WriteOutcome.WRITE_PUBLISHED,
                2,
                WriteOutcome.WRITE_PUBLISHED));
  }

  @Test
  void tableWithoutAWriteIntentIsUnpublishedAndStaysSo() {
    FencingToken staleToken = token;
    replacePublisher();
    assertThat(
            executeRequest(PublishRequest.newBuilder(), PublishRequest.Operation.PROBE_OUTCOME)
                .values())
        .hasSize(3)
        .containsOnly(WriteOutcome.WRITE_ABSENT);

    token = staleToken;
    executeRequest(PublishRequest.newBuilder());

    assertThat(directory.resolve("0")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"6, WRITE_ABSENT", "8, WRITE_REFUSED"})
  void missingMarkerProvesNothingOnceItMayHaveExpired(int ageDays, WriteOutcome expectedOutcome) {
    executeRequest(PublishRequest.newBuilder());
    losePublishedDirectory();
    replacePublisher();
    long commitTimeMillis = System.currentTimeMillis() - Duration.ofDays(ageDays).toMillis();

    assertThat(
            executeRequest(
                PublishRequest.newBuilder().setMinMarkerTimeMillis(commitTimeMillis),
                PublishRequest.Operation.PROBE_OUTCOME))
        .containsEntry(0, expectedOutcome);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingDeltaTableLacksALostCommitUnlessAWriteIsPending(boolean hasIntent) {
    PublishRequest.Builder request =
        PublishRequest.newBuilder()
            .setOperation(PublishRequest.Operation.PROBE_OUTCOME)
            .setJobId("job")
            .setOwnerId("job")
            .setHasIntentsOfPendingWrites(true)
            .setMinMarkerTimeMillis(System.currentTimeMillis());
    request.addWritesBuilder().setSequenceNumber(1).setHasCommit(true);
    request
        .addSinksBuilder()
        .getTableBuilder()
        .addAllColumns(TypeCodec.encodeFields(List.of(new Field("id", DataType.BIGINT))))
        .putAllOptions(Map.of("connector", "delta", "path", directory + "/0"));
    WriteFence staleFence =
        new WriteFence(createContext(), request.clone().setHasWriteIntents(true).build(), token);
    if (hasIntent) {
      staleFence.beginWrite(List.of(0));
    }
    replacePublisher();

    try (Publisher publisher = new Publisher(createContext(), token)) {
      publisher.executeRequest(request.build(), progress);
    }

    assertThat(progress.getResponse().getOutcomesMap())
        .isEqualTo(hasIntent ? Map.of() : Map.of(0, WriteOutcome.WRITE_ABSENT));
    assertThatThrownBy(() -> staleFence.beginWrite(List.of(0)))
        .isInstanceOfSatisfying(
            KeelsonException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.STALE_EPOCH));
  }

  private void losePublishedDirectory() {
    for (String name : List.of("0", ".0.job-job")) {
      createContext()
          .objectStore()
          .deleteDirectory(ObjectUris.toUri(directory.resolve(name)), Set.of());
    }
  }

  private void replacePublisher() {
    token = new FencingToken("cluster", 1, 1);
    progress = new RequestProgress();
  }

  @Test
  void skipsPublishedSinks() {
    assertThat(executeRequest(PublishRequest.newBuilder().addPublishedSinkIndexes(0)))
        .doesNotContainKey(0);
    assertThat(directory.resolve("0")).doesNotExist();
    assertThat(directory.resolve("2")).exists();
  }

  @Test
  void sweepKeepsTheDeadLettersThatASuccessorMayBeStaging() throws IOException {
    Path stagedRows = Files.createDirectory(directory.resolve(".0.job-job"));
    Path stagedDeadLetters = Files.createDirectory(directory.resolve(".2.job-job"));

    executeRequest(
        PublishRequest.newBuilder().setHasDeadLetterSink(true).setHasUnpublishedCommits(true),
        PublishRequest.Operation.DELETE_STAGED_DATA);

    assertThat(stagedRows).doesNotExist();
    assertThat(stagedDeadLetters).exists();
  }

  @Test
  void failedWriteDoesNotSettleAnEarlierOne() {
    WriteTracker tracker = progress.createTracker(List.of(0));

    tracker.beginWrite();
    tracker.reportFailedWrite();
    assertThat(progress.getResponse().getOutcomesMap())
        .containsEntry(0, WriteOutcome.WRITE_NOT_SENT);

    tracker.beginWrite();
    tracker.beginWrite();
    tracker.reportFailedWrite();
    assertThat(progress.getResponse().getOutcomesMap())
        .containsEntry(0, WriteOutcome.WRITE_UNKNOWN);
  }

  @Test
  void storesTheRowsThatAResumedJobHasSkipped() {
    new RejectedRowStore(createContext(), new FencingToken("cluster", 1))
        .createHandler(PublishRequest.newBuilder().setJobId("job").build(), 0)
        .recordRejectedRows(List.of(new RejectedRow("{}", "too long")));

    executeRequest(PublishRequest.newBuilder().setIsResumedCommit(true));

    assertThat(progress.getResponse().getRejectedRowCount()).isEqualTo(1);
    assertThat(directory.resolve("storage/skipped-rows/job/checkpoint-0-sink-0.json"))
        .content()
        .contains("too long");
  }

  @Test
  void withdrawnRequestBeginsNoWrite() {
    WriteTracker tracker = progress.createTracker(List.of(0));

    progress.cancelRequest();

    assertThatThrownBy(tracker::beginWrite).hasMessageContaining("closed");
    assertThat(progress.getResponse().getOutcomesMap()).isEmpty();
  }

  private Map<Integer, WriteOutcome> executeRequest(PublishRequest.Builder request) {
    return executeRequest(request, PublishRequest.Operation.PUBLISH);
  }

  private Map<Integer, WriteOutcome> executeRequest(
      PublishRequest.Builder request, PublishRequest.Operation operation) {
    request.setOperation(operation).setJobId("job").setOwnerId("job").setHasWriteIntents(true);
    for (int sinkIndex = 0; sinkIndex < 3; sinkIndex++) {
      request.addWritesBuilder().setSinkIndex(sinkIndex).setSequenceNumber(1).setHasCommit(true);
      request
          .addSinksBuilder()
          .getTableBuilder()
          .addAllColumns(TypeCodec.encodeFields(List.of(new Field("id", DataType.BIGINT))))
          .putAllOptions(
              request.getIsStream()
                  ? Map.of("connector", "delta", "path", directory + "/" + sinkIndex)
                  : Map.of(
                      "connector",
                      "filesystem",
                      "format",
                      "csv",
                      "path",
                      directory + "/" + sinkIndex));
    }

    try (Publisher publisher = new Publisher(createContext(), token)) {
      publisher.executeRequest(request.build(), progress);
    }
    return progress.getResponse().getOutcomesMap();
  }

  private ConnectorContext createContext() {
    return new ConnectorContext(store, ObjectUris.toUri(directory.resolve("storage")), Map.of());
  }
}
