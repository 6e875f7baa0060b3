package dev.keelson.master.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.protocol.raft.PositionReport;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Raft with a few members and terms, in which member 0 restarts once with any earlier state of its
 * disk. Each leader appends one entry, so a log is the set of its entries' terms, as a bit mask. A
 * call and its reply are one step, and the gate's queries interleave with all other steps. A member
 * that is down is one that takes no further step.
 *
 * <p>A state is one row of fields per member. No field names a member other than 0, so states that
 * differ only in the order of the other rows are explored once.
 */
final class RaftModel {
  enum GateVariant {
    COMPLETE,
    IGNORES_REPORTED_TERMS_IN_VOTES,
    IGNORES_REPORTED_LOGS_IN_VOTES,
    ACCEPTS_ALL_APPENDS,
    ALWAYS_ALLOWS_ONE_MISSING_REPORT,
    COUNTS_UNCONFIRMED_VOTES
  }

  record Result(
      int stateCount,
      boolean hasCommitThatNeededRestartedMember,
      boolean hasCommitDespiteMissingReport,
      Optional<String> violation) {}

  private static final int RESTARTED = 0;
  private static final byte FOLLOWER = 0;
  private static final byte CANDIDATE = 1;
  private static final byte LEADER = 2;
  private static final byte NONE = -1;

  // On the member's disk.
  private static final int TERM = 0;
  private static final int HAS_VOTED = 1;
  private static final int LOG = 2;
  private static final int DISK_BYTES = 3;
  // Whether the leader of the member's term has counted its replica.
  private static final int IS_REPLICA_COUNTED = 3;
  private static final int ROLE = 4;
  // The votes or replicas that the member has counted: of members 1 and above, and of member 0.
  private static final int SUPPORTER_COUNT = 5;
  private static final int HAS_RESTARTED_SUPPORTER = 6;
  // Whether member 0 remembers a vote for this candidate.
  private static final int HAS_UNCONFIRMED_VOTE = 7;
  // What the member told the gate. Before the restart, member 0 keeps its disk's backup here.
  private static final int REPORTED_TERM = 8;
  private static final int REPORTED_LOG = 9;
  private static final int REPORTED_IS_LEADER = 10;
  private static final int BACKUP = REPORTED_TERM;
  private static final int HAS_RESTARTED = 11;
  // The history of the whole group, in the row of member 0.
  private static final int ELECTED_TERMS = 12;
  private static final int COMMITTED_LOG = 13;
  private static final int MEMBER_BYTES = 14;

  private final GateVariant variant;
  private final int memberCount;
  private final int maxTerm;
  private final Set<String> visitedStates = new HashSet<>();
  private final Deque<byte[][]> frontier = new ArrayDeque<>();
  private final Map<String, VoteGate> gatesByReports = new HashMap<>();
  private Optional<String> violation = Optional.empty();
  private boolean hasCommitThatNeededRestartedMember;
  private boolean hasCommitDespiteMissingReport;

  RaftModel(GateVariant variant, int memberCount, int maxTerm) {
    this.variant = variant;
    this.memberCount = memberCount;
    this.maxTerm = maxTerm;
  }

  Result exploreStates() {
    addSuccessor(new byte[memberCount][MEMBER_BYTES], _ -> {});
    while (!frontier.isEmpty() && violation.isEmpty()) {
      byte[][] state = frontier.removeLast();
      addDiskSteps(state);
      for (int member = 0; member < memberCount; member++) {
        addMemberSteps(state, member);
      }
    }
    return new Result(
        visitedStates.size(),
        hasCommitThatNeededRestartedMember,
        hasCommitDespiteMissingReport,
        violation);
  }

  private void addDiskSteps(byte[][] state) {
    if (!isGated(state, RESTARTED)) {
      addSuccessor(
          state, next -> System.arraycopy(next[RESTARTED], 0, next[RESTARTED], BACKUP, DISK_BYTES));
      addSuccessor(state, RaftModel::restartFromBackup);
      return;
    }
    for (int member = 0; member < memberCount; member++) {
      int reporter = member;
      if (state[reporter][REPORTED_TERM] == NONE && createGate(state).isClosed()) {
        addSuccessor(state, next -> recordReport(next[reporter]));
      }
    }
  }

  private static void restartFromBackup(byte[][] state) {
    byte[] restarted = state[RESTARTED];
    setRole(restarted, FOLLOWER);
    System.arraycopy(restarted, BACKUP, restarted, 0, DISK_BYTES);
    restarted[HAS_RESTARTED] = 1;
    for (byte[] member : state) {
      member[REPORTED_TERM] = NONE;
      // The gate refuses a repeated vote too, because the member reports its own term.
      member[HAS_UNCONFIRMED_VOTE] = 0;
    }
    recordReport(restarted);
  }

  private static void recordReport(byte[] member) {
    member[REPORTED_TERM] = member[TERM];
    member[REPORTED_LOG] = member[LOG];
    member[REPORTED_IS_LEADER] = (byte) (member[ROLE] == LEADER ? 1 : 0);
  }

  private void addMemberSteps(byte[][] state, int member) {
    int term = state[member][TERM];
    if (term < maxTerm && allowsVote(state, member, term + 1, state[member][LOG])) {
      addSuccessor(state, next -> startCampaign(next[member]));
    }
    for (int index = 0; index < memberCount; index++) {
      int other = index;
      if (other == member || state[other][TERM] > term) {
        continue;
      }
      if (state[member][ROLE] == CANDIDATE && allowsVote(state, other, term, state[member][LOG])) {
        addSuccessor(state, next -> requestVote(next, next[member], other));
      }
      if (state[member][ROLE] == LEADER && allowsAppend(state, other, term)) {
        addSuccessor(state, next -> appendEntry(next, next[member], other));
      }
    }
  }

  private static void startCampaign(byte[] member) {
    adoptTerm(member, member[TERM] + 1);
    member[HAS_VOTED] = 1;
    setRole(member, CANDIDATE);
  }

  /** The votes of members that never forget count at once, which only adds behaviors. */
  private void requestVote(byte[][] state, byte[] candidate, int voterIndex) {
    byte[] voter = state[voterIndex];
    int term = candidate[TERM];
    adoptTerm(voter, term);
    boolean isRepeated = voterIndex == RESTARTED && candidate[HAS_UNCONFIRMED_VOTE] == 1;
    if ((voter[HAS_VOTED] == 1 && !isRepeated)
        || !getLastEntry(candidate[LOG]).isAtLeast(getLastEntry(voter[LOG]))) {
      return;
    }
    voter[HAS_VOTED] = 1;
    if (voterIndex != RESTARTED) {
      candidate[SUPPORTER_COUNT]++;
    } else {
      boolean isCounted =
          memberCount < VoteGate.MIN_MEMBERS_FOR_MISSING_REPORT
              || variant == GateVariant.COUNTS_UNCONFIRMED_VOTES
              || candidate[SUPPORTER_COUNT] + 1 >= VoteConfirmation.MIN_INFORMED_MEMBER_COUNT;
      candidate[isCounted ? HAS_RESTARTED_SUPPORTER : HAS_UNCONFIRMED_VOTE] = 1;
    }
    if (hasMajority(candidate)) {
      if ((state[RESTARTED][ELECTED_TERMS] & 1 << term) != 0) {
        violation = Optional.of("two leaders in term " + term);
      }
      state[RESTARTED][ELECTED_TERMS] |= (byte) (1 << term);
      setRole(candidate, LEADER);
      candidate[LOG] |= (byte) (1 << term);
    }
  }

  /** Sends the follower the first entry that it lacks, which replaces a conflicting suffix. */
  private void appendEntry(byte[][] state, byte[] leader, int followerIndex) {
    byte[] follower = state[followerIndex];
    adoptTerm(follower, leader[TERM]);
    setRole(follower, FOLLOWER);
    if (follower[LOG] != leader[LOG]) {
      int commonPrefix = leader[LOG] & (Integer.lowestOneBit(leader[LOG] ^ follower[LOG]) - 1);
      follower[LOG] = (byte) (commonPrefix | Integer.lowestOneBit(leader[LOG] & ~commonPrefix));
    }
    if (follower[LOG] != leader[LOG] || hasMajority(leader)) {
      return;
    }
    if (followerIndex == RESTARTED) {
      leader[HAS_RESTARTED_SUPPORTER] = 1;
    } else if (follower[IS_REPLICA_COUNTED] == 0) {
      follower[IS_REPLICA_COUNTED] = 1;
      leader[SUPPORTER_COUNT]++;
    }
    if (hasMajority(leader)) {
      commitLog(state[RESTARTED], leader[LOG]);
      if (isGated(state, followerIndex)) {
        hasCommitThatNeededRestartedMember = true;
        hasCommitDespiteMissingReport |=
            Arrays.stream(state).anyMatch(member -> member[REPORTED_TERM] == NONE);
      }
    }
  }

  private boolean hasMajority(byte[] member) {
    return 2 * (1 + member[SUPPORTER_COUNT] + member[HAS_RESTARTED_SUPPORTER]) > memberCount;
  }

  private void commitLog(byte[] history, int log) {
    if (isPrefix(history[COMMITTED_LOG], log)) {
      history[COMMITTED_LOG] = (byte) log;
    } else if (!isPrefix(log, history[COMMITTED_LOG])) {
      violation =
          Optional.of(
              "the committed logs %d and %d diverge".formatted(log, history[COMMITTED_LOG]));
    }
  }

  private static boolean isPrefix(int prefix, int log) {
    return prefix == 0 || (log & (2 * Integer.highestOneBit(prefix) - 1)) == prefix;
  }

  private static void adoptTerm(byte[] member, int term) {
    if (term > member[TERM]) {
      member[TERM] = (byte) term;
      member[HAS_VOTED] = 0;
      member[IS_REPLICA_COUNTED] = 0;
      setRole(member, FOLLOWER);
    }
  }

  private static void setRole(byte[] member, byte role) {
    member[ROLE] = role;
    Arrays.fill(member, SUPPORTER_COUNT, HAS_UNCONFIRMED_VOTE + 1, (byte) 0);
  }

  private static LogPosition getLastEntry(int log) {
    return log == 0
        ? LogPosition.EMPTY
        : new LogPosition(
            Integer.numberOfTrailingZeros(Integer.highestOneBit(log)), Integer.bitCount(log) - 1);
  }

  private static boolean isGated(byte[][] state, int member) {
    return state[member][HAS_RESTARTED] == 1;
  }

  private boolean allowsVote(byte[][] state, int voter, int candidateTerm, int candidateLog) {
    if (!isGated(state, voter)) {
      return true;
    }
    VoteGate gate = createGate(state);
    return !gate.isClosed()
        && gate.allowsVote(
            variant == GateVariant.IGNORES_REPORTED_TERMS_IN_VOTES ? maxTerm + 1 : candidateTerm,
            variant == GateVariant.IGNORES_REPORTED_LOGS_IN_VOTES
                ? gate.minLastEntry()
                : getLastEntry(candidateLog));
  }

  private boolean allowsAppend(byte[][] state, int follower, int leaderTerm) {
    return !isGated(state, follower)
        || variant == GateVariant.ACCEPTS_ALL_APPENDS
        || createGate(state).allowsAppend(leaderTerm);
  }

  private VoteGate createGate(byte[][] state) {
    return gatesByReports.computeIfAbsent(
        encodeFields(state, REPORTED_TERM, HAS_RESTARTED),
        _ -> VoteGate.createFromReports(listReports(state)));
  }

  private Map<String, PositionReport> listReports(byte[][] state) {
    Map<String, String> members = new HashMap<>();
    IntStream.range(0, memberCount).forEach(member -> members.put(Integer.toString(member), ""));
    if (variant == GateVariant.ALWAYS_ALLOWS_ONE_MISSING_REPORT) {
      IntStream.range(0, memberCount)
          .filter(member -> state[member][REPORTED_TERM] == NONE)
          .findFirst()
          .ifPresent(member -> members.remove(Integer.toString(member)));
    }
    Map<String, PositionReport> reports = new HashMap<>();
    for (int member = 0; member < memberCount; member++) {
      LogPosition lastEntry = getLastEntry(state[member][REPORTED_LOG]);
      if (state[member][REPORTED_TERM] != NONE) {
        reports.put(
            Integer.toString(member),
            PositionReport.newBuilder()
                .setTerm(state[member][REPORTED_TERM])
                .setLastEntryTerm(lastEntry.term())
                .setLastEntryIndex(lastEntry.index())
                .setIsLeader(state[member][REPORTED_IS_LEADER] == 1)
                .setIsCaughtUp(member != RESTARTED)
                .putAllMemberAddresses(members)
                .build());
      }
    }
    return reports;
  }

  private void addSuccessor(byte[][] state, Consumer<byte[][]> step) {
    byte[][] next = new byte[memberCount][];
    Arrays.setAll(next, member -> state[member].clone());
    step.accept(next);
    Arrays.sort(next, RESTARTED + 1, memberCount, Arrays::compare);
    if (visitedStates.add(encodeFields(next, 0, MEMBER_BYTES))) {
      frontier.add(next);
    }
  }

  private static String encodeFields(byte[][] state, int startField, int endField) {
    ByteBuffer fields = ByteBuffer.allocate(state.length * (endField - startField));
    for (byte[] member : state) {
      fields.put(member, startField, endField - startField);
    }
    return new String(fields.array(), ISO_8859_1);
  }
}
