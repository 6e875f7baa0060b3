package dev.keelson.worker.shuffle;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.SliceRead;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One slice that is being fetched. It belongs to the event loop, except that a task may read it
 * once it is complete.
 *
 * <p>Invariant: it has each map at most once, and takes all of a map's bytes from one answer.
 */
public final class ExchangeInput {
  private static final int MAX_REPORTED_MAP_COUNT = 64;

  public enum State {
    FETCHING,
    /** Every reachable source has answered, and maps are missing. The fetcher keeps retrying. */
    BLOCKED,
    COMPLETE,
    FAILED,
    CLOSED
  }

  /** The input's part in a two-level exchange; see {@link ShuffleProxy}. */
  enum ProxyRole {
    /** Asks some sources once, and is then complete with the maps that it has. */
    PROXY(1),
    /** Asks the proxies once, and then follows its plan for the missing maps. */
    READER(2);

    /** The input waits for an answer for this many peer timeouts. */
    final int timeoutFactor;

    ProxyRole(int timeoutFactor) {
      this.timeoutFactor = timeoutFactor;
    }
  }

  final SliceRead slice;
  final ChunkStore chunkStore;
  final BitSet missingMaps = new BitSet();
  final SliceData data = new SliceData();

  /** For a range of sub-partitions: the maps of which a source has sent the whole partition. */
  private final SliceData unsplitData = new SliceData();

  /** This worker's own runs that the input refers to, until it is closed. */
  final List<RetainedData> localRuns = new ArrayList<>();

  /** The id of the unanswered read on each peer that has one. */
  final Map<Peer, Long> pendingReads = new HashMap<>();

  /** If not empty, this input fetches nothing itself, and is the union of these. */
  final List<ExchangeInput> pieces = new ArrayList<>();

  private final List<Runnable> stateListeners = new ArrayList<>();

  final FetchPlan plan;
  State state = State.FETCHING;
  @Nullable ProxyRole proxyRole;

  /** The number of tasks that have yet to release the input. */
  int userCount = 1;

  /** Whether the current round waits for the local outputs, before it asks other workers. */
  boolean isReadingLocally;

  List<String> unreachableSources = List.of();
  @Nullable Throwable failure;

  private volatile boolean hasInvalidData;

  ExchangeInput(SliceRead slice, FetchPlan plan, ChunkStore chunkStore) {
    this.slice = slice;
    this.plan = plan;
    this.chunkStore = chunkStore;
    missingMaps.set(slice.getMapStart(), slice.getMapEnd());
  }

  /** Returns the union of {@code pieces}, which divide the maps of {@code slice}. */
  public static ExchangeInput combinePieces(SliceRead slice, List<ExchangeInput> pieces) {
    ExchangeInput first = pieces.getFirst();
    if (pieces.size() == 1) {
      return first;
    }
    ExchangeInput union = new ExchangeInput(slice, first.plan, first.chunkStore);
    union.pieces.addAll(pieces);
    pieces.forEach(piece -> piece.addStateListener(union::updateFromPieces));
    union.updateFromPieces();
    return union;
  }

  private void updateFromPieces() {
    if (!isIncomplete()) {
      return;
    }
    List<ExchangeInput> failedPieces = listPieces(State.FAILED);
    if (!failedPieces.isEmpty()) {
      failure = failedPieces.getFirst().failure;
      setState(State.FAILED);
    } else if (listPieces(State.COMPLETE).size() == pieces.size()) {
      pieces.forEach(piece -> data.takeMissingMaps(piece.data, missingMaps));
      setState(State.COMPLETE);
    } else {
      setState(listPieces(State.BLOCKED).isEmpty() ? State.FETCHING : State.BLOCKED);
    }
  }

  private List<ExchangeInput> listPieces(State pieceState) {
    return pieces.stream().filter(piece -> piece.state == pieceState).toList();
  }

  private Stream<ExchangeInput> streamBlockedInputs() {
    return pieces.isEmpty() ? Stream.of(this) : listPieces(State.BLOCKED).stream();
  }

  /** Adds the missing maps of {@code answer}; see {@link SliceData#takeMissingMaps}. */
  boolean takeMissingMaps(SliceData answer) {
    boolean isUnsplit = slice.hasSubPartitioning() && !answer.isDivided();
    return (isUnsplit ? unsplitData : data).takeMissingMaps(answer, missingMaps);
  }

  public int getMapCount() {
    return data.getMapCount() + unsplitData.getMapCount();
  }

  /** Returns the groups of a complete input whose maps are in {@code maps}, and clears those. */
  public SliceData takeGroups(BitSet maps) {
    SliceData result = new SliceData();
    var _ = result.takeMissingMaps(data, maps);
    return result;
  }

  /** Runs {@code listener} after each change of the state. */
  public void addStateListener(Runnable listener) {
    stateListeners.add(listener);
  }

  void setState(State newState) {
    if (state != newState) {
      state = newState;
      stateListeners.forEach(Runnable::run);
    }
  }

  public State getState() {
    return state;
  }

  public StageKey getStage() {
    return slice.getStage();
  }

  /** Returns the cause if the state is FAILED. */
  public @Nullable Throwable getFailure() {
    return failure;
  }

  public long getByteCount() {
    return data.getByteCount() + unsplitData.getByteCount();
  }

  public List<Integer> getFirstMissingMaps() {
    return streamBlockedInputs()
        .flatMapToInt(input -> input.missingMaps.stream())
        .limit(MAX_REPORTED_MAP_COUNT)
        .boxed()
        .toList();
  }

  /** Returns the ids of the sources that did not answer when the input was last found BLOCKED. */
  public List<String> getUnreachableSources() {
    return streamBlockedInputs()
        .flatMap(input -> input.unreachableSources.stream())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Passes the rows of a complete input to {@code output}.
   *
   * @throws InvalidInputException if a checksum or the row count is wrong, or a file is gone
   */
  public void readRows(BatchConsumer output) {
    decodeRows(data, output);
  }

  private void decodeRows(SliceData rows, BatchConsumer output) {
    try {
      BlockReader.decodeRows(rows, output);
    } catch (InvalidInputException e) {
      hasInvalidData = true;
      throw e;
    }
  }

  /** Returns whether a task has found this input's data invalid. */
  public boolean hasInvalidData() {
    return hasInvalidData;
  }

  /**
   * Returns whether several tasks or passes share the input, and each uses {@link #readPartition}.
   */
  public boolean isDivided() {
    return slice.getIsDivided();
  }

  /**
   * Like {@link #readRows}, for one partition of a divided input. It omits the rows of {@link
   * #getUnsplitData}.
   */
  public void readPartition(int partition, BatchConsumer output) {
    decodeRows(data.selectRows(partition - slice.getPartitionStart()), output);
  }

  /** Returns the rows from which the task of a range has to select its sub-partitions itself. */
  public SliceData getUnsplitData() {
    return unsplitData;
  }

  /** Returns the mean size of what one task reads. */
  public long getBytesPerTask() {
    boolean isShared = isDivided() && !slice.hasSubPartitioning();
    return getByteCount() / (isShared ? slice.getPartitionEnd() - slice.getPartitionStart() : 1);
  }

  public boolean isIncomplete() {
    return state == State.FETCHING || state == State.BLOCKED;
  }
}
