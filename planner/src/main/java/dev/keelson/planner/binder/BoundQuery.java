package dev.keelson.planner.binder;

import dev.keelson.planner.relational.BoundRelation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;

/** A relation with one column for each of its fields. */
public record BoundQuery(BoundRelation relation, List<Column> columns) {
  /** Returns a query whose fields have the names and types of {@code outputs}. */
  static BoundQuery createQuery(BoundRelation relation, List<Column> outputs) {
    List<Column> fields = new ArrayList<>();
    outputs.forEach(
        output -> fields.add(Column.createField(output.name(), fields.size(), output.getType())));
    return new BoundQuery(relation, fields);
  }

  static BoundQuery createProject(BoundRelation input, List<Column> outputs) {
    return createQuery(new BoundRelation.Project(input, Column.listValues(outputs)), outputs);
  }

  List<RelDataType> getTypes() {
    return columns.stream().map(Column::getType).toList();
  }

  /** Applies a column list, as in {@code AS t (a, b)}. An empty list keeps the names. */
  BoundQuery renameColumns(List<SqlNode> names, SqlNode position) {
    if (names.isEmpty()) {
      return this;
    }
    if (names.size() != columns.size()) {
      throw new BindException(
          position,
          "The column list has %d names, but the query has %d columns"
              .formatted(names.size(), columns.size()));
    }
    List<Column> renamed = new ArrayList<>();
    for (String name : SqlIdentifier.simpleNames(names)) {
      renamed.add(new Column(name, columns.get(renamed.size()).value()));
    }
    return new BoundQuery(relation, renamed);
  }

  BoundQuery castColumns(List<RelDataType> types, QueryContext context) {
    List<Column> outputs = new ArrayList<>();
    for (Column column : columns) {
      outputs.add(
          new Column(column.name(), context.castValue(column.value(), types.get(outputs.size()))));
    }
    return outputs.equals(columns) ? this : createProject(relation, outputs);
  }

  /**
   * Gives the columns {@code types}, which have the same stored values. An empty list keeps theirs.
   */
  BoundQuery retypeColumns(List<RelDataType> types) {
    return types.isEmpty()
        ? this
        : new BoundQuery(
            relation,
            IntStream.range(0, types.size())
                .mapToObj(
                    index -> Column.createField(columns.get(index).name(), index, types.get(index)))
                .toList());
  }
}
