package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.planner.script.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Parses a script into statements. It parses DDL itself and leaves queries as text. */
public final class StatementParser {
  private static final int MAX_SCRIPT_LENGTH = 4 << 20;
  private static final List<String> QUERY_KEYWORDS = List.of("SELECT", "WITH", "VALUES", "TABLE");

  private final TokenCursor cursor;

  private StatementParser(TokenCursor cursor) {
    this.cursor = cursor;
  }

  /** Parses {@code script}, in which {@code variables} gives the value of each {@code ${key}}. */
  public static List<Statement> parseScript(
      String script, Function<String, Optional<String>> variables) {
    return parseScript(script, variables, true);
  }

  /**
   * Parses {@code script}.
   *
   * @param validatesVariables false keeps the text of a malformed or misplaced variable, as the
   *     releases f316c2a and 272d3c3b did
   */
  public static List<Statement> parseScript(
      String script, Function<String, Optional<String>> variables, boolean validatesVariables) {
    if (script.length() > MAX_SCRIPT_LENGTH) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The script has %d characters; expected at most %d"
              .formatted(script.length(), MAX_SCRIPT_LENGTH));
    }
    List<Token> tokens = Lexer.readTokens(script, variables, validatesVariables);
    return new StatementParser(new TokenCursor(tokens, validatesVariables)).parseStatements();
  }

  private List<Statement> parseStatements() {
    List<Statement> statements = new ArrayList<>();
    while (cursor.peekToken().kind() != Kind.END) {
      if (cursor.accept(";") || skipStatementSetDelimiter()) {
        continue;
      }
      statements.add(parseStatement());
      if (!cursor.isAtStatementEnd()) {
        throw cursor.createSyntaxError("the end of the statement");
      }
    }
    return statements;
  }

  /** A script is one job anyway, so Flink's statement sets have no effect. */
  private boolean skipStatementSetDelimiter() {
    return cursor.accept("EXECUTE", "STATEMENT", "SET", "BEGIN")
        || cursor.accept("BEGIN", "STATEMENT", "SET")
        || cursor.accept("END");
  }

  private Statement parseStatement() {
    Token start = cursor.peekToken();
    if (cursor.accept("SET")) {
      Token key = cursor.readString();
      cursor.expect("=");
      return new Statement.SetOption(key, cursor.readString().value());
    }
    if (cursor.accept("CREATE")) {
      return parseCreate();
    }
    if (cursor.accept("INSERT")) {
      return parseInsert();
    }
    if (cursor.accept("ADD", "JAR")) {
      return new Statement.AddJar(cursor.readString());
    }
    if (cursor.accept("EXPLAIN")) {
      return parseExplain(start);
    }
    if (start.matches("(") || QUERY_KEYWORDS.stream().anyMatch(start::matches)) {
      return new Statement.Select(start, cursor.readQuery());
    }
    throw cursor.createSyntaxError("SELECT, WITH, VALUES, INSERT, CREATE, SET, ADD JAR or EXPLAIN");
  }

  private Statement parseExplain(Token start) {
    boolean isAnalysis = cursor.accept("ANALYZE");
    cursor.accept("PLAN", "FOR");
    if (!cursor.isAt("EXPLAIN")) {
      Statement statement = parseStatement();
      if (statement instanceof Statement.Select
          || statement instanceof Statement.Insert
          || statement instanceof Statement.CreateTableAs) {
        return new Statement.Explain(start, isAnalysis, statement);
      }
    }
    throw start.createError(
        ErrorCode.SYNTAX_ERROR, "EXPLAIN expects a query, INSERT or CREATE TABLE AS");
  }

  private Statement parseCreate() {
    boolean isReplacing = cursor.accept("OR", "REPLACE");
    if (!cursor.accept("TEMPORARY")) {
      cursor.accept("TEMP");
    }
    if (cursor.accept("TABLE")) {
      ConflictPolicy policy = parseConflictPolicy(isReplacing);
      Token name = cursor.readIdentifier();
      Statement.CreateTable declaration = new TableParser(cursor).parseTable(name, policy);
      return cursor.accept("AS")
          ? new Statement.CreateTableAs(declaration, cursor.readQuery())
          : declaration;
    }
    if (cursor.accept("VIEW")) {
      ConflictPolicy policy = parseConflictPolicy(isReplacing);
      Token name = cursor.readIdentifier();
      List<Token> columnNames = parseColumnNames();
      cursor.expect("AS");
      return new Statement.CreateView(name, policy, columnNames, cursor.readQuery());
    }
    if (cursor.accept("FUNCTION") || cursor.accept("SYSTEM", "FUNCTION")) {
      ConflictPolicy policy = parseConflictPolicy(isReplacing);
      Token name = cursor.readIdentifier();
      cursor.expect("AS");
      String className = cursor.readString().value();
      cursor.accept("LANGUAGE", "JAVA");
      return new Statement.CreateFunction(name, policy, className, cursor.accept("DETERMINISTIC"));
    }
    throw cursor.createSyntaxError("TABLE, VIEW or FUNCTION");
  }

  private ConflictPolicy parseConflictPolicy(boolean isReplacing) {
    if (isReplacing) {
      return ConflictPolicy.REPLACE;
    }
    return cursor.accept("IF", "NOT", "EXISTS") ? ConflictPolicy.IGNORE : ConflictPolicy.FAIL;
  }

  private Statement parseInsert() {
    boolean isOverwrite = cursor.accept("OVERWRITE");
    if (isOverwrite) {
      cursor.accept("TABLE");
    } else {
      cursor.expect("INTO");
    }
    return new Statement.Insert(
        cursor.readIdentifier(), isOverwrite, parseColumnNames(), cursor.readQuery());
  }

  private List<Token> parseColumnNames() {
    boolean isQuery =
        cursor.isAt("(", "(") || QUERY_KEYWORDS.stream().anyMatch(word -> cursor.isAt("(", word));
    return cursor.isAt("(") && !isQuery
        ? cursor.readList("(", cursor::readIdentifier, ")")
        : List.of();
  }
}
