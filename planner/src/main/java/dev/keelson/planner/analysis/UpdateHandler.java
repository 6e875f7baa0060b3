package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.script.Correction;
import dev.keelson.planner.script.ExpressionText;
import dev.keelson.planner.script.QueryBuilder;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.ColumnAssignment;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Removes the rows of a table that satisfy a condition, and inserts their new versions. */
record UpdateHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<Correction.Update> {
  @Override
  public void handleStatement(Correction.Update statement, WritePlanner writes) {
    CorrectedTable target = CorrectedTable.resolveTable(analysis, queries, statement.subject());
    TableDefinition declared = target.table().getSinkDefinition();
    List<String> columnNames = Lists.transform(target.table().getColumns(), Field::name);
    Map<Integer, ExpressionText> valuesByColumn = new HashMap<>();
    for (Correction.Assignment assignment : statement.assignments()) {
      Token column = assignment.column();
      if (TableColumns.findName(declared.getPrimaryKeyList(), column.value()).isPresent()) {
        throw column.createError(
            ErrorCode.UNSUPPORTED,
            "UPDATE cannot change column %s of the primary key; use INSERT INTO ... REPLACE WHERE"
                .formatted(column.value()));
      }
      valuesByColumn.put(
          ColumnAssignment.findColumn(column, columnNames, column.value()), assignment.value());
    }

    QueryBuilder selectList = target.selectRowIds();
    for (int index = 0; index < columnNames.size(); index++) {
      selectList.addSyntax(",");
      if (valuesByColumn.get(index) instanceof ExpressionText value) {
        selectList.addExpression(value);
      } else {
        selectList.addIdentifier(columnNames.get(index));
      }
    }
    View newRows = target.removeRows(selectList, statement.alias(), statement.condition(), writes);
    // Each row keeps its key, so neither the planner nor the commit has to check it.
    TableDefinition definition =
        declared.toBuilder()
            .clearPrimaryKey()
            .clearPartitionColumns()
            .addAllPartitionColumns(target.table().getStoredDefinition().getPartitionColumnsList())
            .build();
    writes.addSink(statement.subject(), definition, Mode.ROW_CHANGES, List.of(), newRows);
    target.recordWrite(writes);
  }
}
