package dev.keelson.master.raft;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.keelson.protocol.raft.PositionReport;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Raft with three members and three terms, in which member 0 restarts once with any earlier state
 * of its disk. Each leader appends one entry, so a log is the set of its entries' terms, as a bit
 * mask. A call and its reply are one step; one vote elects a candidate and one replica commits an
 * entry. The gate's queries interleave with all other steps.
 */
final class RaftModel {
  enum GateVariant {
    COMPLETE,
    IGNORES_REPORTED_TERMS_IN_VOTES,
    IGNORES_REPORTED_LOGS_IN_VOTES,
    ACCEPTS_ALL_APPENDS,
    ASKS_ONLY_A_MAJORITY
  }

  record Result(
      int stateCount, boolean hasCommitThatNeededRestartedMember, Optional<String> violation) {}

  private static final int MEMBER_COUNT = 3;
  private static final int MAX_TERM = 3;
  private static final int RESTARTED = 0;
  private static final byte FOLLOWER = 0;
  private static final byte CANDIDATE = 1;
  private static final byte LEADER = 2;
  private static final byte NONE = -1;

  // Offsets in a state. Those before ELECTED_TERMS start an array with one element per member.
  private static final int TERM = 0;
  private static final int VOTE = 3;
  private static final int LOG = 6;
  private static final int ROLE = 9;
  private static final int REPORTED_TERM = 12;
  private static final int REPORTED_LOG = 15;
  private static final int ELECTED_TERMS = 18;
  private static final int COMMITTED_LOG = 19;
  private static final int HAS_RESTARTED = 20;
  private static final int BACKUP = 21; // Term, vote and log of member 0.
  private static final int STATE_BYTES = 24;

  private final GateVariant variant;
  private final Set<String> visitedStates = new HashSet<>();
  private final Queue<byte[]> frontier = new ArrayDeque<>();
  private final Map<String, VoteGate> gatesByReports = new HashMap<>();
  private Optional<String> violation = Optional.empty();
  private boolean hasCommitThatNeededRestartedMember;

  RaftModel(GateVariant variant) {
    this.variant = variant;
  }

  Result exploreStates() {
    addSuccessor(
        new byte[STATE_BYTES],
        state -> {
          Arrays.fill(state, VOTE, VOTE + MEMBER_COUNT, NONE);
          state[BACKUP + 1] = NONE;
        });
    while (!frontier.isEmpty() && violation.isEmpty()) {
      byte[] state = frontier.remove();
      addDiskSteps(state);
      for (int member = 0; member < MEMBER_COUNT; member++) {
        addMemberSteps(state, member);
      }
    }
    return new Result(visitedStates.size(), hasCommitThatNeededRestartedMember, violation);
  }

  private void addDiskSteps(byte[] state) {
    if (state[HAS_RESTARTED] == 0) {
      addSuccessor(state, RaftModel::backUpDisk);
      addSuccessor(state, RaftModel::restartFromBackup);
      return;
    }
    for (int member = 0; member < MEMBER_COUNT; member++) {
      int reporter = member;
      if (state[REPORTED_TERM + reporter] == NONE && createGate(state).isClosed()) {
        addSuccessor(state, next -> recordReport(next, reporter));
      }
    }
  }

  private static void backUpDisk(byte[] state) {
    state[BACKUP] = state[TERM + RESTARTED];
    state[BACKUP + 1] = state[VOTE + RESTARTED];
    state[BACKUP + 2] = state[LOG + RESTARTED];
  }

  private static void restartFromBackup(byte[] state) {
    stepDown(state, RESTARTED);
    state[TERM + RESTARTED] = state[BACKUP];
    state[VOTE + RESTARTED] = state[BACKUP + 1];
    state[LOG + RESTARTED] = state[BACKUP + 2];
    state[HAS_RESTARTED] = 1;
    Arrays.fill(state, BACKUP, STATE_BYTES, (byte) 0);
    Arrays.fill(state, REPORTED_TERM, REPORTED_TERM + MEMBER_COUNT, NONE);
    recordReport(state, RESTARTED);
  }

  private static void recordReport(byte[] state, int member) {
    state[REPORTED_TERM + member] = state[TERM + member];
    state[REPORTED_LOG + member] = state[LOG + member];
  }

  private void addMemberSteps(byte[] state, int member) {
    int term = state[TERM + member];
    if (term < MAX_TERM && allowsVote(state, member, term + 1, state[LOG + member])) {
      addSuccessor(state, next -> startCampaign(next, member));
    }
    for (int index = 0; index < MEMBER_COUNT; index++) {
      int other = index;
      if (other == member || state[TERM + other] > term) {
        continue;
      }
      if (state[ROLE + member] == CANDIDATE
          && allowsVote(state, other, term, state[LOG + member])) {
        addSuccessor(state, next -> requestVote(next, member, other));
      }
      if (state[ROLE + member] == LEADER && allowsAppend(state, other, term)) {
        addSuccessor(state, next -> appendEntry(next, member, other));
      }
    }
  }

  private static void startCampaign(byte[] state, int member) {
    state[TERM + member]++;
    state[VOTE + member] = (byte) member;
    state[ROLE + member] = CANDIDATE;
  }

  private void requestVote(byte[] state, int candidate, int voter) {
    int term = state[TERM + candidate];
    adoptTerm(state, voter, term);
    if (state[VOTE + voter] != NONE
        || !getLastEntry(state[LOG + candidate]).isAtLeast(getLastEntry(state[LOG + voter]))) {
      return;
    }
    state[VOTE + voter] = (byte) candidate;
    if ((state[ELECTED_TERMS] & 1 << term) != 0) {
      violation = Optional.of("two leaders in term " + term);
    }
    state[ELECTED_TERMS] |= (byte) (1 << term);
    state[ROLE + candidate] = LEADER;
    state[LOG + candidate] |= (byte) (1 << term);
  }

  /** Sends the follower the first entry that it lacks, which replaces a conflicting suffix. */
  private void appendEntry(byte[] state, int leader, int follower) {
    int leaderLog = state[LOG + leader];
    adoptTerm(state, follower, state[TERM + leader]);
    stepDown(state, follower);
    int followerLog = state[LOG + follower];
    if (followerLog != leaderLog) {
      int commonPrefix = leaderLog & (Integer.lowestOneBit(leaderLog ^ followerLog) - 1);
      state[LOG + follower] =
          (byte) (commonPrefix | Integer.lowestOneBit(leaderLog & ~commonPrefix));
    }
    if (state[LOG + follower] == leaderLog) {
      commitLog(state, leaderLog);
      hasCommitThatNeededRestartedMember |= follower == RESTARTED && state[HAS_RESTARTED] == 1;
    }
  }

  private void commitLog(byte[] state, int log) {
    if (isPrefix(state[COMMITTED_LOG], log)) {
      state[COMMITTED_LOG] = (byte) log;
    } else if (!isPrefix(log, state[COMMITTED_LOG])) {
      violation =
          Optional.of("the committed logs %d and %d diverge".formatted(log, state[COMMITTED_LOG]));
    }
  }

  private static boolean isPrefix(int prefix, int log) {
    return prefix == 0 || (log & (2 * Integer.highestOneBit(prefix) - 1)) == prefix;
  }

  private static void adoptTerm(byte[] state, int member, int term) {
    if (term > state[TERM + member]) {
      state[TERM + member] = (byte) term;
      state[VOTE + member] = NONE;
      stepDown(state, member);
    }
  }

  private static void stepDown(byte[] state, int member) {
    state[ROLE + member] = FOLLOWER;
  }

  private static LogPosition getLastEntry(int log) {
    return log == 0
        ? LogPosition.EMPTY
        : new LogPosition(
            Integer.numberOfTrailingZeros(Integer.highestOneBit(log)), Integer.bitCount(log) - 1);
  }

  private boolean allowsVote(byte[] state, int voter, int candidateTerm, int candidateLog) {
    if (voter != RESTARTED || state[HAS_RESTARTED] == 0) {
      return true;
    }
    VoteGate gate = createGate(state);
    return !gate.isClosed()
        && gate.allowsVote(
            variant == GateVariant.IGNORES_REPORTED_TERMS_IN_VOTES ? MAX_TERM + 1 : candidateTerm,
            variant == GateVariant.IGNORES_REPORTED_LOGS_IN_VOTES
                ? gate.minLastEntry()
                : getLastEntry(candidateLog));
  }

  private boolean allowsAppend(byte[] state, int follower, int leaderTerm) {
    return follower != RESTARTED
        || state[HAS_RESTARTED] == 0
        || variant == GateVariant.ACCEPTS_ALL_APPENDS
        || createGate(state).allowsAppend(leaderTerm);
  }

  private VoteGate createGate(byte[] state) {
    return gatesByReports.computeIfAbsent(
        encodeState(Arrays.copyOfRange(state, REPORTED_TERM, ELECTED_TERMS)),
        _ -> {
          Map<String, String> members =
              variant == GateVariant.ASKS_ONLY_A_MAJORITY
                  ? Map.of("0", "", "1", "")
                  : Map.of("0", "", "1", "", "2", "");
          Map<String, PositionReport> reports = new HashMap<>();
          for (int member = 0; member < MEMBER_COUNT; member++) {
            LogPosition lastEntry = getLastEntry(state[REPORTED_LOG + member]);
            if (state[REPORTED_TERM + member] != NONE) {
              reports.put(
                  Integer.toString(member),
                  PositionReport.newBuilder()
                      .setTerm(state[REPORTED_TERM + member])
                      .setLastEntryTerm(lastEntry.term())
                      .setLastEntryIndex(lastEntry.index())
                      .putAllMemberAddresses(members)
                      .build());
            }
          }
          return VoteGate.createFromReports(reports);
        });
  }

  private void addSuccessor(byte[] state, Consumer<byte[]> step) {
    byte[] next = state.clone();
    step.accept(next);
    if (visitedStates.add(encodeState(next))) {
      frontier.add(next);
    }
  }

  private static String encodeState(byte[] state) {
    return new String(state, ISO_8859_1);
  }
}
