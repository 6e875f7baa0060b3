package dev.keelson.execution.window;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.Literals;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.RowSet;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.Release;
import java.util.ArrayList;
import java.util.List;

/** Computes the frames of one call. It receives every chunk, in order. */
public final class FrameLocator {
  /** Computes one bound of each row's frame, within the row's partition. */
  @FunctionalInterface
  interface Bound {
    int[] locateBounds(Chunk chunk);
  }

  private final WindowCall call;
  private final WindowRows window;
  private final boolean isWholePartition;
  private final boolean isMonotonic;
  private final Bound start;
  private final Bound end;

  FrameLocator(WindowCall call, List<SortKey> order, List<DataType> types, WindowRows window) {
    this.call = call;
    this.window = window;
    this.isWholePartition = isWholePartition(call, order);
    this.isMonotonic =
        Release.getByNumber(call.getFunction().getFormerRelease()).isBefore(Release.THIRD)
            || !(hasMonthOffset(call.getFrameStart()) || hasMonthOffset(call.getFrameEnd()))
            || types.get(order.getFirst().getColumnIndex()).equals(DataType.DATE);
    this.start = createBound(call.getFrameStart(), false, order, types);
    this.end = createBound(call.getFrameEnd(), true, order, types);
  }

  static boolean isWholePartition(WindowCall call, List<SortKey> order) {
    boolean isPeerPartition = order.isEmpty() && call.getFrameUnit() != WindowCall.FrameUnit.ROWS;
    FrameBound.Kind startKind = call.getFrameStart().getKind();
    FrameBound.Kind endKind = call.getFrameEnd().getKind();
    return (startKind == FrameBound.Kind.UNBOUNDED_PRECEDING
            || (isPeerPartition && startKind == FrameBound.Kind.CURRENT_ROW))
        && (endKind == FrameBound.Kind.UNBOUNDED_FOLLOWING
            || (isPeerPartition && endKind == FrameBound.Kind.CURRENT_ROW));
  }

  public static boolean hasMonthOffset(FrameBound bound) {
    return bound.getOffset().getType().equals(TypeCodec.encodeType(DataType.INTERVAL_MONTH));
  }

  /**
   * Returns whether no bound decreases from one row to the next. One with an offset in months can:
   * a month before March 28 23:00 is later than a month before March 29 00:00.
   */
  boolean isMonotonic() {
    return isMonotonic;
  }

  boolean isWholePartition() {
    return isWholePartition;
  }

  boolean hasFixedStart() {
    return call.getFrameStart().getKind() == FrameBound.Kind.UNBOUNDED_PRECEDING;
  }

  Frames locateFrames(Chunk chunk) {
    if (isWholePartition) {
      return new Frames(chunk.getPartitionStarts(), chunk.getPartitionEnds());
    }
    int[] starts = start.locateBounds(chunk);
    int[] rawEnds = end.locateBounds(chunk);
    int[] ends = new int[starts.length];
    for (int index = 0; index < ends.length; index++) {
      ends[index] = Math.max(starts[index], rawEnds[index]);
    }
    return new Frames(starts, ends);
  }

  boolean hasExclusion() {
    return hasExclusion(call);
  }

  static boolean hasExclusion(WindowCall call) {
    return call.getExclusion() != WindowCall.Exclusion.EXCLUDE_NO_OTHER;
  }

  /** Returns the parts of each row's frame before, within and after the rows that it excludes. */
  List<Frames> locateFrameParts(Chunk chunk) {
    Frames frames = locateFrames(chunk);
    int[] rowStarts = GroupTable.createSequence(chunk.getOffset(), chunk.getRowCount());
    int[] rowEnds = GroupTable.createSequence(chunk.getOffset() + 1, chunk.getRowCount());
    boolean excludesPeers = call.getExclusion() != WindowCall.Exclusion.EXCLUDE_CURRENT_ROW;
    List<Frames> parts = new ArrayList<>();
    parts.add(
        new Frames(
            frames.starts(),
            frames.clampBounds(excludesPeers ? chunk.getPeerStarts() : rowStarts)));
    if (call.getExclusion() == WindowCall.Exclusion.EXCLUDE_TIES) {
      parts.add(new Frames(frames.clampBounds(rowStarts), frames.clampBounds(rowEnds)));
    }
    parts.add(
        new Frames(
            frames.clampBounds(excludesPeers ? chunk.getPeerEnds() : rowEnds), frames.ends()));
    return parts;
  }

  private Bound createBound(
      FrameBound bound, boolean isEnd, List<SortKey> order, List<DataType> types) {
    FrameBound.Kind kind = bound.getKind();
    if (kind == FrameBound.Kind.UNBOUNDED_PRECEDING) {
      return Chunk::getPartitionStarts;
    }
    if (kind == FrameBound.Kind.UNBOUNDED_FOLLOWING) {
      return Chunk::getPartitionEnds;
    }
    if (call.getFrameUnit() == WindowCall.FrameUnit.ROWS) {
      long shift = getDistance(bound) + (isEnd ? 1 : 0);
      return chunk -> locateRowBounds(chunk, shift);
    }
    if (kind == FrameBound.Kind.CURRENT_ROW) {
      return isEnd ? Chunk::getPeerEnds : Chunk::getPeerStarts;
    }
    if (call.getFrameUnit() == WindowCall.FrameUnit.GROUPS) {
      long shift = getDistance(bound) + (isEnd ? 1 : 0);
      return chunk -> locateGroupBounds(chunk, shift);
    }
    SortKey key = order.getFirst();
    return new RangeBound(
        bound, isEnd, key, types.get(key.getColumnIndex()), window.getRows(), isMonotonic);
  }

  /** Returns the signed number of rows or groups from the current one. */
  public static long getDistance(FrameBound bound) {
    if (bound.getKind() == FrameBound.Kind.CURRENT_ROW) {
      return 0;
    }
    DataType type = TypeCodec.decodeType(bound.getOffset().getType());
    Object offset =
        ColumnValues.getObject(
            type, Literals.createColumn(bound.getOffset().getLiteral(), type, 1), 0);
    if (!(offset instanceof Number number) || number.doubleValue() < 0) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "A frame offset is %s; expected a number of at least 0".formatted(offset));
    }
    long distance = Math.min(Integer.MAX_VALUE, Math.round(number.doubleValue()));
    return bound.getKind() == FrameBound.Kind.PRECEDING ? -distance : distance;
  }

  private static int[] locateRowBounds(Chunk chunk, long shift) {
    int[] starts = chunk.getPartitionStarts();
    int[] ends = chunk.getPartitionEnds();
    int[] bounds = new int[starts.length];
    for (int index = 0; index < bounds.length; index++) {
      bounds[index] = Math.clamp(shift + chunk.getOffset() + index, starts[index], ends[index]);
    }
    return bounds;
  }

  private int[] locateGroupBounds(Chunk chunk, long shift) {
    RowSet peers = window.getPeerStarts();
    int[] starts = chunk.getPartitionStarts();
    int[] ends = chunk.getPartitionEnds();
    int[] bounds = new int[starts.length];
    for (int index = 0; index < bounds.length; index++) {
      long ordinal = shift + peers.countMembersBefore(chunk.getOffset() + index + 1) - 1;
      int groupStart = peers.findMember(Math.clamp(ordinal, 0, Integer.MAX_VALUE));
      bounds[index] = Math.clamp(groupStart, starts[index], ends[index]);
    }
    return bounds;
  }
}
