package dev.keelson.planner.binder;

import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.RexNodes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * The names that a FROM clause defines.
 *
 * @param columns what an unqualified name or {@code *} refers to; a column of USING occurs once
 * @param tables what a qualified name refers to
 * @param fieldCount the number of fields of the clause's relation
 */
record Namespace(List<Column> columns, List<Table> tables, int fieldCount) {
  static final Namespace EMPTY = new Namespace(List.of(), List.of(), 0);

  record Table(SqlIdentifier name, List<Column> columns) {}

  static Namespace createTable(@Nullable SqlIdentifier name, List<Column> columns) {
    return new Namespace(
        columns, name == null ? List.of() : List.of(new Table(name, columns)), columns.size());
  }

  List<Column> listAllColumns() {
    return Stream.concat(
            columns.stream(), tables.stream().flatMap(table -> table.columns().stream()))
        .toList();
  }

  Optional<Table> findTable(String name) {
    return tables.stream()
        .filter(table -> table.name().getSimple().equalsIgnoreCase(name))
        .findFirst();
  }

  /** Returns the namespace of a join, whose right fields follow the fields of this namespace. */
  Namespace appendNamespace(Namespace right) {
    List<Table> allTables = new ArrayList<>(tables);
    for (Table table : right.tables) {
      if (findTable(table.name().getSimple()).isPresent()) {
        throw new BindException(
            table.name(),
            "FROM has two tables named '%s'; give one an alias".formatted(table.name()));
      }
      allTables.add(new Table(table.name(), shiftColumns(table.columns())));
    }
    return new Namespace(
        Nodes.concatenate(columns, shiftColumns(right.columns)),
        allTables,
        fieldCount + right.fieldCount);
  }

  /** Returns this namespace, in which each name that {@code other} also has is ambiguous. */
  Namespace addConflictingColumns(Namespace other) {
    return new Namespace(
        appendNamespace(other).columns().stream()
            .filter(column -> hasColumn(column.name()))
            .toList(),
        tables,
        fieldCount);
  }

  boolean hasColumn(String name) {
    return columns.stream().anyMatch(column -> column.hasName(name));
  }

  /** Returns the names of the fields from {@code firstField} on. */
  Namespace hideFieldsBefore(int firstField) {
    Predicate<Column> isVisible =
        column -> RexNodes.findFields(List.of(column.value())).getFirst() >= firstField;
    return new Namespace(
        columns.stream().filter(isVisible).toList(),
        tables.stream().filter(table -> isVisible.test(table.columns().getFirst())).toList(),
        fieldCount);
  }

  private List<Column> shiftColumns(List<Column> rightColumns) {
    return rightColumns.stream()
        .map(column -> new Column(column.name(), RexNodes.shiftFields(column.value(), fieldCount)))
        .toList();
  }
}
