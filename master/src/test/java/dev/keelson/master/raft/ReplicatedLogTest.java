package dev.keelson.master.raft;

import static com.google.common.io.Files.fileTraverser;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.keelson.protocol.raft.RaftCall;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import dev.keelson.testservices.LoopbackPorts;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicatedLogTest {
  // Longer than two election timeouts.
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(3);

  private static final int SNAPSHOT_INTERVAL_ENTRIES = 200;

  enum DiskFault {
    EMPTIED,
    ROLLED_BACK,
    TORN
  }

  @TempDir Path root;
  private final List<RaftMember> group =
      List.of(createMember("a"), createMember("b"), createMember("c"));
  private final Map<RaftMember, TestMember> running = new LinkedHashMap<>();
  private final Map<RaftMember, Path> directories = new LinkedHashMap<>();
  private final List<String> acknowledgedRecords = new ArrayList<>();

  @BeforeEach
  void startGroup() throws IOException, InterruptedException {
    for (RaftMember member : group) {
      startMember(member);
    }
    // A member whose gate is still closed counts as down, so a test's first fault would be the
    // second.
    waitUntil(
        () -> running.values().stream().allMatch(member -> member.log.getWaitCause().isEmpty()));
  }

  @AfterEach
  void stopGroup() throws IOException {
    for (RaftMember member : List.copyOf(running.keySet())) {
      stopMember(member);
    }
  }

  @Test
  void appliesConcurrentAppendsInCallOrderAndContinuesInAHigherEpoch() throws Exception {
    TestMember firstLeader = waitForLeader();
    LeaderLog firstLog = firstLeader.leaderLog.orElseThrow();
    CompletableFuture<Void> lastAppend = null;
    for (int index = 0; index < 500; index++) {
      acknowledgedRecords.add("record-" + index);
      lastAppend = firstLog.append(ByteString.copyFromUtf8(acknowledgedRecords.getLast()));
    }
    lastAppend.get();

    stopMember(firstLeader.identity);
    TestMember secondLeader = waitForLeader();

    assertThat(secondLeader.records).isEqualTo(acknowledgedRecords);
    assertThat(secondLeader.leaderLog.orElseThrow().getEpoch()).isGreaterThan(firstLog.getEpoch());
    assertThatThrownBy(() -> firstLog.append(ByteString.copyFromUtf8("stale")).get())
        .hasCauseInstanceOf(LeadershipLostException.class);
  }

  @Test
  void leaderWithoutQuorumFailsItsAppendsAndEndsItsEpoch() throws Exception {
    TestMember leader = waitForLeader();
    LeaderLog log = leader.leaderLog.orElseThrow();
    for (RaftMember follower : listFollowers()) {
      stopMember(follower);
    }

    assertThatThrownBy(() -> log.append(ByteString.copyFromUtf8("lost")).get())
        .hasCauseInstanceOf(LeadershipLostException.class);
    waitUntil(() -> leader.leaderLog.isEmpty());
    assertThat(leader.records).isEmpty();
  }

  @Test
  void resignationStartsAHigherEpoch() throws Exception {
    LeaderLog log = waitForLeader().leaderLog.orElseThrow();

    log.close();

    waitUntil(
        () ->
            running.values().stream()
                .anyMatch(
                    member ->
                        member
                            .leaderLog
                            .filter(next -> next.getEpoch() > log.getEpoch())
                            .isPresent()));
    appendRecords(1);
    assertConverged();
  }

  @Test
  void continuesAboveAllEarlierEpochsAfterARecoveryFromALaggingSurvivor() throws Exception {
    appendRecords(1);
    assertConverged();
    RaftMember survivor = listFollowers().getFirst();
    // The other members may hold further elections after the survivor has stopped.
    long missedEpoch = waitForLeader().leaderLog.orElseThrow().getEpoch() + 10_000;
    for (RaftMember member : group) {
      stopMember(member);
    }

    restartGroupFromCopies(survivor);

    assertThat(waitForLeader().leaderLog.orElseThrow().getEpoch()).isGreaterThan(missedEpoch);
    appendRecords(1);
    assertConverged();
  }

  /** Known issue L64. */
  @Test
  void recoveryFromALaggingSurvivorLosesAcknowledgedRecords() throws Exception {
    appendRecords(1);
    assertConverged();
    RaftMember survivor = listFollowers().getFirst();
    stopMember(survivor);
    appendRecords(1);
    for (RaftMember member : group) {
      if (!member.equals(survivor)) {
        stopMember(member);
      }
    }

    restartGroupFromCopies(survivor);

    appendRecords(1);
    acknowledgedRecords.remove(1);
    assertConverged();
  }

  private void restartGroupFromCopies(RaftMember survivor) throws Exception {
    for (RaftMember member : group) {
      if (!member.equals(survivor)) {
        directories.put(
            member,
            Files.move(
                copyDirectory(directories.get(survivor)), root.resolve("copy-" + member.nodeId())));
      }
    }
    startGroup();
  }

  /** Without the gate, a rolled-back or torn member elects the lagging one, which lacks records. */
  @ParameterizedTest
  @EnumSource
  void damagedVoterAndLaggingMemberElectNobodyUntilTheLeaderReturns(DiskFault fault)
      throws Exception {
    appendRecords(5);
    assertConverged();
    RaftMember leader = waitForLeader().identity;
    RaftMember damaged = listFollowers().getFirst();
    RaftMember lagging = listFollowers().getLast();
    Path backup = copyDirectory(directories.get(damaged));
    stopMember(lagging);
    appendRecords(20);
    stopMember(damaged);
    stopMember(leader);
    damageDisk(damaged, fault, backup);

    startMember(lagging, group, true);
    TestMember restarted = startMember(damaged);
    Thread.sleep(OBSERVATION_PERIOD);

    assertThat(running.values()).allMatch(member -> member.leaderLog.isEmpty());
    assertThat(restarted.log.getWaitCause().orElseThrow())
        .contains("until masters [" + leader.nodeId() + "] report");
    startMember(leader);
    assertConverged();
  }

  @ParameterizedTest
  @EnumSource
  void damagedFollowerCatchesUpUnderTheSameLeaderWithoutNewRecords(DiskFault fault)
      throws Exception {
    appendRecords(5);
    assertConverged();
    RaftMember damaged = listFollowers().getFirst();
    Path backup = copyDirectory(directories.get(damaged));
    appendRecords(20);
    assertConverged();
    stopMember(damaged);
    damageDisk(damaged, fault, backup);

    startMember(damaged);

    assertConverged();
  }

  @Test
  void emptyFollowerAndRestartedGroupRecoverFromSnapshots() throws Exception {
    RaftMember follower = listFollowers().getFirst();
    stopMember(follower);
    // Ratis purges whole segments, so the records must fill several.
    for (int index = 0; index < SNAPSHOT_INTERVAL_ENTRIES; index++) {
      appendRecord(index + "x".repeat(100_000));
    }
    waitUntil(() -> listFiles(directories.get(findLeader().identity), "log_0-").isEmpty());
    directories.remove(follower);

    Path recordingFile = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      startMember(follower);
      assertConverged();
      recording.dump(recordingFile);
    }
    // Ratis deletes the previous snapshot and the log as soon as it has moved the file out of tmp.
    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> String.valueOf(event.getString("path")))
        .filteredOn(path -> path.startsWith(directories.get(follower).toString()))
        .anyMatch(path -> path.matches(".*/tmp/snapshot-[^/]+/snapshot\\.[0-9_]+"));
    assertThat(listFiles(directories.get(follower), "snapshot.")).isNotEmpty();
    stopGroup();
    startGroup();
    appendRecords(1);
    assertConverged();
  }

  @Test
  void followerWithoutItsSnapshotDirectoryCutsALogOfFewLargeRecords() throws Exception {
    appendRecords(1);
    assertConverged();
    RaftMember follower = listFollowers().getFirst();
    stopMember(follower);
    Files.delete(listFiles(directories.get(follower), "sm").getFirst());
    startMember(follower);

    String padding = "x".repeat(LeaderLog.MAX_RECORD_BYTES / 2);
    for (int index = 0;
        index <= ReplicatedLog.MAX_BYTES_BETWEEN_SNAPSHOTS / padding.length();
        index++) {
      appendRecord(index + padding);
    }

    waitUntil(() -> listFiles(directories.get(follower), "log_0-").isEmpty());
    assertThat(listFiles(directories.get(follower), "snapshot.")).isNotEmpty();

    // The state after a crash between the two renames of a snapshot's installation.
    stopMember(follower);
    Path snapshotDirectory = listFiles(directories.get(follower), "sm").getFirst();
    Files.move(snapshotDirectory, snapshotDirectory.resolveSibling("sm.tmp20270101"));
    startMember(follower);
    assertConverged();

    stopMember(follower);
    MoreFiles.deleteRecursively(snapshotDirectory);
    assertThatThrownBy(() -> startMember(follower))
        .hasMessageContaining("has no snapshot of the earlier entries");
  }

  @Test
  void deletesTheFilesOfInterruptedSnapshots() throws Exception {
    RaftMember follower = listFollowers().getFirst();
    stopMember(follower);
    Path snapshotDirectory = listFiles(directories.get(follower), "sm").getFirst();
    List<Path> leftovers =
        List.of(
            Files.createDirectories(snapshotDirectory.resolveSibling("tmp/snapshot-1")),
            Files.createDirectory(snapshotDirectory.resolveSibling("sm.tmp20270101")),
            Files.createFile(snapshotDirectory.resolve("snapshot.1_9.tmp")));

    startMember(follower);

    assertThat(leftovers).noneMatch(Files::exists);
  }

  @Test
  void followerWhoseLogEndsBeforeItsSnapshotCatchesUp() throws Exception {
    appendRecords(5);
    assertConverged();
    RaftMember follower = listFollowers().getFirst();
    stopMember(follower);
    appendRecords(SNAPSHOT_INTERVAL_ENTRIES + 10);
    // The state after a crash between a snapshot's installation and the deletion of the log.
    Path snapshotDirectory = listFiles(directories.get(follower), "sm").getFirst();
    for (Path file : waitForSnapshotFiles(waitForLeader().identity)) {
      Files.copy(file, snapshotDirectory.resolve(file.getFileName()));
    }

    startMember(follower);
    appendRecords(1);
    assertConverged();

    stopMember(follower);
    startMember(follower);
    assertConverged();
  }

  @Test
  void leaderDelaysSnapshotRetriesForDeadFollower() throws Exception {
    appendRecords(SNAPSHOT_INTERVAL_ENTRIES + 10);
    TestMember leader = waitForLeader();
    var _ = waitForSnapshotFiles(leader.identity);
    // A leader sends its snapshot to each joining member.
    RaftMember follower = createMember("d");
    List<RaftMember> newGroup = Stream.concat(group.stream(), Stream.of(follower)).toList();
    FutureTask<Void> addition =
        new FutureTask<>(
            () -> {
              leader.log.setMembers(newGroup);
              return null;
            });
    Thread.startVirtualThread(addition);

    int connectionCount = 0;
    try (ServerSocket port = new ServerSocket()) {
      port.bind(follower.address().toSocketAddress());
      long deadlineNanos = System.nanoTime() + OBSERVATION_PERIOD.toNanos();
      for (; System.nanoTime() < deadlineNanos; connectionCount++) {
        port.accept().close();
      }
    }
    // Each retry follows a delay of at least 50 ms.
    assertThat(connectionCount).isLessThan(100);

    startMember(follower, newGroup, false);
    addition.get();
    assertConverged();
  }

  @Test
  void memberJoinsWithALogThatEndsAfterTheLeadersSnapshot() throws Exception {
    // This member takes no snapshot, so it keeps its whole log.
    RaftMember removed = listFollowers().getFirst();
    stopMember(removed);
    running.put(
        removed,
        new TestMember(removed, group, directories.get(removed), false, Integer.MAX_VALUE));
    waitUntilReady(running.get(removed));
    appendRecords(SNAPSHOT_INTERVAL_ENTRIES + 10);
    TestMember leader = waitForLeader();
    var _ = waitForSnapshotFiles(leader.identity);
    appendRecords(5);
    assertConverged();
    stopMember(removed);
    assertThat(listFiles(directories.get(removed), "snapshot.")).isEmpty();
    assertJoinsWithDirectoryOf(removed, leader);
  }

  /** A second term closes the first segment, which the snapshot then replaces. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberWithDeletedSnapshotsJoinsUnlessItsLogWasPurged(boolean hasSecondTerm)
      throws Exception {
    if (hasSecondTerm) {
      appendRecords(1);
      assertConverged();
      RaftMember firstLeader = waitForLeader().identity;
      stopMember(firstLeader);
      waitUntilReady(startMember(firstLeader));
    }
    appendRecords(SNAPSHOT_INTERVAL_ENTRIES + 10);
    TestMember leader = waitForLeader();
    RaftMember removed = listFollowers().getFirst();
    Path directory = directories.get(removed);
    var _ = waitForSnapshotFiles(leader.identity);
    appendRecords(5);
    assertConverged();
    if (hasSecondTerm) {
      waitUntil(() -> listFiles(directory, "log_0-").isEmpty());
    }
    stopMember(removed);
    for (Path file : listFiles(directory, "snapshot.")) {
      Files.delete(file);
    }

    if (listFiles(directory, "log_0-").isEmpty()
        && listFiles(directory, "log_inprogress_0").isEmpty()) {
      assertThatThrownBy(() -> startMember(removed))
          .hasMessageContaining("has no snapshot of the earlier entries");
    } else {
      assertJoinsWithDirectoryOf(removed, leader);
    }
  }

  private void assertJoinsWithDirectoryOf(RaftMember removed, TestMember leader) throws Exception {
    List<RaftMember> newGroup = new ArrayList<>(running.keySet());
    leader.log.setMembers(newGroup);
    newGroup.add(createMember("d"));
    directories.put(newGroup.getLast(), directories.get(removed));

    startMember(newGroup.getLast(), newGroup, false);
    leader.log.setMembers(newGroup);
    appendRecords(1);

    assertConverged();
  }

  @Test
  void followerWithoutAnyEntryVotesAfterTheLeadersDeath() throws Exception {
    appendRecords(5);
    assertConverged();
    TestMember leader = waitForLeader();
    long term = leader.leaderLog.orElseThrow().getEpoch();
    RaftMember emptied = listFollowers().getFirst();
    stopMember(emptied);
    directories.remove(emptied);
    TestMember restarted = startMember(emptied);
    restarted.stalledTerm = term;
    waitUntil(() -> restarted.log.getWaitCause().isEmpty());

    stopMember(leader.identity);

    appendRecords(1);
    assertConverged();
  }

  @Test
  void emptiedMajorityDoesNotElectTheSurvivor() throws Exception {
    appendRecords(5);
    assertConverged();
    List<RaftMember> emptied = List.of(listFollowers().getFirst(), waitForLeader().identity);
    for (RaftMember member : emptied) {
      stopMember(member);
      directories.remove(member);
    }

    for (RaftMember member : emptied) {
      startMember(member);
    }
    Thread.sleep(OBSERVATION_PERIOD);

    assertThat(running.values()).allMatch(member -> member.leaderLog.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joiningMemberSurvivesTheLeadersSilence(boolean isStalled) throws Exception {
    appendRecords(5);
    TestMember leader = waitForLeader();
    long term = leader.leaderLog.orElseThrow().getEpoch();
    RaftMember joining = createMember("d");
    List<RaftMember> newGroup = Stream.concat(group.stream(), Stream.of(joining)).toList();
    TestMember added = startMember(joining, newGroup, false);
    waitUntil(() -> !added.log.getWaitCause().orElseThrow().contains("report"));
    RaftServer server = added.log.getServer();
    RaftServer.Division division = server.getDivision(server.getGroupIds().iterator().next());
    if (isStalled) {
      // The short timeout after the start has ended, and a timer is sleeping.
      waitUntil(
          () ->
              division.getInfo().isFollower()
                  && division.getInfo().getRoleInfoProto().getRoleElapsedTimeMs() > 200);
    }
    // The leader's first append has the configuration from before the change.
    AppendEntriesRequestProto.Builder append =
        AppendEntriesRequestProto.newBuilder().setLeaderTerm(term).setLeaderCommit(-1);
    append
        .getServerRequestBuilder()
        .setRequestorId(leader.identity.toPeer().getId().toByteString())
        .getRaftGroupIdBuilder()
        .setId(
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("cluster".getBytes(UTF_8))).toByteString());
    append
        .addEntriesBuilder()
        .setTerm(term)
        .getConfigurationEntryBuilder()
        .addAllPeers(group.stream().map(member -> member.toPeer().getRaftPeerProto()).toList());
    try (Transport transport =
            new Transport(new ClusterCredentials("cluster", "token"), "test", "test", 1);
        RaftPeers peers = new RaftPeers(transport, "test", newGroup)) {
      peers
          .getClient(joining)
          .call(RaftCall.Method.APPEND_ENTRIES, append.build().toByteArray())
          .get();
    }
    assertThat(added.log.getMembers()).isEqualTo(group);
    if (isStalled) {
      // The timer that was sleeping at the append expires while it waits for this lock.
      synchronized (division) {
        Thread.sleep(RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS);
      }
    }

    Thread.sleep(OBSERVATION_PERIOD);

    assertThat(added.failure).isEmpty();
    waitForLeader().log.setMembers(newGroup);
    assertConverged();
  }

  @Test
  void additionOfADeadMemberFailsAndAnotherCanJoin() throws Exception {
    appendRecords(1);
    List<RaftMember> deadGroup =
        Stream.concat(group.stream(), Stream.of(createMember("d"))).toList();
    List<RaftMember> newGroup =
        Stream.concat(group.stream(), Stream.of(createMember("e"))).toList();

    assertThatThrownBy(() -> waitForLeader().log.setMembers(deadGroup))
        .isInstanceOf(IOException.class);

    startMember(newGroup.getLast(), newGroup, false);
    waitForLeader().log.setMembers(newGroup);
    assertConverged();
  }

  @Test
  void replacedMemberJoinsAndVotes() throws Exception {
    appendRecords(5);
    TestMember leader = waitForLeader();
    RaftMember removed = listFollowers().getFirst();
    stopMember(removed);
    List<RaftMember> newGroup = new ArrayList<>(running.keySet());
    leader.log.setMembers(newGroup);
    newGroup.add(createMember("d"));

    startMember(newGroup.getLast(), newGroup, false);
    leader.log.setMembers(newGroup);
    stopMember(leader.identity);
    appendRecords(5);

    assertConverged();
    assertThat(waitForLeader().log.getMembers()).containsExactlyInAnyOrderElementsOf(newGroup);
  }

  @Test
  void memberJoinsIfItFirstAnswersAfterTheElectionTimeout() throws Exception {
    appendRecords(5);
    TestMember leader = waitForLeader();
    List<RaftMember> newGroup = new ArrayList<>(running.keySet());
    newGroup.add(createMember("d"));
    FutureTask<Void> change =
        new FutureTask<>(
            () -> {
              leader.log.setMembers(newGroup);
              return null;
            });
    Thread.startVirtualThread(change);

    Thread.sleep(2 * RatisSettings.MAX_ELECTION_TIMEOUT_MILLIS);
    startMember(newGroup.getLast(), newGroup, false);

    change.get();
    assertConverged();
  }

  @Test
  void replacementJoinsThatStartedWhileTheDeadMemberWasInTheGroup() throws Exception {
    appendRecords(5);
    TestMember leader = waitForLeader();
    RaftMember removed = listFollowers().getFirst();
    stopMember(removed);
    List<RaftMember> remainingMembers = List.copyOf(running.keySet());
    List<RaftMember> newGroup = new ArrayList<>(remainingMembers);
    newGroup.add(createMember("d"));
    TestMember added = startMember(newGroup.getLast(), newGroup, false);
    waitUntil(() -> added.log.getWaitCause().orElseThrow().contains("[" + removed.nodeId() + "]"));

    leader.log.setMembers(remainingMembers);
    leader.log.setMembers(newGroup);

    waitUntilReady(added);
    assertConverged();
  }

  @Test
  void emptiedMemberIsReadyOnlyWithAllRecords() throws Exception {
    for (int index = 0; index < 100; index++) {
      appendRecord(index + "x".repeat(100_000));
    }
    for (RaftMember emptied : List.of(listFollowers().getFirst(), waitForLeader().identity)) {
      stopMember(emptied);
      directories.remove(emptied);
      TestMember restarted = startMember(emptied);

      waitUntilReady(restarted);

      assertThat(restarted.records.size()).isEqualTo(acknowledgedRecords.size());
    }
    appendRecords(1);
    assertConverged();
  }

  @Test
  void fiveMembersRestartInTurnWithEmptyDisksWhileOneIsDead() throws Exception {
    List<RaftMember> fiveMembers = new ArrayList<>(group);
    fiveMembers.addAll(List.of(createMember("d"), createMember("e")));
    stopGroup();
    directories.clear();
    for (RaftMember member : fiveMembers) {
      startMember(member, fiveMembers, false);
    }
    appendRecords(5);
    assertConverged();
    stopMember(waitForLeader().identity);

    for (RaftMember member : List.copyOf(running.keySet())) {
      stopMember(member);
      directories.remove(member);
      appendRecords(1);
      waitUntilReady(startMember(member, fiveMembers, false));
    }

    assertConverged();
  }

  @Test
  void snapshotChunkOfFormerLeaderLeavesTheMembershipUnchanged() throws Exception {
    appendRecords(1);
    assertConverged();
    TestMember formerLeader = waitForLeader();
    long formerTerm = formerLeader.leaderLog.orElseThrow().getEpoch();
    stopMember(formerLeader.identity);
    appendRecords(1);
    RaftMember follower = listFollowers().getFirst();
    InstallSnapshotRequestProto.Builder chunk =
        InstallSnapshotRequestProto.newBuilder().setLeaderTerm(formerTerm);
    chunk
        .getServerRequestBuilder()
        .setRequestorId(formerLeader.identity.toPeer().getId().toByteString())
        .getRaftGroupIdBuilder()
        .setId(
            RaftGroupId.valueOf(UUID.nameUUIDFromBytes("cluster".getBytes(UTF_8))).toByteString());
    chunk.getSnapshotChunkBuilder().getTermIndexBuilder().setTerm(formerTerm);
    chunk
        .getLastRaftConfigurationLogEntryProtoBuilder()
        .getConfigurationEntryBuilder()
        .addPeers(formerLeader.identity.toPeer().getRaftPeerProto());

    try (Transport transport =
            new Transport(new ClusterCredentials("cluster", "token"), "former", "former", 1);
        RaftPeers peers = new RaftPeers(transport, "test", group)) {
      peers
          .getClient(follower)
          .call(RaftCall.Method.INSTALL_SNAPSHOT, chunk.build().toByteArray())
          .get();
    }

    assertThat(running.get(follower).log.getMembers()).isEqualTo(group);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberRejoinsAfterAllThatItKnowsHaveBeenReplaced(boolean hasOldDisk) throws Exception {
    appendRecords(5);
    assertConverged();
    TestMember survivor = waitForLeader();
    Path backup = copyDirectory(directories.get(survivor.identity));
    List<RaftMember> newGroup = new ArrayList<>(group);
    for (RaftMember removed : listFollowers()) {
      stopMember(removed);
      newGroup.remove(removed);
      survivor.log.setMembers(newGroup);
      newGroup.add(createMember(removed.nodeId() + "2"));
      TestMember added = startMember(newGroup.getLast(), List.copyOf(newGroup), false);
      survivor.log.setMembers(newGroup);
      waitUntilReady(added);
    }
    stopMember(survivor.identity);
    damageDisk(survivor.identity, hasOldDisk ? DiskFault.ROLLED_BACK : DiskFault.EMPTIED, backup);

    waitUntilReady(startMember(survivor.identity, hasOldDisk ? newGroup : group, false));

    appendRecords(5);
    assertConverged();
  }

  @Test
  void leaderWhoseAppendHangsIsReplaced() throws Exception {
    appendRecords(1);
    TestMember leader = waitForLeader();
    leader.applyPermission = new CompletableFuture<>();
    try {
      var _ = leader.leaderLog.orElseThrow().append(ByteString.copyFromUtf8("blocked"));

      waitUntil(
          () ->
              running.values().stream()
                  .anyMatch(other -> !other.equals(leader) && other.leaderLog.isPresent()));

      assertThat(leader.leaderLog).isEmpty();
    } finally {
      leader.applyPermission.complete(null);
    }
  }

  @Test
  void changeWhoseEntriesStallFailsAndTheGroupContinues() throws Exception {
    appendRecords(1);
    assertConverged();
    TestMember leader = waitForLeader();
    long term = leader.leaderLog.orElseThrow().getEpoch();
    List<RaftMember> newGroup = List.of(leader.identity, listFollowers().getFirst());
    RaftMember omittedMember = listFollowers().getLast();
    running.values().forEach(member -> member.stalledTerm = term);

    assertThatThrownBy(() -> leader.log.setMembers(newGroup)).isInstanceOf(IOException.class);

    waitUntil(() -> leader.leaderLog.filter(log -> log.getEpoch() == term).isEmpty());
    appendRecords(1);
    // The former leader completes the change if it is elected again, and a removed member stops.
    waitUntil(() -> leader.records.equals(acknowledgedRecords));
    TestMember omitted = running.get(omittedMember);
    BooleanSupplier isRemoved = () -> !leader.log.getMembers().contains(omittedMember);
    waitUntil(() -> isRemoved.getAsBoolean() || omitted.records.equals(acknowledgedRecords));
    running.remove(omittedMember).close();
    if (omitted.failure.isPresent() || isRemoved.getAsBoolean()) {
      assertThat(leader.log.getMembers()).containsExactlyInAnyOrderElementsOf(newGroup);
    }
    assertConverged();
  }

  @Test
  void leaderResignsIfWorkersReachOnlyItsFollowers() throws Exception {
    TestMember leader = waitForLeader();
    List<TestMember> followers = listFollowers().stream().map(running::get).toList();

    waitUntil(
        () -> {
          followers.forEach(follower -> follower.log.recordWorkerHeartbeat());
          return followers.stream().anyMatch(follower -> follower.leaderLog.isPresent());
        });

    assertThat(leader.failure).isEmpty();
  }

  private static void waitUntilReady(TestMember member) throws InterruptedException {
    waitUntil(() -> member.log.findUnreadyCause().isEmpty());
  }

  /** Returns the first snapshot of {@code member} and its checksum, which is written last. */
  private List<Path> waitForSnapshotFiles(RaftMember member) throws InterruptedException {
    Path directory = directories.get(member);
    waitUntil(
        () ->
            listFiles(directory, "snapshot.").stream()
                .anyMatch(file -> file.toString().endsWith(".md5")));
    return listFiles(directory, "snapshot.");
  }

  private void damageDisk(RaftMember member, DiskFault fault, Path backup) throws IOException {
    switch (fault) {
      case EMPTIED -> directories.remove(member);
      case ROLLED_BACK -> directories.put(member, backup);
      case TORN -> {
        Path segment = listFiles(directories.get(member), "log_inprogress").getFirst();
        int offset = new String(Files.readAllBytes(segment), ISO_8859_1).indexOf("record-10");
        try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
          file.seek(offset);
          file.write(new byte[64]);
        }
      }
    }
  }

  private static RaftMember createMember(String nodeId) {
    return new RaftMember(nodeId, NodeAddress.createLoopback(LoopbackPorts.findFreePort()));
  }

  private TestMember startMember(RaftMember member) throws IOException {
    return startMember(member, group, false);
  }

  private TestMember startMember(RaftMember member, List<RaftMember> members, boolean skipsVoteGate)
      throws IOException {
    directories.putIfAbsent(member, Files.createTempDirectory(root, member.nodeId()));
    running.put(
        member,
        new TestMember(
            member, members, directories.get(member), skipsVoteGate, SNAPSHOT_INTERVAL_ENTRIES));
    return running.get(member);
  }

  private void stopMember(RaftMember member) throws IOException {
    TestMember stopped = running.remove(member);
    stopped.close();
    assertThat(stopped.failure).isEmpty();
  }

  private TestMember findLeader() {
    return running.values().stream()
        .filter(member -> member.leaderLog.isPresent())
        .findFirst()
        .orElse(null);
  }

  private TestMember waitForLeader() throws InterruptedException {
    waitUntil(() -> findLeader() != null);
    return findLeader();
  }

  private List<RaftMember> listFollowers() throws InterruptedException {
    RaftMember leader = waitForLeader().identity;
    return running.keySet().stream().filter(member -> !member.equals(leader)).toList();
  }

  private void appendRecords(int count) throws Exception {
    for (int index = 0; index < count; index++) {
      appendRecord("record-" + acknowledgedRecords.size());
    }
  }

  private void appendRecord(String record) throws Exception {
    waitForLeader().leaderLog.orElseThrow().append(ByteString.copyFromUtf8(record)).get();
    acknowledgedRecords.add(record);
  }

  private void assertConverged() throws InterruptedException {
    for (TestMember member : running.values()) {
      waitUntil(() -> member.records.size() >= acknowledgedRecords.size());
      assertThat(member.records).isEqualTo(acknowledgedRecords);
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  private Path copyDirectory(Path source) throws IOException {
    Path target = root.resolve("backup");
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
    return target;
  }

  /** Unlike {@link Files#walk}, tolerates that a running member renames and deletes files. */
  private static List<Path> listFiles(Path directory, String namePrefix) {
    return Streams.stream(fileTraverser().depthFirstPreOrder(directory.toFile()))
        .filter(file -> file.getName().startsWith(namePrefix))
        .map(File::toPath)
        .toList();
  }
}
