package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Parses DELETE, UPDATE and TRUNCATE TABLE. */
public record CorrectionParser(TokenCursor cursor) implements FamilyParser {
  @Override
  public List<String> listKeywords() {
    return List.of("DELETE", "UPDATE", "TRUNCATE");
  }

  @Override
  public Optional<Statement> parseStatement() {
    if (cursor.accept("DELETE")) {
      cursor.expect("FROM");
      Token table = cursor.readTableName();
      if (cursor.isAtStatementEnd()) {
        return Optional.of(new Correction.Delete(table, table, Optional.empty()));
      }
      Token alias = parseAlias(table, "WHERE");
      // Otherwise DELETE FROM t is_cancelled, which lacks WHERE, would delete all rows.
      if (!cursor.isAt("WHERE")) {
        throw cursor.createSyntaxError("WHERE");
      }
      return Optional.of(new Correction.Delete(table, alias, parseCondition()));
    }
    if (cursor.accept("UPDATE")) {
      Token table = cursor.readTableName();
      Token alias = parseAlias(table, "SET");
      cursor.expect("SET");
      return Optional.of(
          new Correction.Update(table, alias, parseAssignments(alias, "WHERE"), parseCondition()));
    }
    if (cursor.accept("TRUNCATE")) {
      cursor.expect("TABLE");
      Token table = cursor.readTableName();
      return Optional.of(new Correction.Delete(table, table, Optional.empty()));
    }
    return Optional.empty();
  }

  /** Parses assignments to different columns, up to {@code terminator} or the statement's end. */
  List<Correction.Assignment> parseAssignments(Token alias, String terminator) {
    List<Correction.Assignment> assignments = new ArrayList<>();
    Set<String> columnNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    do {
      Token column = parseTargetColumn(alias);
      if (!columnNames.add(column.value())) {
        throw column.createError(
            ErrorCode.INVALID_SQL, "Column %s has more than one value".formatted(column.value()));
      }
      cursor.expect("=");
      assignments.add(
          new Correction.Assignment(
              column, cursor.readExpression(_ -> cursor.isAt(",") || cursor.isAt(terminator))));
    } while (cursor.accept(","));
    return assignments;
  }

  /** Parses {@code [alias.]column}. */
  Token parseTargetColumn(Token alias) {
    Token name = cursor.readIdentifier();
    return name.value().equalsIgnoreCase(alias.getTableName().simpleName()) && cursor.accept(".")
        ? cursor.readIdentifier()
        : name;
  }

  Token parseAlias(Token table, String nextKeyword) {
    return cursor.accept("AS") || !cursor.isAt(nextKeyword) ? cursor.readIdentifier() : table;
  }

  private Optional<ExpressionText> parseCondition() {
    return cursor.accept("WHERE")
        ? Optional.of(
            cursor.readExpression(_ -> cursor.isAt("LIMIT") || cursor.isAt("ORDER", "BY")))
        : Optional.empty();
  }
}
