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
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.JoinPagesNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.spi.function.BuiltInScalar;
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
    this.keyOrder =
        Nodes.listRange(0, join.getBuildKeyColumnsCount()).stream()
            .sorted(
                Comparator.comparingLong(index -> bounds.getSpan(join.getBuildKeyColumns(index))))
            .toList();
    keyOrder.forEach(index -> columns.add(join.getBuildKeyColumns(index)));
    BitSet usedColumns = Expressions.findColumns(join.getResidualCondition());
    join.getOutputColumnsList().forEach(usedColumns::set);
    usedColumns.stream()
        .filter(column -> column >= probe.getColumnCount())
        .forEach(column -> Nodes.findOrAdd(columns, column - probe.getColumnCount()));
  }

  /** Returns a low estimate of the table's size, or nothing if pages do not suit the join. */
  OptionalDouble estimateTableBytes() {
    if (keyOrder.isEmpty()
        || join.getNullsMatchList().contains(true)
        || listKeyColumns().stream().anyMatch(column -> !isOrderedAsLong(types.get(column)))
        || columns.stream().anyMatch(column -> types.get(column).getLayout() == ColumnLayout.BYTES)
        || !Coercions.isInteger(types.get(listKeyColumns().getLast()))
        || bounds.getSpan(listKeyColumns().getLast()) < MIN_MINOR_KEY_SPAN
        || listPayloadWords().size() > PageFormat.MAX_WORD_COUNT) {
      return OptionalDouble.empty();
    }
    double keyCount = 1;
    for (int column : listKeyColumns()) {
      long span = bounds.getSpan(column);
      keyCount *= span < 0 ? Double.POSITIVE_INFINITY : span + 1.0;
    }
    // The ranges come from a sample, so unique keys can seem slightly too many.
    if (keyCount < 0.9 * rowCount || keyCount > MAX_POSSIBLE_KEYS_PER_ROW * rowCount) {
      return OptionalDouble.empty();
    }
    double rowBits = listPayloadWords().stream().mapToInt(RowBounds.WordRange::bitCount).sum();
    return OptionalDouble.of(
        keyCount * BYTES_PER_POSSIBLE_KEY + rowCount * MIN_WIDTH_FRACTION * rowBits / Byte.SIZE);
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

  /** Returns an exchange that gives all rows of a page to one of {@code taskCount} tasks. */
  LogicalNode createExchange(int taskCount) {
    List<Expression> values = columns.stream().map(read::getColumn).toList();
    List<Expression> pageKey = new ArrayList<>(values.subList(0, keyOrder.size()));
    List<Expression> conditions =
        pageKey.stream()
            .map(key -> Expressions.createCall(BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, key))
            .toList();
    Expression minorKey = Expressions.createCast(pageKey.removeLast(), Expressions.BIGINT);
    pageKey.add(applyFunction(BuiltInScalar.BITAND, minorKey, -1L << PageFormat.PAGE_SHIFT));
    Expression hash = Expressions.createCall(BuiltInScalar.HASH64, Expressions.BIGINT, pageKey);
    Expression partition =
        applyFunction(
            BuiltInScalar.MOD,
            applyFunction(BuiltInScalar.BITAND, hash, Integer.MAX_VALUE),
            taskCount);
    return RangePartitioning.addRangeExchange(
        read.addProject(conditions, Nodes.concatenate(values, List.of(partition)))
            .setName("join pages"),
        taskCount);
  }

  private static Expression applyFunction(BuiltInScalar function, Expression value, long operand) {
    return Expressions.createCall(
        function,
        Expressions.BIGINT,
        value,
        Expressions.createLiteral(operand, Expressions.BIGINT));
  }

  /** Returns the join of the probe input with the stored pages of {@code exchange}. */
  LogicalNode createJoin(LogicalNode exchange, double sourceRowCount) {
    JoinPagesNode.Builder format =
        JoinPagesNode.newBuilder()
            .setKeyCount(keyOrder.size())
            .setEstimatedRowCount(rowCount)
            .setSourceRowCount(sourceRowCount);
    listPayloadWords().forEach(range -> format.addBases(range.minimum()));
    SortNode.Builder sort = SortNode.newBuilder();
    Nodes.listRange(0, keyOrder.size())
        .forEach(column -> sort.addKeys(Nodes.createSortKey(column)));
    LogicalNode pages =
        LogicalNode.create(
                PlanNode.newBuilder().setPageEncode(format),
                PageFormat.listPageTypes(keyOrder.size()).stream()
                    .map(TypeCodec::encodeType)
                    .toList(),
                LogicalNode.create(
                    PlanNode.newBuilder().setSort(sort), exchange.getTypes(), exchange))
            .setName(exchange.getName());
    LogicalNode decoder =
        LogicalNode.create(
            PlanNode.newBuilder().setPageDecode(format),
            exchange.getTypes(),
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
