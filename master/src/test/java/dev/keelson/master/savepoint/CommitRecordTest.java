package dev.keelson.master.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.master.stream.StreamAction;
import dev.keelson.protocol.control.CommitRecord;
import dev.keelson.protocol.control.Replay;
import dev.keelson.protocol.control.SavepointManifest;
import dev.keelson.protocol.control.SinkMarker;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.spi.PendingWrites;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the stored records, and the replays that follow from them, with a model of a job. */
final class CommitRecordTest {
  private static final int SINK_COUNT = 3;

  @TempDir Path temporaryDirectory;

  private final ObjectStores store = new ObjectStores();

  @AfterEach
  void closeStore() {
    store.close();
  }

  private SavepointDirectory getDirectory() {
    return new SavepointDirectory(store, ObjectUris.toUri(temporaryDirectory));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void givesEachSinkEveryLaterCommitOnceWhereverPublicationHasStopped(long seed) {
    Random random = new Random(seed);
    List<StreamCheckpoint> checkpoints =
        new ArrayList<>(List.of(StreamCheckpoint.getDefaultInstance()));
    int epoch = 1;
    CommitRecorder recorder = new CommitRecorder(this::getDirectory, epoch, Runnable::run);
    for (int id = 1; id <= 150; id++) {
      checkpoints.add(createSuccessor(checkpoints.getLast(), random));
      if (id > 2 && random.nextInt(30) == 0) {
        recorder = new CommitRecorder(this::getDirectory, ++epoch, Runnable::run);
        recorder.addCheckpoint(checkpoints.get(id - 1));
      }
      recorder.addCheckpoint(checkpoints.getLast());
      if (id < 4) {
        continue;
      }
      // The publication of one of the last two checkpoints has reached some of the sinks.
      int publishedId = id - 1 - random.nextInt(2);
      List<Integer> heldIds =
          random.ints(SINK_COUNT, publishedId, publishedId + 2).boxed().toList();
      StreamCheckpoint published = checkpoints.get(random.nextInt(1, publishedId + 1));
      StreamCheckpoint saved =
          published.toBuilder().clearSinks().addAllSinks(Replays.listIdleSinks(published)).build();
      List<SinkMarker> markers =
          IntStream.range(0, SINK_COUNT)
              .mapToObj(sink -> createMarker(checkpoints.get(heldIds.get(sink)), sink))
              .toList();

      MarkerMatcher.Match match =
          MarkerMatcher.matchMarkers(saved, getDirectory().readCommitRecords(), markers)
              .orElseThrow();

      verifySteps(checkpoints, saved, match);
      StreamCheckpoint target =
          match.records().isEmpty() ? saved : match.records().getLast().getCheckpoint();
      for (int sink = 0; sink < SINK_COUNT; sink++) {
        long lastSuppressedId =
            match.heldCheckpointIds().getOrDefault(sink, target.getCheckpointId());
        assertThat(createMarker(checkpoints.get((int) lastSuppressedId), sink))
            .isEqualTo(markers.get(sink));
        assertThat(lastSuppressedId)
            .isIn(
                Stream.concat(
                        Stream.of(saved), match.records().stream().map(CommitRecord::getCheckpoint))
                    .map(StreamCheckpoint::getCheckpointId)
                    .toList());
      }
    }
  }

  /** A step with dead letters has the input of exactly one checkpoint. */
  private static void verifySteps(
      List<StreamCheckpoint> checkpoints, StreamCheckpoint saved, MarkerMatcher.Match match) {
    StreamCheckpoint start = saved;
    for (CommitRecord record : match.records()) {
      StreamCheckpoint end = record.getCheckpoint();
      StreamCheckpoint predecessor = checkpoints.get((int) end.getCheckpointId() - 1);
      if (end.getDeadLetterCount() > start.getDeadLetterCount()) {
        assertThat(start.getRecordCount()).isEqualTo(predecessor.getRecordCount());
      }
      assertThat(end.getRecordCount() - start.getRecordCount()).isLessThan(2_000_000);
      start = end;
    }
  }

  @Test
  void refusesCommitOfAnotherJobAndCommitWithoutRecord() {
    Random random = new Random(5);
    StreamCheckpoint first = createSuccessor(StreamCheckpoint.getDefaultInstance(), random);
    StreamCheckpoint saved =
        first.toBuilder().clearSinks().addAllSinks(Replays.listIdleSinks(first)).build();
    StreamCheckpoint next =
        Stream.generate(() -> createSuccessor(saved, random))
            .filter(checkpoint -> checkpoint.getSinks(0).getHasCommit())
            .findFirst()
            .orElseThrow();
    List<SinkMarker> markers =
        new ArrayList<>(
            IntStream.range(0, SINK_COUNT).mapToObj(sink -> createMarker(next, sink)).toList());
    assertThat(MarkerMatcher.matchMarkers(saved, getDirectory().readCommitRecords(), markers))
        .isEmpty();

    new CommitRecorder(this::getDirectory, 1, Runnable::run).addCheckpoint(next);
    assertThat(MarkerMatcher.matchMarkers(saved, getDirectory().readCommitRecords(), markers))
        .isPresent();
    assertThat(
            MarkerMatcher.matchMarkers(
                saved.toBuilder().setPlanDigest(1).build(),
                getDirectory().readCommitRecords(),
                markers))
        .isEmpty();

    markers.set(0, markers.getFirst().toBuilder().setDigest(1).build());
    assertThat(MarkerMatcher.matchMarkers(saved, getDirectory().readCommitRecords(), markers))
        .isEmpty();
  }

  @Test
  void acceptsRepeatedTakeoverOnlyIfNoSinkHasLaterCommit() {
    assertThat(getDirectory().recordTakeoverCommits(List.of(2L, 7L))).isTrue();

    assertThat(getDirectory().recordTakeoverCommits(List.of(4L, 7L))).isFalse();
    assertThat(getDirectory().recordTakeoverCommits(List.of(2L, 8L))).isFalse();
    assertThat(getDirectory().recordTakeoverCommits(List.of(2L, 7L))).isTrue();
  }

  @Test
  void keepsTwoPeriodicSavepointsAndTheRecordsOfRequestedOnes() {
    SavepointDirectory directory = getDirectory();
    Map.of("periodic-a", 10, "periodic-b", 30, "periodic-c", 40, "requested-d", 20)
        .forEach(
            (name, id) ->
                ChecksummedMessages.writeMessage(
                    store,
                    directory.resolveName(name + "/manifest"),
                    SavepointManifest.newBuilder()
                        .setCheckpoint(StreamCheckpoint.newBuilder().setCheckpointId(id))
                        .build()));
    store.writeObject(directory.resolveName("periodic-incomplete/a.state"), new byte[1]);
    LongStream.of(1, 15, 25)
        .forEach(id -> store.writeObject(directory.getSegmentUri(1, id), new byte[1]));

    directory.deleteObsoleteObjects(directory.indexObjects());
    assertThat(directory.indexObjects())
        .containsOnlyKeys("periodic-b", "periodic-c", "requested-d", "commits");
    assertThat(directory.indexObjects().get("commits"))
        .containsExactly(directory.getSegmentUri(1, 15), directory.getSegmentUri(1, 25));

    directory.deletePeriodicSavepoints();
    assertThat(directory.indexObjects()).containsOnlyKeys("requested-d", "commits");
  }

  @Test
  void decidesNoReplayedCheckpointThatDiffersFromItsRecord() {
    StreamCheckpoint original =
        createSuccessor(StreamCheckpoint.getDefaultInstance(), new Random(6));
    Replays replays = new Replays(store);
    StreamCheckpoint replayed =
        original.toBuilder()
            .setCheckpointId(9)
            .setReplay(
                replays.startReplay(
                    Replay.newBuilder(),
                    StreamCheckpoint.getDefaultInstance(),
                    List.of(CommitRecord.newBuilder().setCheckpoint(original).build()),
                    getDirectory().uri()))
            .build();

    assertThat(
            replays.completeDecision(createDecision(replayed.toBuilder())).checkpoint().hasReplay())
        .isFalse();
    for (StreamCheckpoint.Builder different :
        List.of(
            replayed.toBuilder().setInputChecksum(1),
            replayed.toBuilder().setRecordCount(-1),
            replayed.toBuilder().setDeadLetterCount(-1),
            replayed.toBuilder().setPlanDigest(1),
            replayed.toBuilder().addTableChecksums(1))) {
      assertThatThrownBy(() -> replays.completeDecision(createDecision(different)))
          .hasMessageContaining("differs from checkpoint 1");
    }
  }

  private static StreamAction.DecideCheckpoint createDecision(StreamCheckpoint.Builder checkpoint) {
    return new StreamAction.DecideCheckpoint("job", checkpoint.build(), List.of(), List.of());
  }

  private static StreamCheckpoint createSuccessor(StreamCheckpoint previous, Random random) {
    boolean isIdle = random.nextInt(4) == 0;
    StreamCheckpoint.Builder next =
        StreamCheckpoint.newBuilder()
            .setCheckpointId(previous.getCheckpointId() + 1)
            .setReplayStartCheckpointId(0)
            .setRecordCount(previous.getRecordCount() + (isIdle ? 0 : random.nextInt(1, 300_000)))
            .setDeadLetterCount(
                previous.getDeadLetterCount() + (!isIdle && random.nextInt(10) == 0 ? 1 : 0));
    next.addSourcesBuilder().putPositions("padding", ByteString.copyFrom(new byte[3000]));
    for (int sink = 0; sink < SINK_COUNT; sink++) {
      long commitCount =
          previous.getSinksCount() == 0 ? 0 : previous.getSinks(sink).getSequenceNumber();
      boolean hasCommit = commitCount == 0 || random.nextInt(isIdle ? 10 : 1 + 3 * sink) == 0;
      SinkWrites.Builder writes =
          next.addSinksBuilder()
              .setSinkIndex(sink)
              .setHasCommit(hasCommit)
              .setSequenceNumber(commitCount + (hasCommit ? 1 : 0));
      if (hasCommit) {
        writes.addPendingWrites(createWrite(writes.getSequenceNumber()));
      }
    }
    return next.build();
  }

  private static ByteString createWrite(long sequenceNumber) {
    return ByteString.copyFromUtf8("rows of commit " + sequenceNumber);
  }

  private static SinkMarker createMarker(StreamCheckpoint checkpoint, int sinkIndex) {
    long sequenceNumber = checkpoint.getSinks(sinkIndex).getSequenceNumber();
    return SinkMarker.newBuilder()
        .setSequenceNumber(sequenceNumber)
        .setDigest(PendingWrites.computeDigest(List.of(createWrite(sequenceNumber))))
        .build();
  }
}
