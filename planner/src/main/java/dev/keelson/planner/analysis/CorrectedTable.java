package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.binder.HiddenNames;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.SinkOrdering;
import dev.keelson.planner.script.ExpressionText;
import dev.keelson.planner.script.QueryBuilder;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.RowIds;
import java.util.List;
import java.util.Optional;

/**
 * The target of a correction. It composes and compiles the queries that select the target's rows.
 */
record CorrectedTable(ScriptAnalysis analysis, QueryAnalyzer queries, Token name, Table table) {
  /** The name under which a composed query reads its input. */
  private static final String INPUT_NAME = HiddenNames.createName("input");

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
    TableDefinition.Builder definition = table.getSinkDefinition().toBuilder();
    if (table.isStored()) {
      TableDefinition stored = table.getStoredDefinition();
      if (definition.getPartitionColumnsCount() == 0) {
        definition.addAllPartitionColumns(stored.getPartitionColumnsList());
      }
      if (definition.getPrimaryKeyCount() == 0) {
        definition.addAllPrimaryKey(stored.getPrimaryKeyList());
      }
    }
    return definition.build();
  }

  /** Removes the stored rows for which {@code condition} is true, and returns them. */
  View removeRows(Token alias, Optional<ExpressionText> condition, WritePlanner writes) {
    List<Field> rowIds =
        Lists.transform(
            RowIds.COLUMNS, id -> new Field(HiddenNames.createName(id.name()), id.type()));
    QueryBuilder query = selectColumns(Nodes.concatenate(rowIds, table.getColumns()));
    addFromClause(query, alias);
    condition.ifPresent(text -> query.addSyntax("WHERE").addExpression(text));
    View rows =
        compileQuery(
            query,
            new View(Nodes.concatenate(table.getColumns(), rowIds), table.addRowIds().getNode()));
    int idCount = RowIds.COLUMNS.size();
    int columnCount = rows.columns().size();
    writes.addRemoval(
        name, table.getStoredDefinition(), rows.node().selectColumns(Nodes.listRange(0, idCount)));
    return new View(
        rows.columns().subList(idCount, columnCount),
        rows.node().selectColumns(Nodes.listRange(idCount, columnCount)));
  }

  /**
   * Returns {@code rows} with a further column for each of {@code values}, which can read the
   * others.
   */
  View appendColumns(View rows, Token alias, List<ExpressionText> values) {
    QueryBuilder query = selectColumns(rows.columns());
    values.forEach(value -> query.addSyntax(",").addExpression(value));
    addFromClause(query, alias);
    View extended = compileQuery(query, rows);
    if (SinkOrdering.hasUnlimitedOrder(rows.node())
        && !SinkOrdering.hasUnlimitedOrder(extended.node())) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "With a subquery in REPLACE WHERE or PARTITION, the write to %s cannot keep the order of its rows; remove the ORDER BY"
              .formatted(name.value()));
    }
    return extended;
  }

  /** Makes later statements that read the table fail, unless the statement is only explained. */
  void recordWrite(WritePlanner writes) {
    if (writes.equals(analysis.getWrites())) {
      queries.getStaleReads().addWrite(name, table.getSinkDefinition());
    }
  }

  private QueryBuilder selectColumns(List<Field> columns) {
    return new QueryBuilder(name)
        .addSyntax("SELECT")
        .addIdentifiers(Lists.transform(columns, Field::name));
  }

  private static void addFromClause(QueryBuilder query, Token alias) {
    query.addSyntax("FROM").addIdentifier(INPUT_NAME).addSyntax("AS").addIdentifier(alias.value());
  }

  private View compileQuery(QueryBuilder query, Relation input) {
    return analysis
        .getScope()
        .compileWithRelation(
            INPUT_NAME, input, () -> queries.compileOutput(name, query.buildQuery(), name.value()));
  }
}
