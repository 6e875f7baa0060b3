package dev.keelson.execution.join;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongRanges;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.KeyFilter;
import dev.keelson.execution.expression.Literals;
import dev.keelson.execution.join.page.PageTable;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.Literal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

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
  private final Set<Literal> values = new HashSet<>();
  private boolean hasAllValues = true;
  private long rowCount;

  /** The minimum and the maximum. */
  private final long[] range = {Long.MAX_VALUE, Long.MIN_VALUE};

  private KeySummary(int probeColumn, int buildColumn, DataType type) {
    this.probeColumn = probeColumn;
    this.buildColumn = buildColumn;
    this.type = type;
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
    Column keys = batch.getColumn(buildColumn);
    rowCount += batch.getRowCount();
    hasAllValues &= rowCount <= MAX_LOOKUP_COUNT;
    for (int row = 0; row < batch.getRowCount() && hasAllValues; row++) {
      if (!keys.isNull(row)) {
        Literal value = Literals.createLiteral(keys, row);
        values.add(value);
        hasAllValues =
            values.size() <= MAX_VALUE_COUNT && value.getBytesValue().size() <= MAX_VALUE_BYTES;
      }
    }
    if (keys instanceof LongColumn longs && keys.getNulls() == null) {
      LongRanges.extendRange(longs.getValues(), 0, batch.getRowCount(), range);
    } else if (keys instanceof LongColumn longs) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        if (!longs.isNull(row)) {
          LongRanges.extendRange(longs.getValues(), row, row + 1, range);
        }
      }
    }
  }

  /** Summarizes the keys of {@code pages} by their range. */
  void addPages(PageTable pages) {
    hasAllValues = false;
    LongRanges.extendRange(pages.getKeyBounds(buildColumn), 0, 2, range);
  }

  Optional<KeyFilter> createFilter() {
    if (hasAllValues) {
      return Optional.of(createFilter(values.stream(), false));
    }
    return type.getLayout() == ColumnLayout.LONG
        ? Optional.of(
            createFilter(
                Arrays.stream(range)
                    .mapToObj(bound -> Literal.newBuilder().setLongValue(bound).build()),
                true))
        : Optional.empty();
  }

  private KeyFilter createFilter(Stream<Literal> literals, boolean isRange) {
    Expression.Builder value = Expression.newBuilder().setType(TypeCodec.encodeType(type));
    return new KeyFilter(
        probeColumn,
        literals.map(literal -> value.setLiteral(literal).build()).toList(),
        isRange,
        Optional.empty());
  }
}
