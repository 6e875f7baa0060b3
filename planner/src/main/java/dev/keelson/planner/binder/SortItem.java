package dev.keelson.planner.binder;

import dev.keelson.planner.relational.SortOrder;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;

/** One key of an ORDER BY clause. By default NULL is the largest value. */
record SortItem(SqlNode key, SortOrder order) {
  static List<SortItem> parseItems(List<SqlNode> nodes) {
    return nodes.stream().map(SortItem::parseItem).toList();
  }

  /** In Trino's dialect, NULL is last by default in both directions. */
  static List<SortItem> parseItems(List<SqlNode> nodes, QueryContext context) {
    return parseItems(
        nodes.stream()
            .map(
                node ->
                    context.hasTrinoDialect() && node.getKind() == SqlKind.DESCENDING
                        ? SqlStdOperatorTable.NULLS_LAST.createCall(node.getParserPosition(), node)
                        : node)
            .toList());
  }

  static List<SortOrder> listOrders(List<SortItem> items) {
    return items.stream().map(SortItem::order).toList();
  }

  private static SortItem parseItem(SqlNode node) {
    return switch (node.getKind()) {
      case NULLS_FIRST, NULLS_LAST -> {
        SortItem item = parseItem(((SqlCall) node).operand(0));
        yield new SortItem(
            item.key,
            new SortOrder(item.order.isDescending(), node.getKind() == SqlKind.NULLS_FIRST));
      }
      case DESCENDING -> new SortItem(((SqlCall) node).operand(0), new SortOrder(true, true));
      case AS -> throw new BindException(node, "A key of ORDER BY cannot have an alias");
      default -> new SortItem(node, new SortOrder(false, false));
    };
  }
}
