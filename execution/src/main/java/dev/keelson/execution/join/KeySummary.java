package dev.keelson.execution.join;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.KeyFilter;
import dev.keelson.execution.expression.Literals;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.hash.RowBounds;
import dev.keelson.execution.join.page.PageTable;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the values of one key column of a join's build input, or their range if they are many.
 */
final class KeySummary {
  private static final int MAX_VALUE_COUNT = 1024;
  private static final int MAX_VALUE_BYTES = 256;

  /**
   * Beyond this many rows, looking each one up would cost more than the filter is likely to save.
   */
  private static final int MAX_LOOKUP_COUNT = 64 * MAX_VALUE_COUNT;

  private final int probeColumn;
  private final int buildColumn;
  private final DataType type;
  private final RowBounds bounds;

  /** The distinct keys, or null once they are too many. */
  private @Nullable GroupTable values;

  private long rowCount;

  private KeySummary(int probeColumn, int buildColumn, DataType type) {
    this.probeColumn = probeColumn;
    this.buildColumn = buildColumn;
    this.type = type;
    this.bounds = new RowBounds(List.of(type));
    this.values = new GroupTable(List.of(type));
  }

  /** Returns a summary for each key by which {@code join} can filter the scan that probes it. */
  static List<KeySummary> createSummaries(JoinNode join, List<DataType> buildTypes) {
    List<KeySummary> summaries = new ArrayList<>();
    if (join.getType() == JoinNode.Type.INNER || join.getType() == JoinNode.Type.SEMI) {
      for (int index = 0; index < join.getProbeKeyColumnsCount(); index++) {
        DataType type = buildTypes.get(join.getBuildKeyColumns(index));
        boolean matchesNulls = join.getNullsMatchCount() > 0 && join.getNullsMatch(index);
        if (!matchesNulls && !type.isFloatingPoint() && type.fields().isEmpty()) {
          summaries.add(
              new KeySummary(join.getProbeKeyColumns(index), join.getBuildKeyColumns(index), type));
        }
      }
    }
    return summaries;
  }

  void addBatch(RowBatch batch) {
    RowBatch keys = new RowBatch(batch.getRowCount(), batch.getColumn(buildColumn));
    rowCount += keys.getRowCount();
    if (rowCount > MAX_LOOKUP_COUNT
        || (values != null
            && keys.getColumn(0) instanceof BytesColumn strings
            && strings.getMaxLength() > MAX_VALUE_BYTES)) {
      values = null;
    }
    if (values != null) {
      values.findOrAddGroups(keys, new int[keys.getRowCount()]);
      values = values.getGroupCount() <= MAX_VALUE_COUNT ? values : null;
    }
    if (type.getLayout() == ColumnLayout.LONG) {
      bounds.addBatch(keys);
    }
  }

  /** Summarizes the keys of {@code pages} by their range. */
  void addPages(PageTable pages) {
    values = null;
    bounds.addBatch(new RowBatch(2, new LongColumn(2, pages.getKeyBounds(buildColumn), null)));
  }

  Optional<KeyFilter> createFilter() {
    if (values != null) {
      Column keys = values.getKeys(0, values.getGroupCount()).getColumn(0);
      return Optional.of(
          createFilter(
              IntStream.range(0, keys.getRowCount())
                  .filter(row -> !keys.isNull(row))
                  .mapToObj(row -> Literals.createLiteral(keys, row)),
              false));
    }
    return type.getLayout() == ColumnLayout.LONG
        ? Optional.of(
            createFilter(
                LongStream.of(bounds.getMinimum(0), bounds.getMinimum(0) + bounds.getSpan(0))
                    .mapToObj(bound -> Literal.newBuilder().setLongValue(bound).build()),
                true))
        : Optional.empty();
  }

  private KeyFilter createFilter(Stream<Literal> literals, boolean isRange) {
    Expression.Builder value = Expression.newBuilder().setType(TypeCodec.encodeType(type));
    return KeyFilter.ofValues(
        probeColumn, literals.map(literal -> value.setLiteral(literal).build()).toList(), isRange);
  }
}
