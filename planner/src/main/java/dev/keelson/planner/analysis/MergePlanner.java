package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.binder.HiddenNames;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.script.Correction;
import dev.keelson.planner.script.MergeClause;
import dev.keelson.planner.script.MergeClause.Match;
import dev.keelson.planner.script.QueryBuilder;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.AliasedRows;
import dev.keelson.planner.sql.AliasedRows.Alias;
import dev.keelson.planner.sql.Relation;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.ColumnAssignment;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans one MERGE as a single join, from which each clause selects its rows; see journal/merge.md.
 * A joined row has the target's columns, their {@link RowIds}, the source's columns, and a marker
 * that is NULL without a source row.
 */
final class MergePlanner {
  private final Correction.Merge statement;
  private final CorrectedTable target;
  private final TableDefinition definition;
  private final View source;
  private final Alias targetAlias;
  private final Alias sourceAlias;
  private final List<LogicalNode> removedRowIds = new ArrayList<>();
  private final List<LogicalNode> newRows = new ArrayList<>();
  private boolean assignsKey;

  MergePlanner(Correction.Merge statement, CorrectedTable target, View source) {
    this.statement = statement;
    this.target = target;
    this.definition = target.getSinkDefinition();
    this.source = source;
    this.targetAlias =
        new Alias(target.getQualifier(statement.alias()), target.table().getColumns(), 0);
    this.sourceAlias =
        new Alias(
            statement
                .sourceAlias()
                .map(Token::getTableName)
                .orElse(TableName.createUnqualified(HiddenNames.createName("subquery"))),
            source,
            targetAlias.columns().size() + RowIds.COLUMNS.size());
  }

  void addWrites(WritePlanner writes) {
    Token name = statement.subject();
    boolean createsTable = hasClause(Match.NOT_MATCHED_BY_TARGET) && !target.table().isStored();
    LogicalNode joinedRows = joinSource(createsTable);
    for (Match match : Match.values()) {
      if (hasClause(match)) {
        applyClauses(match, selectRows(joinedRows, match));
      }
    }
    if (!createsTable) {
      LogicalNode matchedRowIds = target.selectRowIds(selectRows(joinedRows, Match.MATCHED));
      String message =
          "Several source rows of the MERGE of line %d match one row of %s; expected at most one. Deduplicate the source, or extend the ON condition"
              .formatted(name.line(), name.value());
      removedRowIds.add(
          CorrectedTable.addUpdateFlag(rejectDuplicates(matchedRowIds, message), false));
      target.removeRows(Nodes.createUnion(removedRowIds), writes);
    }
    if (newRows.isEmpty()) {
      return;
    }
    if (assignsKey) {
      newRows.add(rejectDuplicateKeys(Nodes.createUnion(newRows)));
    }
    writes.addChangedRows(name, definition, Nodes.createUnion(newRows));
    if (!assignsKey) {
      writes.markKeysPreserved();
    }
    if (listClauses(Match.NOT_MATCHED_BY_TARGET).size() == statement.clauses().size()) {
      writes.markInsertOnly(name);
    }
  }

  private List<MergeClause> listClauses(Match match) {
    return statement.clauses().stream().filter(clause -> clause.match() == match).toList();
  }

  private boolean hasClause(Match match) {
    return !listClauses(match).isEmpty();
  }

  private LogicalNode joinSource(boolean createsTable) {
    Relation storedRows = target.table().addRowIds();
    LogicalNode targetRows =
        createsTable ? View.createEmpty(storedRows.getColumns()).node() : storedRows.getNode();
    LogicalNode sourceRows =
        source
            .node()
            .addProject(Nodes.concatenate(source.node().getColumns(), List.of(Expressions.TRUE)));
    return target
        .getExpressions()
        .joinRows(
            new AliasedRows(HiddenNames.createName("target"), targetRows, List.of(targetAlias)),
            chooseJoinType(),
            new AliasedRows(
                HiddenNames.createName("source"),
                sourceRows,
                List.of(new Alias(sourceAlias.table(), source, 0))),
            statement.condition());
  }

  private JoinNode.Type chooseJoinType() {
    if (hasClause(Match.NOT_MATCHED_BY_SOURCE)) {
      return hasClause(Match.NOT_MATCHED_BY_TARGET) ? JoinNode.Type.FULL : JoinNode.Type.LEFT;
    }
    return hasClause(Match.NOT_MATCHED_BY_TARGET) ? JoinNode.Type.RIGHT : JoinNode.Type.INNER;
  }

  private LogicalNode selectRows(LogicalNode joinedRows, Match match) {
    int positionIndex = targetAlias.columns().size() + RowIds.COLUMNS.indexOf(RowIds.POSITION);
    return joinedRows.addFilter(
        List.of(
            createNullTest(
                joinedRows.getColumn(positionIndex), match == Match.NOT_MATCHED_BY_TARGET),
            createNullTest(
                joinedRows.getColumns().getLast(), match == Match.NOT_MATCHED_BY_SOURCE)));
  }

  private static Expression createNullTest(Expression value, boolean isNull) {
    return Expressions.createCall(
        isNull ? BuiltInScalar.IS_NULL : BuiltInScalar.IS_NOT_NULL, Expressions.BOOLEAN, value);
  }

  private List<Alias> listVisibleAliases(Match match) {
    return switch (match) {
      case MATCHED -> List.of(targetAlias, sourceAlias);
      case NOT_MATCHED_BY_TARGET -> List.of(sourceAlias);
      case NOT_MATCHED_BY_SOURCE -> List.of(targetAlias);
    };
  }

  /** One expression chooses the clause of a row, so a random condition is evaluated once. */
  private void applyClauses(Match match, LogicalNode rows) {
    List<MergeClause> clauses = listClauses(match);
    QueryBuilder choice = new QueryBuilder(clauses.getFirst().position()).addSyntax("CASE");
    for (int index = 0; index < clauses.size(); index++) {
      choice.addSyntax("WHEN");
      clauses
          .get(index)
          .condition()
          .ifPresentOrElse(choice::addExpression, () -> choice.addSyntax("TRUE"));
      choice.addSyntax("THEN " + index);
    }
    LogicalNode classifiedRows =
        target
            .getExpressions()
            .appendColumns(
                rows,
                listVisibleAliases(match),
                List.of(choice.addSyntax("END").buildExpression()));
    Expression clauseIndex = classifiedRows.getColumns().getLast();
    for (int index = 0; index < clauses.size(); index++) {
      applyClause(
          clauses.get(index),
          classifiedRows.addFilter(
              List.of(Expressions.compareWithInteger(BuiltInScalar.EQUAL, clauseIndex, index))));
    }
  }

  private void applyClause(MergeClause clause, LogicalNode rows) {
    if (clause.match() != Match.NOT_MATCHED_BY_TARGET) {
      removedRowIds.add(
          CorrectedTable.addUpdateFlag(
              target.selectRowIds(rows), !(clause.action() instanceof MergeClause.Delete)));
    }
    switch (clause.action()) {
      case MergeClause.Delete _ -> {}
      case MergeClause.AssignByName _ ->
          addNewRows(clause, rows, List.of(), findSourceColumns(clause));
      case MergeClause.AssignValues assignment -> {
        LogicalNode values =
            target
                .getExpressions()
                .appendColumns(rows, listVisibleAliases(clause.match()), assignment.values());
        addNewRows(
            clause,
            values,
            assignment.columnNames(),
            Nodes.listRange(rows.getColumnCount(), values.getColumnCount()));
      }
    }
  }

  /** Returns, for each column of the target, the index of the source column with its name. */
  private List<Integer> findSourceColumns(MergeClause clause) {
    List<Integer> indexes = new ArrayList<>();
    for (Field column : targetAlias.columns()) {
      List<Integer> matches =
          Nodes.listRange(0, source.columns().size()).stream()
              .filter(index -> source.columns().get(index).name().equalsIgnoreCase(column.name()))
              .toList();
      if (matches.size() != 1) {
        throw clause
            .position()
            .createError(
                ErrorCode.SCHEMA_MISMATCH,
                "The source has %d columns named %s; * expects one for each column of %s"
                    .formatted(matches.size(), column.name(), statement.subject().value()));
      }
      indexes.add(sourceAlias.firstIndex() + matches.getFirst());
    }
    return indexes;
  }

  /**
   * Assigns the columns of {@code rows} at {@code valueIndexes} to {@code columnNames}, or to all
   * columns.
   */
  private void addNewRows(
      MergeClause clause, LogicalNode rows, List<Token> columnNames, List<Integer> valueIndexes) {
    boolean isUpdate = clause.match() != Match.NOT_MATCHED_BY_TARGET;
    boolean keepsOtherColumns = isUpdate && !columnNames.isEmpty();
    assignsKey |=
        definition.getPrimaryKeyList().stream()
            .anyMatch(
                key ->
                    !keepsOtherColumns
                        || columnNames.stream().map(Token::value).anyMatch(key::equalsIgnoreCase));
    Token name = clause.position().withTableName(statement.subject().getTableName());
    ColumnAssignment assignment = target.analysis().getWrites().getAssignment();
    LogicalNode assignedRows =
        keepsOtherColumns
            ? assignment.updateColumns(name, targetAlias.columns(), columnNames, rows, valueIndexes)
            : assignment.assignColumns(
                name,
                targetAlias.columns(),
                columnNames,
                View.createUnnamed(rows.selectColumns(valueIndexes)));
    newRows.add(
        CorrectedTable.addUpdateFlag(
            target.computeColumns(assignedRows, columnNames, isUpdate), isUpdate));
  }

  /** The commit compares the new keys with those of the rows that stay. */
  private LogicalNode rejectDuplicateKeys(LogicalNode rows) {
    String message =
        "The MERGE of line %d writes several rows with one value of the primary key %s of %s"
            .formatted(
                statement.subject().line(),
                definition.getPrimaryKeyList(),
                statement.subject().value());
    LogicalNode keys =
        rows.selectColumns(
            Ints.asList(TableColumns.findIndexes(definition, definition.getPrimaryKeyList())));
    return rejectDuplicates(keys, message)
        .addProject(Lists.transform(rows.getTypes(), Expressions::createNull));
  }

  /**
   * Returns a node with the columns of {@code rows} that emits nothing, and fails if two rows are
   * equal.
   */
  private static LogicalNode rejectDuplicates(LogicalNode rows, String message) {
    LogicalNode groups =
        Nodes.createAggregate(
            rows,
            Nodes.listRange(0, rows.getColumnCount()),
            List.of(
                Nodes.createAggregateCall(BuiltInAggregate.COUNT, Expressions.BIGINT, List.of())));
    Expression check =
        Expressions.createCall(
            BuiltInScalar.REQUIRE_TRUE,
            Expressions.BOOLEAN,
            Expressions.compareWithInteger(BuiltInScalar.EQUAL, groups.getColumns().getLast(), 1),
            Expressions.createString(message));
    return groups.addProject(
        List.of(Expressions.createCall(BuiltInScalar.NOT, Expressions.BOOLEAN, check)),
        rows.getColumns());
  }
}
