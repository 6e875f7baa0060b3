package dev.keelson.planner.sql;

import static dev.keelson.planner.logical.Expressions.BOOLEAN;
import static dev.keelson.planner.logical.Expressions.createCall;

import dev.keelson.planner.expression.Comparisons;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlKind;

/**
 * Joins the rows whose leading fields are pairwise equal or NULL, as IN compares them, by one hash
 * join.
 *
 * <p>The null mask of a row states which of its fields are NULL. Each row is repeated for each
 * distinct mask of the other input, with the masked fields cleared. Two rows then match if their
 * cleared fields are not distinct.
 */
final class NullableRowJoin {
  /** Wider rows can have so many masks that a join on a prefix of the fields selects them. */
  private static final int MAX_CROSS_JOIN_FIELD_COUNT = 4;

  private static final int PREFIX_FIELD_COUNT = 2;

  private NullableRowJoin() {}

  /**
   * Returns each matching pair at least once. A right field is NULL if the left one is. The columns
   * after the first {@code fieldCount} must not be distinct, except for those that only {@code
   * right} has.
   */
  static LogicalNode joinRows(LogicalNode left, LogicalNode right, int fieldCount) {
    int columnCount = left.getColumnCount();
    LogicalNode leftCopies = appendMasks(left, right, fieldCount);
    LogicalNode probe =
        leftCopies.addProject(
            Nodes.concatenate(left.getColumns(), clearFields(leftCopies, fieldCount)));
    LogicalNode rightCopies = appendMasks(right, left, fieldCount);
    LogicalNode build =
        Nodes.createDistinct(
            rightCopies.addProject(
                Nodes.concatenate(
                    clearFields(rightCopies, fieldCount),
                    rightCopies.getColumns().subList(fieldCount, rightCopies.getColumnCount()))));

    List<Expression> columns = Joins.listInputColumns(probe, build);
    List<Expression> buildColumns = columns.subList(probe.getColumnCount(), columns.size());
    List<Expression> conjuncts =
        new ArrayList<>(
            Joins.createNullSafeEqualities(
                columns.subList(fieldCount, columnCount),
                buildColumns.subList(fieldCount, columnCount)));
    for (int field = 0; field < fieldCount; field++) {
      conjuncts.add(
          createCall(
              BuiltInScalar.NOT,
              BOOLEAN,
              Comparisons.createComparison(
                  SqlKind.IS_DISTINCT_FROM,
                  columns.get(columnCount + field),
                  buildColumns.get(field))));
      conjuncts.add(
          createCall(
              BuiltInScalar.EQUAL,
              BOOLEAN,
              createPresenceTest(columns.get(field)),
              buildColumns.get(right.getColumnCount() + field)));
    }
    return Joins.createJoin(JoinNode.Type.INNER, probe, build, conjuncts)
        .addProject(
            Nodes.concatenate(left.getColumns(), buildColumns.subList(0, right.getColumnCount())));
  }

  /**
   * Repeats each of {@code rows} for each mask of {@code other}, as one column per field that is
   * false for a NULL.
   */
  private static LogicalNode appendMasks(LogicalNode rows, LogicalNode other, int fieldCount) {
    List<Expression> mask =
        other.getColumns().stream()
            .limit(fieldCount)
            .map(NullableRowJoin::createPresenceTest)
            .toList();
    if (fieldCount <= MAX_CROSS_JOIN_FIELD_COUNT) {
      return Joins.createJoin(
          JoinNode.Type.INNER, rows, Nodes.createDistinct(other.addProject(mask)), List.of());
    }
    List<Expression> keys = listPrefixColumns(rows, fieldCount);
    LogicalNode pairs =
        joinRows(
            Nodes.createDistinct(rows.addProject(keys)),
            other.addProject(Nodes.concatenate(listPrefixColumns(other, fieldCount), mask)),
            PREFIX_FIELD_COUNT);
    LogicalNode masks =
        Nodes.createDistinct(
            pairs.selectColumns(
                Nodes.concatenate(
                    Nodes.listRange(2 * keys.size(), pairs.getColumnCount()),
                    Nodes.listRange(0, keys.size()))));
    List<Expression> columns = Joins.listInputColumns(rows, masks);
    int maskEnd = rows.getColumnCount() + fieldCount;
    return Joins.createJoin(
            JoinNode.Type.INNER,
            rows,
            masks,
            Joins.createNullSafeEqualities(keys, columns.subList(maskEnd, columns.size())))
        .addProject(columns.subList(0, maskEnd));
  }

  /** Returns the fields of the prefix, then the columns after the first {@code fieldCount}. */
  private static List<Expression> listPrefixColumns(LogicalNode rows, int fieldCount) {
    List<Expression> columns = rows.getColumns();
    return Nodes.concatenate(
        columns.subList(0, PREFIX_FIELD_COUNT), columns.subList(fieldCount, columns.size()));
  }

  private static List<Expression> clearFields(LogicalNode copies, int fieldCount) {
    int maskStart = copies.getColumnCount() - fieldCount;
    return IntStream.range(0, fieldCount)
        .mapToObj(
            field ->
                Expressions.maskValue(copies.getColumn(field), copies.getColumn(maskStart + field)))
        .toList();
  }

  private static Expression createPresenceTest(Expression value) {
    return createCall(BuiltInScalar.IS_NOT_NULL, BOOLEAN, value);
  }
}
