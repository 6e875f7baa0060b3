package dev.keelson.master.trino;

import com.google.common.base.Strings;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.trino.TimeZones;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.Lexeme;
import dev.keelson.planner.script.Token;
import dev.keelson.protocol.client.StatementTicket;
import dev.keelson.protocol.client.StatementTicketOrBuilder;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.CommonOptions;
import dev.keelson.spi.option.SqlDialect;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Converts a client's statement into the script and the options of one job. */
record JobStatements(ClientSession session) {
  /** Any other statement counts as a write. */
  private static final Set<String> QUERY_KEYWORDS =
      Set.of("SELECT", "WITH", "VALUES", "TABLE", "(", "SHOW", "DESCRIBE", "DESC");

  private static final String DOLLAR_VARIABLE = "dollar_sign";

  /** A parameter after one of these is a row count, which cannot be NULL. */
  private static final Set<String> COUNT_KEYWORDS = Set.of("LIMIT", "OFFSET", "FIRST", "NEXT");

  /**
   * A statement without its EXECUTE.
   *
   * @param usingClause is empty if there are no parameters
   */
  record Unwrapped(String sql, String usingClause) {}

  Unwrapped unwrapStatement(String text) {
    requireOneStatement(text);
    StatementHead head = new StatementHead(text);
    if (head.accept("DESCRIBE", "OUTPUT")) {
      return new Unwrapped(
          "DESCRIBE OUTPUT IMMEDIATE "
              + replaceLexemes(
                  SessionStatements.readPreparedStatement(head, session),
                  "?",
                  previous -> COUNT_KEYWORDS.stream().anyMatch(previous::matches) ? "1" : "NULL")
              + "\n"
              + head.getRemainder(),
          "");
    }
    if (!head.accept("EXECUTE")) {
      return new Unwrapped(text, "");
    }
    String sql =
        head.accept("IMMEDIATE")
            ? head.readString()
            : SessionStatements.readPreparedStatement(head, session);
    requireOneStatement(sql);
    return new Unwrapped(sql, head.getRemainder());
  }

  private static void requireOneStatement(String sql) {
    if (sql.indexOf(';') >= 0
        && Lexeme.streamLexemes(sql, SqlDialect.TRINO)
                .dropWhile(lexeme -> !lexeme.matches(";"))
                .skip(1)
                .findFirst()
                .orElse(null)
            instanceof Lexeme next) {
      throw StatementHead.createError(
          sql,
          next.start(),
          ErrorCode.SYNTAX_ERROR,
          "Found text after a semicolon; expected one statement per request");
    }
  }

  /** Fills in what {@code ticket} says about {@code statement}. */
  void describeStatement(Unwrapped statement, StatementTicket.Builder ticket) {

    classifyStatement(new StatementHead(statement.sql()), ticket);
    Map<String, String> options = SessionProperties.convertProperties(session.properties());
    ticket.setWritesDeadLetters(
        options.containsKey(BatchOptions.DEAD_LETTER_TABLE.key())
            && canReadRows(new StatementHead(statement.sql())));
    if (session.isInTransaction() && canWrite(ticket)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "A write in a transaction is not supported, because ROLLBACK could not undo it; use autocommit"
              + (ticket.getIsReadOnly()
                  ? ", or reset batch_dead_letter_table, to which a query appends"
                  : ""));
    }
    if (options
        .computeIfAbsent(CommonOptions.DIALECT.key(), _ -> SqlDialect.TRINO.getName())
        .equals(SqlDialect.TRINO.getName())) {
      options.put(CommonOptions.TIME_ZONE.key(), TimeZones.parseZone(session.timeZone()).getId());
    }
    if (!session.schemaName().isEmpty()
        || !session.catalogName().equalsIgnoreCase(TableName.CATALOG_NAME)) {
      options.put(CommonOptions.SCHEMA.key(), session.catalogName() + "." + session.schemaName());
    }
    // A view would keep its author's name instead of its reader's, so the planner refuses it there.
    String sql =
        ticket.getUpdateType().endsWith("VIEW")
            ? statement.sql()
            : replaceLexemes(statement.sql(), "CURRENT_USER", _ -> quoteString(session.userName()));
    // The planner splits this text into lexemes as the checks above did, in either dialect.
    String script = "EXECUTE IMMEDIATE " + quoteString(sql) + " " + statement.usingClause();
    String escapedScript = escapeVariables(script);
    if (!escapedScript.equals(script)) {
      options.put(DOLLAR_VARIABLE, "$");
    }
    ticket
        .setTimeoutMillis(SessionProperties.getTimeoutMillis(session.properties()))
        .getStatementBuilder()
        .putAllOptions(options)
        .setScript(escapedScript);
  }

  /** Returns whether the job of {@code ticket} can change a table or the catalog. */
  static boolean canWrite(StatementTicketOrBuilder ticket) {
    return !ticket.getIsReadOnly() || ticket.getWritesDeadLetters();
  }

  private static boolean canReadRows(StatementHead head) {
    String keyword = head.readKeyword();
    return keyword.equals("EXPLAIN")
        ? head.accept("ANALYZE")
        : !Set.of("SHOW", "DESCRIBE", "DESC", "USE").contains(keyword);
  }

  /**
   * A client has no variables, but the planner replaces {@code ${key}} in the strings of a script.
   * It does not search a variable's value for further ones.
   */
  private static String escapeVariables(String script) {
    if (!script.contains("${")) {
      return script;
    }
    StringBuilder result = new StringBuilder();
    int offset = 0;
    for (Iterator<Lexeme> lexemes = Lexeme.streamLexemes(script, SqlDialect.TRINO).iterator();
        lexemes.hasNext(); ) {
      Lexeme lexeme = lexemes.next();
      if (lexeme.kind() == Token.Kind.STRING) {
        result
            .append(script, offset, lexeme.start())
            .append(lexeme.text().replace("${", "${" + DOLLAR_VARIABLE + "}{"));
        offset = lexeme.getEnd();
      }
    }
    return result.append(script, offset, script.length()).toString();
  }

  private void classifyStatement(StatementHead head, StatementTicket.Builder ticket) {
    if (head.isAtEnd()) {
      throw head.createSyntaxError("a statement");
    }
    String keyword = head.readKeyword();
    switch (keyword) {
      case "EXPLAIN" ->
          ticket.setIsReadOnly(
              !head.accept("ANALYZE") || QUERY_KEYWORDS.contains(head.readKeyword()));
      case "USE" ->
          ticket.setIsReadOnly(true).setUpdateType(keyword).setNewSchemaName(parseSchemaName(head));
      case "CREATE" -> ticket.setUpdateType("CREATE " + parseCreatedKind(head));
      case "DROP", "ALTER", "TRUNCATE" -> ticket.setUpdateType(keyword + " " + readKind(head));
      case "ADD" -> throw createScriptScopeError("ADD JAR");
      case String _ when QUERY_KEYWORDS.contains(keyword) -> ticket.setIsReadOnly(true);
      default -> ticket.setUpdateType(limitKeyword(keyword));
    }
  }

  /** Returns {@code catalog.schema}. */
  private String parseSchemaName(StatementHead head) {
    String written = TableName.parseSchemaName(head.readNameParts());
    String name =
        (written.contains(".") ? written : session.catalogName() + "." + written)
            .toLowerCase(Locale.ROOT);
    if (!name.matches("[!-~]([ -~]*[!-~])?")) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "A header cannot hold the schema name '%s'; expected printable ASCII, or qualify the table names"
              .formatted(name));
    }
    return name;
  }

  private static String readKind(StatementHead head) {
    return head.accept("MATERIALIZED", "VIEW")
        ? "MATERIALIZED VIEW"
        : limitKeyword(head.readKeyword());
  }

  /** The planner refuses any other text, which must not make the URI long. */
  private static String limitKeyword(String text) {
    return text.matches("[A-Z]{1,20}") ? text : "STATEMENT";
  }

  /** Refuses a definition that would end with its job. */
  private String parseCreatedKind(StatementHead head) {
    head.accept("OR", "REPLACE");
    String kind = readKind(head);
    if (Set.of("TEMPORARY", "TEMP", "FUNCTION", "SYSTEM").contains(kind)) {
      throw createScriptScopeError("CREATE " + kind);
    }
    head.accept("IF", "NOT", "EXISTS");
    if ((kind.equals("TABLE") || kind.equals("VIEW"))
        && session.schemaName().isEmpty()
        && head.readNameParts().size() == 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "No schema is in use; qualify the name, or run USE schema first");
    }
    return kind;
  }

  private static KeelsonException createScriptScopeError(String statementName) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        statementName + " lasts for one script, and each request is a script of its own");
  }

  /** {@code replacer} gets the lexeme before each match. */
  private static String replaceLexemes(String sql, String text, Function<Lexeme, String> replacer) {
    StringBuilder result = new StringBuilder();
    int offset = 0;
    Lexeme previous = null;
    for (Iterator<Lexeme> lexemes = Lexeme.streamLexemes(sql, SqlDialect.TRINO).iterator();
        lexemes.hasNext(); ) {
      Lexeme lexeme = lexemes.next();
      if (previous != null && lexeme.matches(text)) {
        result
            .append(sql, offset, lexeme.start())
            .append(Strings.padEnd(" " + replacer.apply(previous) + " ", text.length(), ' '));
        offset = lexeme.getEnd();
      }
      previous = lexeme;
    }
    return result.append(sql, offset, sql.length()).toString();
  }

  private static String quoteString(String text) {
    return "'" + text.replace("'", "''") + "'";
  }
}
