package dev.keelson.planner.script;

import java.util.List;
import java.util.Optional;

/** Parses the forms of INSERT. */
public record InsertParser(TokenCursor cursor) implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("INSERT");
  }

  @Override
  public Optional<Statement> parseStatement() {
    return cursor.accept("INSERT") ? Optional.of(parseInsert()) : Optional.empty();
  }

  private Statement parseInsert() {
    boolean isOverwrite = cursor.accept("OVERWRITE");
    if (isOverwrite) {
      cursor.accept("TABLE");
    } else {
      cursor.expect("INTO");
    }
    Token table = cursor.readTableName();
    if (isOverwrite && cursor.accept("PARTITION", "(")) {
      List<Correction.Assignment> values =
          new CorrectionParser(cursor).parseAssignments(table, ")");
      cursor.expect(")");
      return new Correction.Replace(
          table,
          cursor.readColumnNames(),
          values,
          selectPartition(table, values),
          cursor.readQuery());
    }
    List<Token> columnNames = cursor.readColumnNames();
    if (!isOverwrite && cursor.accept("REPLACE", "WHERE")) {
      ExpressionText condition = cursor.readExpression(this::isAtQuery);
      if (cursor.isAtStatementEnd()) {
        throw cursor.createSyntaxError(
            "a query that starts with SELECT, WITH or VALUES, without parentheses");
      }
      return new Correction.Replace(table, columnNames, List.of(), condition, cursor.readQuery());
    }
    return new Statement.Insert(table, isOverwrite, columnNames, cursor.readQuery());
  }

  /** A query's keyword can also be the name of a field, or a part of TIMESTAMP WITH TIME ZONE. */
  private boolean isAtQuery(Token previous) {
    return cursor.isAtQueryKeyword()
        && !previous.matches(".")
        && !cursor.isAt("WITH", "TIME", "ZONE")
        && !cursor.isAt("WITH", "LOCAL", "TIME");
  }

  private static ExpressionText selectPartition(Token table, List<Correction.Assignment> values) {
    QueryBuilder condition = new QueryBuilder(table).addSyntax("TRUE");
    for (Correction.Assignment assignment : values) {
      condition.addSyntax("AND").addToken(assignment.column());
      List<Token> tokens = assignment.value().tokens();
      if (tokens.size() == 1 && tokens.getFirst().matches("NULL")) {
        condition.addSyntax("IS NULL");
      } else {
        condition.addSyntax("=").addExpression(assignment.value());
      }
    }
    return condition.buildExpression();
  }
}
