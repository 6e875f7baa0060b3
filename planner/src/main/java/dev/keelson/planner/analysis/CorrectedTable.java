package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.SinkOrdering;
import dev.keelson.planner.script.ExpressionText;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.AliasedRows.Alias;
import dev.keelson.planner.write.StoredExpressions;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.TableSink;
import java.util.List;
import java.util.Optional;

/**
 * The target of a correction. It composes and compiles the queries that select the target's rows.
 */
record CorrectedTable(ScriptAnalysis analysis, QueryAnalyzer queries, Token name, Table table) {

  /** Throws unless {@code name} refers to a table that can be corrected. */
  static CorrectedTable resolveTable(ScriptAnalysis analysis, QueryAnalyzer queries, Token name) {
    Table table = analysis.getTable(name);
    table.validateCorrection(name);
    return new CorrectedTable(analysis, queries, name, table);
  }

  /**
   * Returns the definition for the new rows. It has the stored partitioning and key unless they are
   * declared.
   */
  TableDefinition getSinkDefinition() {
    return table.getSinkDefinitionWithStoredLayout();
  }

  /**
   * Returns the stored rows for which {@code condition} is true, followed by their {@link RowIds}.
   */
  LogicalNode selectRows(Token alias, Optional<ExpressionText> condition) {
    return getExpressions()
        .filterRows(
            table.addRowIds().getNode(),
            new Alias(getQualifier(alias), table.getColumns(), 0),
            condition);
  }

  /**
   * Returns the {@link RowIds} of {@code rows}, which start with the columns of {@link
   * #selectRows}.
   */
  LogicalNode selectRowIds(LogicalNode rows) {
    int columnCount = table.getColumns().size();
    return rows.selectColumns(Nodes.listRange(columnCount, columnCount + RowIds.COLUMNS.size()));
  }

  /** Removes the stored rows for which {@code condition} is true. */
  void removeRows(Token alias, Optional<ExpressionText> condition, WritePlanner writes) {
    removeRows(selectRowIds(selectRows(alias, condition)), writes);
  }

  void removeRows(LogicalNode rowIds, WritePlanner writes) {
    if (!table.isNew()) {
      writes.addRemoval(name, table.getStoredDefinition(), rowIds);
    }
  }

  /**
   * Appends the column that tells a sink whether a row is the old or new version of an updated row.
   */
  static LogicalNode addUpdateFlag(LogicalNode rows, boolean isUpdate) {
    return rows.addProject(
        Nodes.concatenate(
            rows.getColumns(), List.of(isUpdate ? Expressions.TRUE : Expressions.FALSE)));
  }

  /**
   * Returns {@code rows} with a further column for each of {@code values}, which can read the
   * leading columns as {@code visibleColumns}.
   */
  LogicalNode appendColumns(
      LogicalNode rows, List<Field> visibleColumns, Token alias, List<ExpressionText> values) {
    LogicalNode extended =
        getExpressions()
            .appendColumns(
                rows, List.of(new Alias(getQualifier(alias), visibleColumns, 0)), values);
    if (SinkOrdering.hasUnlimitedOrder(rows) && !SinkOrdering.hasUnlimitedOrder(extended)) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "With a subquery in REPLACE WHERE or PARTITION, the write to %s cannot keep the order of its rows; remove the ORDER BY"
              .formatted(name.value()));
    }
    return extended;
  }

  /** See {@link StoredExpressions#computeColumns}. */
  LogicalNode computeColumns(LogicalNode newRows, List<Token> assignedNames, boolean isUpdate) {
    TableDefinition definition = getSinkDefinition();
    TableSink sink =
        name.reportErrors(
            () ->
                analysis
                    .getConnectors()
                    .createSink(
                        SinkDefinition.newBuilder()
                            .setMode(SinkDefinition.Mode.ROW_CHANGES)
                            .setTable(definition)
                            .build()));
    return new StoredExpressions(name, sink)
        .computeColumns(
            newRows, definition, Lists.transform(assignedNames, Token::value), isUpdate);
  }

  /** Makes later statements that read the table fail, unless the statement is only explained. */
  void recordWrite(WritePlanner writes) {
    if (writes.equals(analysis.getWrites())) {
      queries.getStaleReads().addWrite(name, table.getSinkDefinition());
    }
  }

  RowExpressions getExpressions() {
    return new RowExpressions(analysis.getScope(), queries, name);
  }

  /**
   * Returns the name by which expressions refer to the table. Without an alias, {@code alias} is
   * the table's own token.
   */
  TableName getQualifier(Token alias) {
    return alias.equals(name)
        ? analysis.getScope().resolveName(name.getTableName())
        : alias.getTableName();
  }
}
