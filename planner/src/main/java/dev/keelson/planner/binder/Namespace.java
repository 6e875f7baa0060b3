package dev.keelson.planner.binder;

import com.google.common.base.Splitter;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.RexNodes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.parser.SqlParserPos;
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

  record Table(SqlIdentifier name, List<Column> columns) {
    /** Returns whether the table's name ends with the parts of {@code qualifier}. */
    boolean matchesQualifier(List<String> qualifier) {
      // The schema name of another catalog's table starts with that catalog.
      return endsWith(name.names, qualifier)
          || (name.names.size() == 3
              && name.names.get(1).contains(".")
              && endsWith(
                  Nodes.concatenate(
                      Splitter.on('.').splitToList(name.names.get(1)),
                      List.of(name.names.getLast())),
                  qualifier));
    }

    private static boolean endsWith(List<String> names, List<String> qualifier) {
      int offset = names.size() - qualifier.size();
      return offset >= 0
          && IntStream.range(0, qualifier.size())
              .allMatch(index -> names.get(offset + index).equalsIgnoreCase(qualifier.get(index)));
    }
  }

  /** Each of {@code columns} belongs to the table at the same index of {@code qualifiers}. */
  static Namespace createTables(
      List<TableName> qualifiers, List<Column> columns, SqlParserPos position) {
    Map<TableName, Table> tablesByName = new LinkedHashMap<>();
    for (int index = 0; index < columns.size(); index++) {
      tablesByName
          .computeIfAbsent(
              qualifiers.get(index),
              name -> new Table(new SqlIdentifier(name.listParts(), position), new ArrayList<>()))
          .columns()
          .add(columns.get(index));
    }
    return new Namespace(columns, List.copyOf(tablesByName.values()), columns.size());
  }

  static Namespace createTable(@Nullable SqlIdentifier name, List<Column> columns) {
    return new Namespace(
        columns, name == null ? List.of() : List.of(new Table(name, columns)), columns.size());
  }

  List<Column> listAllColumns() {
    return Stream.concat(
            columns.stream(), tables.stream().flatMap(table -> table.columns().stream()))
        .toList();
  }

  /** Returns the table that the first {@code partCount} parts of {@code name} refer to. */
  Optional<Table> findTable(SqlIdentifier name, int partCount) {
    List<String> qualifier = name.names.subList(0, partCount);
    List<Table> matches =
        tables.stream().filter(table -> table.matchesQualifier(qualifier)).toList();
    if (matches.size() > 1) {
      throw new BindException(
          name, "Table '%s' is ambiguous".formatted(String.join(".", qualifier)));
    }
    return matches.stream().findFirst();
  }

  /** Returns the namespace of a join, whose right fields follow the fields of this namespace. */
  Namespace appendNamespace(Namespace right) {
    List<Table> allTables = new ArrayList<>(tables);
    for (Table table : right.tables) {
      if (tables.stream()
          .anyMatch(
              left ->
                  left.matchesQualifier(table.name().names)
                      || table.matchesQualifier(left.name().names))) {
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
