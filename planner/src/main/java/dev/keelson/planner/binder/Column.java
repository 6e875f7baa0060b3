package dev.keelson.planner.binder;

import java.util.List;
import java.util.Optional;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlIdentifier;

/** A name for an expression over the fields of the current row. */
public record Column(String name, RexNode value) {
  /** Every field is nullable, because an outer join or a grouping set can make it NULL. */
  static Column createField(String name, int index, RelDataType type) {
    return new Column(name, new RexInputRef(index, ScalarConverter.toNullable(type)));
  }

  static List<RexNode> listValues(List<Column> columns) {
    return columns.stream().map(Column::value).toList();
  }

  /**
   * Returns the column that is called {@code name}; throws if columns with other values are too.
   */
  static Optional<Column> findColumn(List<Column> columns, SqlIdentifier name) {
    List<Column> matches =
        columns.stream().filter(column -> column.hasName(name.getSimple())).toList();
    if (matches.stream().map(Column::value).distinct().count() > 1) {
      throw new BindException(name, "Column '%s' is ambiguous".formatted(name));
    }
    return matches.stream().findFirst();
  }

  static Column getColumn(List<Column> columns, SqlIdentifier name) {
    return (name.isSimple() ? findColumn(columns, name) : Optional.<Column>empty())
        .orElseThrow(() -> createNotFoundError(name));
  }

  static BindException createNotFoundError(SqlIdentifier name) {
    return new BindException(name, "Column '%s' not found".formatted(name));
  }

  boolean hasName(String otherName) {
    return name.equalsIgnoreCase(otherName);
  }

  public RelDataType getType() {
    return value.getType();
  }
}
