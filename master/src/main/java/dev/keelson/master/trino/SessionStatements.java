package dev.keelson.master.trino;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.dialect.FunctionDefinitions;
import dev.keelson.planner.script.Lexeme;
import dev.keelson.spi.option.SqlDialect;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Answers the statements that only read or change a client's session, and so need no job. */
record SessionStatements(ClientSession session, StatementHead head, QueryResponse response) {
  /** A client repeats its prepared statements in headers, which have at most 32 KiB in all. */
  private static final int MAX_PREPARED_BYTES = 24 << 10;

  private static final int PREPARED_HEADER_BYTES = 32;

  /** Returns false, having consumed nothing of {@code head}, if the statement needs a job. */
  boolean tryAnswer() {
    if (head.accept("PREPARE")) {
      prepareStatement();
      return true;
    }
    if (head.accept("DEALLOCATE", "PREPARE")) {
      response
          .setUpdateType("DEALLOCATE")
          .addHeader("Deallocated-Prepare", URLEncoder.encode(head.readIdentifier(), UTF_8));
    } else if (head.accept("DESCRIBE", "INPUT")) {
      describeParameters();
    } else if (head.accept("SET", "TIME", "ZONE", "LOCAL")) {
      response
          .setUpdateType("SET TIME ZONE")
          .addHeader("Clear-Session", SessionProperties.TIME_ZONE);
    } else if (head.accept("SET", "TIME", "ZONE")) {
      setProperty(SessionProperties.TIME_ZONE, head.readString());
    } else if (head.accept("SET")) {
      parseAssignment();
    } else if (head.accept("RESET", "SESSION")) {
      response
          .setUpdateType("RESET SESSION")
          .addHeader(
              "Clear-Session",
              URLEncoder.encode(findWrittenName(String.join(".", head.readNameParts())), UTF_8));
    } else if (head.accept("SHOW", "SESSION")) {
      response.setRows(
          createTextColumns("Name", "Value"),
          SessionProperties.listNames().stream()
              .map(
                  name ->
                      List.of(name, session.properties().getOrDefault(findWrittenName(name), "")))
              .toList());
    } else if (head.accept("SHOW", "FUNCTIONS")) {
      showFunctions();
    } else if (head.accept("START", "TRANSACTION")) {
      startTransaction();
    } else if (head.accept("COMMIT")) {
      endTransaction("COMMIT");
    } else if (head.accept("ROLLBACK")) {
      endTransaction("ROLLBACK");
    } else {
      return false;
    }
    head.expectEnd();
    return true;
  }

  /** Consumes the name of a prepared statement, and returns its text. */
  static String readPreparedStatement(StatementHead head, ClientSession session) {
    String name = head.readIdentifier();
    return Optional.ofNullable(session.preparedStatements().get(name))
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INVALID_SQL, "Prepared statement '%s' not found".formatted(name)));
  }

  private void prepareStatement() {
    String name = head.readIdentifier();
    head.expect("FROM");
    if (head.isAtEnd()) {
      throw head.createSyntaxError("a statement");
    }
    Map<String, String> statements = new HashMap<>(session.preparedStatements());
    statements.put(name, head.getRemainder());
    long byteCount =
        statements.entrySet().stream()
            .mapToLong(
                entry ->
                    PREPARED_HEADER_BYTES
                        + (long)
                            ClientSession.formatPair(entry.getKey(), entry.getValue()).length())
            .sum();
    if (byteCount > MAX_PREPARED_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The session's prepared statements would have %d bytes; expected at most %d. Close some, or use EXECUTE IMMEDIATE, as JDBC does with explicitPrepare=false"
              .formatted(byteCount, MAX_PREPARED_BYTES));
    }
    response
        .setUpdateType("PREPARE")
        .addHeader("Added-Prepare", ClientSession.formatPair(name, head.getRemainder()));
  }

  /** A parameter takes the type of its value. */
  private void describeParameters() {
    long parameterCount =
        Lexeme.streamLexemes(readPreparedStatement(head, session), SqlDialect.TRINO)
            .filter(lexeme -> lexeme.matches("?"))
            .count();
    response.setRows(
        List.of(new Field("Position", DataType.BIGINT), new Field("Type", DataType.VARCHAR)),
        LongStream.range(0, parameterCount)
            .mapToObj(position -> List.<Object>of(position, "unknown"))
            .toList());
  }

  /** Parses the rest of SET SESSION, or of a script's SET. */
  private void parseAssignment() {
    if (!head.isAtString()) {
      head.expect("SESSION");
    }
    String name = readText();
    head.expect("=");
    setProperty(name, head.isAtString() ? readText() : readText().toLowerCase(Locale.ROOT));
  }

  private String readText() {
    return head.isAtString() ? head.readString() : String.join(".", head.readNameParts());
  }

  private void setProperty(String name, String value) {
    var _ = SessionProperties.convertProperties(Map.of(name, value));
    response
        .setUpdateType("SET SESSION")
        .addHeader("Set-Session", ClientSession.formatPair(findWrittenName(name), value));
  }

  /** Returns the spelling under which the client keeps the property {@code name}. */
  private String findWrittenName(String name) {
    String normalizedName = SessionProperties.normalizeName(name);
    return session.properties().keySet().stream()
        .filter(key -> SessionProperties.normalizeName(key).equals(normalizedName))
        .findFirst()
        .orElse(normalizedName);
  }

  private void showFunctions() {
    response.setRows(
        createTextColumns("Function", "Return Type", "Argument Types", "Function Type"),
        FunctionDefinitions.describeFunctions());
  }

  private static List<Field> createTextColumns(String... names) {
    return Stream.of(names).map(name -> new Field(name, DataType.VARCHAR)).toList();
  }

  private void startTransaction() {
    if (session.isInTransaction()) {
      throw new KeelsonException(ErrorCode.UNSUPPORTED, "A transaction is already in progress");
    }
    while (!head.isAtEnd()) {
      if (head.accept("ISOLATION", "LEVEL")) {
        if (!head.accept("READ", "COMMITTED") && !head.accept("READ", "UNCOMMITTED")) {
          throw head.createError(
              ErrorCode.UNSUPPORTED,
              "Each statement reads the latest commits; expected READ COMMITTED or READ UNCOMMITTED");
        }
      } else if (!head.accept("READ", "ONLY") && !head.accept(",")) {
        head.expect("READ", "WRITE");
      }
    }
    response
        .setUpdateType("START TRANSACTION")
        .addHeader("Started-Transaction-Id", UUID.randomUUID().toString());
  }

  /** Outside a transaction, a successful ROLLBACK would suggest that it has undone a write. */
  private void endTransaction(String keyword) {
    head.accept("WORK");
    if (!session.isInTransaction()) {
      throw new KeelsonException(ErrorCode.INVALID_SQL, "No transaction is in progress");
    }
    response.setUpdateType(keyword).addHeader("Clear-Transaction-Id", "true");
  }
}
