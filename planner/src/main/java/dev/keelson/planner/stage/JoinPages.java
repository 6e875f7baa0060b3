package dev.keelson.planner.stage;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.execution.join.page.PageFormat;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.JoinPagesNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalDouble;

/**
 * Plans the encoding of a join's measured build input as the pages of {@link PageFormat}. A few
 * tasks encode the pages once, and each worker probes them in place, instead of fetching all rows
 * and building its own table. The join reads a decoder of the pages, so the plan stays valid if the
 * pages turn out to be unsuitable.
 */
final class JoinPages {
  /** With sparser keys, most blocks of a page have one row or none. */
  private static final double MAX_POSSIBLE_KEYS_PER_ROW = 16;

  /** With fewer values of the minor key, a page is too small to repay its own row. */
  private static final long MIN_MINOR_KEY_SPAN = 127;

  /** The directory entry and header of a block, divided among its possible keys. */
  private static final double BYTES_PER_POSSIBLE_KEY = 0.32;

  /** Blocks need fewer bits than the whole range, if the values are skewed or follow the keys. */
  private static final double MIN_WIDTH_FRACTION = 0.3;

  static final String STAGE_NAME = "join pages";

  private final LogicalNode probe;
  private final LogicalNode read;
  private final JoinNode join;
  private final List<DataType> types;
  private final RowBounds bounds;
  private final double rowCount;

  /** The indexes of the join's keys, with the minor key last. */
  private final List<Integer> keyOrder;

  /** The columns of {@code read} that the pages have: the keys, then the payload. */
  private final List<Integer> columns = new ArrayList<>();

  /** {@code join} has the inputs {@code probe} and {@code read}. */
  JoinPages(JoinNode join, LogicalNode probe, LogicalNode read, ExchangeStatistics statistics) {
    this.probe = probe;
    this.read = read;
    this.join = join;
    this.types = TypeCodec.decodeTypes(read.getTypes());
    this.bounds = RowBounds.decodeBounds(types, statistics.getValueBounds(), 0);
    this.rowCount = (double) statistics.getRowCount();
    this.keyOrder = orderKeys(join.getBuildKeyColumnsList(), bounds);
    keyOrder.forEach(index -> columns.add(join.getBuildKeyColumns(index)));
    BitSet usedColumns = Expressions.findColumns(join.getResidualCondition());
    join.getOutputColumnsList().forEach(usedColumns::set);
    usedColumns.stream()
        .filter(column -> column >= probe.getColumnCount())
        .forEach(column -> Nodes.findOrAdd(columns, column - probe.getColumnCount()));
  }

  /** Returns positions in {@code keyColumns}, with that of the minor key last. */
  static List<Integer> orderKeys(List<Integer> keyColumns, RowBounds bounds) {
    return Nodes.listRange(0, keyColumns.size()).stream()
        .sorted(Comparator.comparingLong(index -> bounds.getSpan(keyColumns.get(index))))
        .toList();
  }

  /** Returns a low estimate of the table's size, or nothing if pages do not suit the join. */
  OptionalDouble estimateTableBytes() {
    if (keyOrder.isEmpty()
        || join.getNullsMatchList().contains(true)
        || columns.stream().anyMatch(column -> types.get(column).getLayout() == ColumnLayout.BYTES)
        || listPayloadWords().size() > PageFormat.MAX_WORD_COUNT) {
      return OptionalDouble.empty();
    }
    double rowBits = listPayloadWords().stream().mapToInt(RowBounds.WordRange::bitCount).sum();
    return estimateKeyBytes(listKeyColumns(), types, bounds, rowCount).stream()
        .map(keyBytes -> keyBytes + rowCount * MIN_WIDTH_FRACTION * rowBits / Byte.SIZE)
        .findAny();
  }

  /**
   * Returns the size of a table without values, or nothing if pages do not suit the ordered keys.
   */
  static OptionalDouble estimateKeyBytes(
      List<Integer> keyColumns, List<DataType> types, RowBounds bounds, double rowCount) {
    if (keyColumns.stream().anyMatch(column -> !isOrderedAsLong(types.get(column)))
        || !Coercions.isInteger(types.get(keyColumns.getLast()))
        || bounds.getSpan(keyColumns.getLast()) < MIN_MINOR_KEY_SPAN) {
      return OptionalDouble.empty();
    }
    double keyCount = countPossibleKeys(keyColumns, bounds);
    // The ranges come from a sample, so unique keys can seem slightly too many.
    return keyCount < 0.9 * rowCount || keyCount > MAX_POSSIBLE_KEYS_PER_ROW * rowCount
        ? OptionalDouble.empty()
        : OptionalDouble.of(keyCount * BYTES_PER_POSSIBLE_KEY);
  }

  static double countPossibleKeys(List<Integer> keyColumns, RowBounds bounds) {
    double keyCount = 1;
    for (int column : keyColumns) {
      long span = bounds.getSpan(column);
      keyCount *= span < 0 ? Double.POSITIVE_INFINITY : span + 1.0;
    }
    return keyCount;
  }

  private static boolean isOrderedAsLong(DataType type) {
    return type.getLayout() == ColumnLayout.LONG && !type.isFloatingPoint();
  }

  private List<Integer> listKeyColumns() {
    return columns.subList(0, keyOrder.size());
  }

  private List<RowBounds.WordRange> listPayloadWords() {
    return columns.stream()
        .skip(keyOrder.size())
        .flatMap(column -> bounds.listWordRanges(column).stream())
        .toList();
  }

  /** Returns the join of the probe input with the stored pages. */
  LogicalNode createJoin(RemainingPlan plan, NodePlacer placer, int taskCount) {
    LogicalNode rows =
        PageRouting.findRoutedRows(plan, read, listKeyColumns())
            .map(routed -> sortRows(routed, listKeyColumns()).selectColumns(columns))
            .orElseGet(
                () -> {
                  List<Integer> keyColumns = Nodes.listRange(0, keyOrder.size());
                  LogicalNode exchange =
                      PageRouting.addExchange(read.selectColumns(columns), keyColumns, taskCount);
                  placer.assumeSize(exchange);
                  return sortRows(exchange, keyColumns);
                });
    return joinPages(rows, plan.getLayout(read).getSourceRowCount());
  }

  private static LogicalNode sortRows(LogicalNode rows, List<Integer> keyColumns) {
    SortNode.Builder sort = SortNode.newBuilder();
    keyColumns.forEach(column -> sort.addKeys(Nodes.createSortKey(column)));
    return LogicalNode.create(PlanNode.newBuilder().setSort(sort), rows.getTypes(), rows);
  }

  private LogicalNode joinPages(LogicalNode sortedRows, double sourceRowCount) {
    JoinPagesNode.Builder format =
        JoinPagesNode.newBuilder()
            .setKeyCount(keyOrder.size())
            .setEstimatedRowCount(rowCount)
            .setSourceRowCount(sourceRowCount);
    listPayloadWords().forEach(range -> format.addBases(range.minimum()));

    LogicalNode pages =
        LogicalNode.create(
                PlanNode.newBuilder().setPageEncode(format),
                PageFormat.listPageTypes(keyOrder.size()).stream()
                    .map(TypeCodec::encodeType)
                    .toList(),
                sortedRows)
            .setName(STAGE_NAME);
    LogicalNode decoder =
        LogicalNode.create(
            PlanNode.newBuilder().setPageDecode(format),
            sortedRows.getTypes(),
            Exchanges.addUnpartitionedExchange(pages));
    JoinNode.Builder pagedJoin =
        Joins.remapBuildColumns(join, probe.getColumnCount(), columns::indexOf)
            .setHasPagedInput(true)
            .clearBuildKeyColumns()
            .addAllBuildKeyColumns(Nodes.listRange(0, keyOrder.size()))
            .clearProbeKeyColumns()
            .addAllProbeKeyColumns(keyOrder.stream().map(join::getProbeKeyColumns).toList());
    return Joins.createJoin(pagedJoin, probe, decoder);
  }
}
