package dev.keelson.planner.script;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.script.MergeClause.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Parses MERGE. */
public record MergeParser(TokenCursor cursor) implements FamilyParser {
  private static final int MAX_CLAUSE_COUNT = 100;

  @Override
  public List<String> listKeywords() {
    return List.of("MERGE");
  }

  @Override
  public Optional<Statement> parseStatement() {
    return cursor.accept("MERGE") ? Optional.of(parseMerge()) : Optional.empty();
  }

  private Statement parseMerge() {
    cursor.expect("INTO");
    Token table = cursor.readTableName();
    Token alias = new CorrectionParser(cursor).parseAlias(table, "USING");
    cursor.expect("USING");
    Optional<Token> sourceAlias =
        cursor.isAt("(") ? Optional.empty() : Optional.of(cursor.readTableName());
    QueryText source =
        sourceAlias
            .map(
                name ->
                    new QueryBuilder(name).addSyntax("SELECT * FROM").addToken(name).buildQuery())
            .orElseGet(cursor::readSubquery);
    List<Token> sourceColumnNames = List.of();
    if (cursor.accept("AS") || !cursor.isAt("ON")) {
      sourceAlias = Optional.of(cursor.readIdentifier());
      sourceColumnNames = cursor.readColumnNames();
    }
    cursor.expect("ON");
    ExpressionText condition = cursor.readExpression(_ -> cursor.isAt("WHEN"));
    return new Correction.Merge(
        table, alias, source, sourceAlias, sourceColumnNames, condition, parseClauses(alias));
  }

  private List<MergeClause> parseClauses(Token alias) {
    List<MergeClause> clauses = new ArrayList<>();
    do {
      MergeClause clause = parseClause(alias);
      if (clauses.stream()
          .anyMatch(
              earlier -> earlier.match() == clause.match() && earlier.condition().isEmpty())) {
        throw clause
            .position()
            .createError(
                ErrorCode.INVALID_SQL,
                "This clause is unreachable, because an earlier clause for the same rows has no AND condition");
      }
      if (clauses.size() == MAX_CLAUSE_COUNT) {
        throw clause
            .position()
            .createError(
                ErrorCode.LIMIT_EXCEEDED,
                "MERGE has more than %d clauses".formatted(MAX_CLAUSE_COUNT));
      }
      clauses.add(clause);
    } while (cursor.isAt("WHEN"));
    return clauses;
  }

  private MergeClause parseClause(Token alias) {
    Token position = cursor.peekToken();
    cursor.expect("WHEN");
    Match match = parseMatch();
    Optional<ExpressionText> condition =
        cursor.accept("AND")
            ? Optional.of(cursor.readExpression(_ -> cursor.isAt("THEN")))
            : Optional.empty();
    cursor.expect("THEN");
    return new MergeClause(
        position,
        match,
        condition,
        match == Match.NOT_MATCHED_BY_TARGET
            ? parseInsert(alias)
            : parseUpdateOrDelete(alias, match));
  }

  private Match parseMatch() {
    boolean isNegated = cursor.accept("NOT");
    cursor.expect("MATCHED");
    if (!isNegated) {
      return Match.MATCHED;
    }
    if (cursor.accept("BY", "SOURCE")) {
      return Match.NOT_MATCHED_BY_SOURCE;
    }
    cursor.accept("BY", "TARGET");
    return Match.NOT_MATCHED_BY_TARGET;
  }

  private MergeClause.Action parseInsert(Token alias) {
    cursor.expect("INSERT");
    if (cursor.accept("*")) {
      return new MergeClause.AssignByName();
    }
    List<Token> columnNames =
        cursor.isAt("(")
            ? cursor.readList("(", () -> new CorrectionParser(cursor).parseTargetColumn(alias), ")")
            : List.of();
    cursor.expect("VALUES");
    return new MergeClause.AssignValues(
        columnNames,
        cursor.readList(
            "(", () -> cursor.readExpression(_ -> cursor.isAt(",") || cursor.isAt(")")), ")"));
  }

  private MergeClause.Action parseUpdateOrDelete(Token alias, Match match) {
    if (cursor.accept("DELETE")) {
      return new MergeClause.Delete();
    }
    if (!cursor.accept("UPDATE", "SET")) {
      throw cursor.createSyntaxError("UPDATE SET or DELETE");
    }
    if (match == Match.MATCHED && cursor.accept("*")) {
      return new MergeClause.AssignByName();
    }
    List<Correction.Assignment> assignments =
        new CorrectionParser(cursor).parseAssignments(alias, "WHEN");
    return new MergeClause.AssignValues(
        Lists.transform(assignments, Correction.Assignment::column),
        Lists.transform(assignments, Correction.Assignment::value));
  }
}
