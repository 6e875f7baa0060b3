package dev.keelson.spi.read;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.protocol.SourceRanges;
import dev.keelson.protocol.plan.SourceVersion;
import dev.keelson.protocol.plan.VersionRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One reader of a versioned source. It divides each {@link VersionRange} into a list of units that
 * is the same for all readers. Unit {@code i} belongs to partition {@code i % PARTITION_COUNT}, so
 * the positions do not depend on the number of readers.
 */
public abstract class VersionedReader implements StreamReader {
  public static final int PARTITION_COUNT = 128;

  private static final int PREFETCHED_UNIT_COUNT = 8;

  /** The rows that a reader emits between two chances for a barrier, such as a row group. */
  public interface Step {
    void emitRows(BatchConsumer output);
  }

  /**
   * {@code stepLister} may block, runs on any thread, and gives the same steps in every execution.
   */
  public record Unit(int index, Supplier<List<Step>> stepLister) {}

  private record PendingStep(int unitIndex, int stepIndex, boolean isLast, Step step) {}

  private final int readerIndex;
  private final int readerCount;

  /**
   * By partition: the index of a unit in the upper half, and of its next step in the lower half.
   */
  private final Map<Integer, Long> positions = new HashMap<>();

  private final Deque<PendingStep> steps = new ArrayDeque<>();
  private @Nullable Deque<Unit> units;
  private VersionRange range = VersionRange.getDefaultInstance();

  protected VersionedReader(
      int readerIndex, int readerCount, Map<String, ByteString> restoredPositions) {
    this.readerIndex = readerIndex;
    this.readerCount = readerCount;
    restoredPositions.forEach(
        (name, position) -> {
          if (Integer.parseInt(name) % readerCount == readerIndex) {
            positions.put(Integer.valueOf(name), Longs.fromByteArray(position.toByteArray()));
          }
        });
  }

  /**
   * Returns those units of {@code range} for which {@link #ownsUnit} is true, in ascending order.
   */
  protected abstract List<Unit> listUnits(VersionRange range);

  /**
   * Returns the end of the next range, if this reader has looked for it. It is called at each
   * barrier after the range is finished, and may block.
   */
  public abstract Optional<SourceVersion> pollNextVersion();

  /** Makes the next {@link #pollNextVersion} look for a version, whatever the source's interval. */
  public void requestDiscovery() {}

  /**
   * Returns whether the source had a later version than the last result of {@link
   * #pollNextVersion}.
   */
  public boolean isBehind() {
    return false;
  }

  /** Returns {@link ReaderStatus#completeTimeMillis} for a reader that has finished its range. */
  protected abstract long getCompleteTimeMillis();

  protected final boolean ownsUnit(int unitIndex) {
    // Only a backfill, which stores no positions, has more readers than partitions.
    return unitIndex % Math.max(PARTITION_COUNT, readerCount) % readerCount == readerIndex;
  }

  protected final VersionRange getRange() {
    return range;
  }

  /** Sets the range of the restored positions, and later that of each barrier. */
  public final void setRange(VersionRange next) {
    if (range.hasEnd() && range.getEnd().getNumber() != next.getEnd().getNumber()) {
      Preconditions.checkState(
          isRangeFinished(),
          "The range up to version %s is unfinished",
          range.getEnd().getNumber());
      positions.clear();
      units = null;
    }
    range = next;
  }

  public final boolean isRangeFinished() {
    return SourceRanges.isEmpty(range) || (units != null && units.isEmpty() && steps.isEmpty());
  }

  @Override
  public final int pollRecords(Duration timeout, BatchConsumer output) {
    if (isRangeFinished()) {
      LockSupport.parkNanos(timeout.toNanos());
      return 0;
    }
    if (units == null) {
      units =
          listUnits(range).stream()
              .filter(unit -> getPosition(unit.index()) < encodePosition(unit.index() + 1, 0))
              .collect(Collectors.toCollection(ArrayDeque::new));
    }
    if (steps.isEmpty()) {
      listNextSteps(units);
    }
    PendingStep next = steps.poll();
    if (next == null) {
      return 0;
    }
    int[] rowCount = {0};
    next.step()
        .emitRows(
            batch -> {
              rowCount[0] += batch.getRowCount();
              output.addBatch(batch);
            });
    positions.put(
        next.unitIndex() % PARTITION_COUNT,
        next.isLast()
            ? encodePosition(next.unitIndex() + 1, 0)
            : encodePosition(next.unitIndex(), next.stepIndex() + 1));
    return rowCount[0];
  }

  private void listNextSteps(Deque<Unit> remainingUnits) {
    List<Unit> nextUnits = remainingUnits.stream().limit(PREFETCHED_UNIT_COUNT).toList();
    for (List<Step> unitSteps :
        BackgroundThreads.mapConcurrently(
            "step-listing", PREFETCHED_UNIT_COUNT, nextUnits, unit -> unit.stepLister().get())) {
      int unitIndex = remainingUnits.remove().index();
      for (int index = 0; index < unitSteps.size(); index++) {
        if (encodePosition(unitIndex, index) >= getPosition(unitIndex)) {
          steps.add(
              new PendingStep(
                  unitIndex, index, index == unitSteps.size() - 1, unitSteps.get(index)));
        }
      }
    }
  }

  private long getPosition(int unitIndex) {
    return positions.getOrDefault(unitIndex % PARTITION_COUNT, 0L);
  }

  private static long encodePosition(int unitIndex, int stepIndex) {
    return ((long) unitIndex << Integer.SIZE) | stepIndex;
  }

  @Override
  public final Map<String, ByteString> getPositions() {
    return positions.entrySet().stream()
        .collect(
            Collectors.toMap(
                entry -> entry.getKey().toString(),
                entry -> ByteString.copyFrom(Longs.toByteArray(entry.getValue()))));
  }

  @Override
  public final ReaderStatus pollStatus() {
    long timeMillis =
        range.hasStart() ? range.getStart().getTimeMillis() : ReaderStatus.UNKNOWN_TIME;
    return new ReaderStatus(
        Map.of(),
        0,
        System.currentTimeMillis(),
        isRangeFinished() ? getCompleteTimeMillis() : timeMillis,
        isRangeFinished() && hasReadInitialRecords() ? OptionalLong.of(0) : OptionalLong.empty(),
        true,
        Optional.empty());
  }

  @Override
  public final String getPartitionName(int rowIndex) {
    return "version " + range.getEnd().getNumber();
  }
}
