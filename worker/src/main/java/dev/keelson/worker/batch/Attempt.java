package dev.keelson.worker.batch;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptStatus;
import dev.keelson.protocol.control.SliceHint;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.shuffle.ExchangeInput;
import dev.keelson.worker.shuffle.ShuffleFetcher;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An unfinished assignment: queued, fetching, ready or running. Belongs to the event loop. */
final class Attempt {
  final Assignment assignment;
  final AttemptTimeline timeline = new AttemptTimeline();

  /** Null for a copy. */
  final @Nullable StageRuntime stage;

  /** The ids of the workers to ask first, by input node. A REPLICATE has only node 0. */
  final Map<Integer, List<String>> hintedSources = new HashMap<>();

  /** The reads of the task's slices, by input node. */
  final Map<Integer, SliceRead> sliceReads;

  final Map<Integer, ExchangeInput> ownedInputs = new HashMap<>();
  final Map<Integer, ExchangeInput> broadcastInputs = new HashMap<>();
  private final Map<ExchangeInput.State, ExchangeInput> inputStates =
      new EnumMap<>(ExchangeInput.State.class);
  boolean hasOpenedInputs;

  /** The worker's counters when the inputs were last opened. */
  FetchCounters fetchStart = FetchCounters.ZERO;

  /** Their change until the inputs were first complete, or null before that. */
  @Nullable FetchCounters fetchCost;

  /** The bytes to fetch from other workers: 0 if there are none, and -1 if unknown. */
  long estimatedRemoteBytes;

  /** How often this attempt has been run. It is run again after finding its input invalid. */
  int runCount;

  /** Whether its run may exceed the slot count; see {@link SlotPool}. */
  boolean isTiny;

  /** Whether it is a scan that should start before it has a slot; see {@link SlotPool}. */
  boolean benefitsFromReadAhead;

  /** Whether its run only has to complete uploads, for which it needs no slot. */
  boolean awaitsStorage;

  /** Whether its run only waits for spooled files, and has left its stage and its slot. */
  boolean isUploading;

  @Nullable RunHandle run;

  /** The chain that may run this attempt, until it is stopped. */
  @Nullable TaskChain chain;

  /** The first attempt of its latest chain, which stands for the chain in the {@link SlotPool}. */
  Attempt slotOwner = this;

  AttemptStatus reportedStatus;

  Attempt(Assignment assignment, @Nullable StageRuntime stage) {
    this.assignment = assignment;
    this.stage = stage;
    this.sliceReads = stage == null ? Map.of() : stage.createSliceReads(assignment.getTask());
    this.reportedStatus = createActiveStatus();
  }

  AttemptId getId() {
    return assignment.getAttempt();
  }

  boolean isTask() {
    return assignment.getKind() == Assignment.Kind.COMPUTE;
  }

  @Nullable SliceHint findHint(int nodeIndex) {
    for (SliceHint hint : assignment.getSliceHintsList()) {
      if (hint.getNodeIndex() == nodeIndex) {
        return hint;
      }
    }
    return null;
  }

  /** Returns the workers whose runs have the slice of a node, or none if the sources have it. */
  List<String> listOwners(int nodeIndex) {
    return findHint(nodeIndex) instanceof SliceHint hint && hint.getHasRuns()
        ? hintedSources.getOrDefault(nodeIndex, List.of())
        : List.of();
  }

  AttemptStatus createActiveStatus() {
    return AttemptStatus.newBuilder()
        .setAttempt(getId())
        .setKind(assignment.getKind())
        .setState(isUploading ? AttemptStatus.State.UPLOADING : AttemptStatus.State.ACTIVE)
        .build();
  }

  Map<Integer, ExchangeInput> getInputs() {
    Map<Integer, ExchangeInput> inputs = new HashMap<>(ownedInputs);
    inputs.putAll(broadcastInputs);
    return inputs;
  }

  /** Recomputes the summary of the inputs' states, after a change to them. */
  void updateInputStates(ShuffleFetcher fetcher) {
    inputStates.clear();
    ownedInputs.values().forEach(input -> inputStates.put(input.getState(), input));
    broadcastInputs.values().forEach(input -> inputStates.put(input.getState(), input));
    if (fetchCost == null && isReady()) {
      fetchCost = FetchCounters.readCounters(fetcher).subtractCounters(fetchStart);
      timeline.recordReadiness();
    }
  }

  /** Returns an input that had {@code state} at the last {@link #updateInputStates}. */
  @Nullable ExchangeInput findInput(ExchangeInput.State state) {
    return inputStates.get(state);
  }

  /** Returns whether the attempt waits only for a slot. */
  boolean isReady() {
    int completeCount = inputStates.containsKey(ExchangeInput.State.COMPLETE) ? 1 : 0;
    return hasOpenedInputs && run == null && inputStates.size() == completeCount;
  }
}
