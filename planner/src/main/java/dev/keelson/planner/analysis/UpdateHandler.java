package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.script.Correction;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableColumns;
import java.util.List;

/** Removes the rows of a table that satisfy a condition, and inserts their new versions. */
record UpdateHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<Correction.Update> {
  @Override
  public void handleStatement(Correction.Update statement, WritePlanner writes) {
    Token name = statement.subject();
    CorrectedTable target = CorrectedTable.resolveTable(analysis, queries, name);
    TableDefinition definition = target.getSinkDefinition();
    List<Token> columnNames =
        Lists.transform(statement.assignments(), Correction.Assignment::column);
    for (Token column : columnNames) {
      if (TableColumns.findName(definition.getPrimaryKeyList(), column.value()).isPresent()) {
        throw column.createError(
            ErrorCode.UNSUPPORTED,
            "UPDATE cannot change column %s of the primary key; use MERGE or INSERT INTO ... REPLACE WHERE"
                .formatted(column.value()));
      }
    }
    List<Field> columns = target.table().getColumns();
    LogicalNode oldRows = target.selectRows(statement.alias(), statement.condition());
    target.removeRows(CorrectedTable.addUpdateFlag(target.selectRowIds(oldRows), true), writes);
    LogicalNode values =
        target.appendColumns(
            oldRows,
            columns,
            statement.alias(),
            Lists.transform(statement.assignments(), Correction.Assignment::value));
    LogicalNode newRows =
        writes
            .getAssignment()
            .updateColumns(
                name,
                columns,
                columnNames,
                values,
                Nodes.listRange(oldRows.getColumnCount(), values.getColumnCount()));
    writes.addChangedRows(
        name,
        definition,
        CorrectedTable.addUpdateFlag(target.computeColumns(newRows, columnNames, true), true));
    writes.markKeysPreserved();
    writes.setStatementName(statement.subject(), "UPDATE");
    target.recordWrite(writes);
  }
}
