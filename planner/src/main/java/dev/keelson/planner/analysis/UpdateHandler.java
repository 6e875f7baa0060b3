package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.script.Correction;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.ColumnAssignment;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableColumns;
import java.util.ArrayList;
import java.util.List;

/** Removes the rows of a table that satisfy a condition, and inserts their new versions. */
record UpdateHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<Correction.Update> {
  @Override
  public void handleStatement(Correction.Update statement, WritePlanner writes) {
    CorrectedTable target = CorrectedTable.resolveTable(analysis, queries, statement.subject());
    TableDefinition definition = target.getSinkDefinition();
    List<String> columnNames = Lists.transform(target.table().getColumns(), Field::name);
    // Indexes into the old values of a row, followed by the assigned ones.
    List<Integer> valueIndexes = new ArrayList<>(Nodes.listRange(0, columnNames.size()));
    int nextValueIndex = columnNames.size();
    for (Correction.Assignment assignment : statement.assignments()) {
      Token column = assignment.column();
      if (TableColumns.findName(definition.getPrimaryKeyList(), column.value()).isPresent()) {
        throw column.createError(
            ErrorCode.UNSUPPORTED,
            "UPDATE cannot change column %s of the primary key; use INSERT INTO ... REPLACE WHERE"
                .formatted(column.value()));
      }
      valueIndexes.set(
          ColumnAssignment.findColumn(column, columnNames, column.value()), nextValueIndex++);
    }

    View values =
        target.appendColumns(
            target.removeRows(statement.alias(), statement.condition(), writes),
            statement.alias(),
            Lists.transform(statement.assignments(), Correction.Assignment::value));
    View newRows =
        new View(
            Lists.transform(valueIndexes, values.columns()::get),
            values.node().selectColumns(valueIndexes));
    writes.addSink(statement.subject(), definition, Mode.ROW_CHANGES, List.of(), newRows);
    writes.markKeysPreserved();
    target.recordWrite(writes);
  }
}
