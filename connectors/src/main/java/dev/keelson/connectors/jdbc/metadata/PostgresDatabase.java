package dev.keelson.connectors.jdbc.metadata;

import com.google.common.hash.Hashing;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.TableOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** A database's address and credentials. Its text has no secret, although the URL may. */
public final class PostgresDatabase {
  /** The SQLSTATE classes of types, constraints, check options, triggers and size limits. */
  private static final Set<String> ROW_ERROR_CLASSES =
      Set.of("21", "22", "23", "44", "09", "27", "2F", "38", "39", "P0", "54");

  /** A data exception that every row would cause. */
  private static final String EXHAUSTED_SEQUENCE_STATE = "2200H";

  /** Matches the SQLSTATEs of lost connections, deadlocks, locks and missing resources. */
  private static final Pattern TRANSIENT_STATE = Pattern.compile("(08|40|53|57|58)...|55P03|55006");

  /** Matches the SQLSTATE classes that the server itself uses for errors. */
  private static final Pattern SERVER_STATE =
      Pattern.compile("(0[389ABFLPZ]|2[0-8BDF]|3[489BDF]|4[024]|5[34578]|72|F0|HV|P0|XX)...");

  private static final Pattern PASSWORD_PARAMETER = Pattern.compile("(?i)(password|pwd)\\s*=");

  private final String url;
  private final Properties properties = new Properties();
  private final String address;
  private final boolean isUsernameSecret;

  public PostgresDatabase(TableOptions options) {
    url = options.getString("url");
    // The driver logs a URL that it cannot parse, so the form is checked first.
    Properties parsed =
        url.matches("jdbc:postgresql://[^/@?]+/[^/?]*(\\?.*)?") ? Driver.parseURL(url, null) : null;
    if (parsed == null || hasMisplacedParameter(parsed)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option 'url' is invalid; expected jdbc:postgresql://HOST[:PORT]/DATABASE[?NAME=VALUE[&NAME=VALUE]...]");
    }
    address = formatAddress(parsed);
    isUsernameSecret = options.hasVariable(PGProperty.USER.isPresent(parsed) ? "url" : "username");
    options.findString("username").ifPresent(value -> PGProperty.USER.set(properties, value));
    // Without a password, the driver would use the password file of the node's own account.
    PGProperty.PASSWORD.set(properties, options.findString("password").orElse(""));
    PGProperty.CONNECT_TIMEOUT.set(properties, 5);
    PGProperty.LOGIN_TIMEOUT.set(properties, 10);
    PGProperty.SOCKET_TIMEOUT.set(properties, 60);
    PGProperty.TCP_KEEP_ALIVE.set(properties, true);
    // Behind a pooler, each transaction may get another session, which lacks named statements.
    PGProperty.PREPARE_THRESHOLD.set(properties, 0);
  }

  /** Returns the address without slashes, which separate the parts of a table's identity. */
  static String readAddress(Connection connection) throws SQLException {
    return formatAddress(
            Objects.requireNonNull(Driver.parseURL(connection.getMetaData().getURL(), null)))
        .replace('/', ' ');
  }

  private static String formatAddress(Properties parsedUrl) {
    return "%s:%s/%s"
        .formatted(
            PGProperty.PG_HOST.getOrDefault(parsedUrl),
            PGProperty.PG_PORT.getOrDefault(parsedUrl),
            PGProperty.PG_DBNAME.getOrDefault(parsedUrl));
  }

  /** After a wrong separator, a password is part of a value that errors quote, such as the user. */
  private static boolean hasMisplacedParameter(Properties parameters) {
    return parameters.stringPropertyNames().stream()
        .filter(name -> !name.endsWith("password"))
        .anyMatch(name -> PASSWORD_PARAMETER.matcher(parameters.getProperty(name)).find());
  }

  /**
   * Returns a digest of the URL's parameters that triggers, defaults and policies can depend on.
   */
  public String getSettingsDigest() {
    Properties parsed = Objects.requireNonNull(Driver.parseURL(url, null));
    String settings =
        PGProperty.CURRENT_SCHEMA.getOrDefault(parsed)
            + "\0"
            + PGProperty.OPTIONS.getOrDefault(parsed);
    return Hashing.sha256().hashUnencodedChars(settings).toString();
  }

  public Connection openConnection() throws SQLException {
    return new ConnectionPool.Login(url, properties, isUsernameSecret).openConnection();
  }

  public ConnectionPool.Lease acquireConnection() throws SQLException {
    return ConnectionPool.acquireConnection(
        new ConnectionPool.Login(url, properties, isUsernameSecret));
  }

  /** Reads metadata within one transaction. */
  @FunctionalInterface
  public interface Query<T> {
    T execute(SqlSession session) throws SQLException;
  }

  /** Runs {@code query} on a pooled connection. Errors name {@code operation}, such as "read T". */
  public <T> T runQuery(String operation, Query<T> query) {
    try (ConnectionPool.Lease lease = acquireConnection()) {
      SqlSession session = new SqlSession(lease.getConnection());
      session.beginTransaction("ISOLATION LEVEL READ COMMITTED, READ ONLY");
      T result = query.execute(session);
      session.connection().commit();
      lease.releaseConnection();
      return result;
    } catch (SQLException e) {
      throw translateFailure(operation, e);
    }
  }

  /** Returns whether a statement that writes rows failed because of the values of one of them. */
  public static boolean isRowError(SQLException failure) {
    String state = Objects.requireNonNullElse(failure.getSQLState(), "08000");
    // A row security policy reports the same state as a missing privilege.
    return (ROW_ERROR_CLASSES.contains(state.substring(0, 2))
            && !state.equals(EXHAUSTED_SEQUENCE_STATE))
        || isRaisedBy(failure, "ExecWithCheckOptions")
        || isRaisedByUserCode(failure, state);
  }

  /** Returns whether {@code failure} is an outage, a deadlock or a lock timeout. */
  static boolean isTransient(SQLException failure) {
    return TRANSIENT_STATE
        .matcher(Objects.requireNonNullElse(failure.getSQLState(), "08000"))
        .matches();
  }

  /**
   * A trigger may choose any SQLSTATE, and only one that names a transient condition is retried.
   */
  private static boolean isRaisedByUserCode(SQLException failure, String state) {
    return isRaisedBy(failure, "exec_stmt_raise")
        ? !isTransient(failure)
        : failure instanceof PSQLException error
            && error.getServerErrorMessage() != null
            && !SERVER_STATE.matcher(state).matches();
  }

  /** Unlike the message, the name of the server's routine does not depend on its locale. */
  private static boolean isRaisedBy(SQLException failure, String routineName) {
    return failure instanceof PSQLException error
        && error.getServerErrorMessage() instanceof ServerErrorMessage message
        && routineName.equals(message.getRoutine());
  }

  public String describeTable(String tableName) {
    return "PostgreSQL table %s at %s".formatted(tableName, address);
  }

  /** Classifies the {@code failure} of an {@code operation}, such as "read T", by its SQLSTATE. */
  public static KeelsonException translateFailure(String operation, SQLException failure) {
    String state = Objects.requireNonNullElse(failure.getSQLState(), "08000");
    ErrorCode code =
        switch (state.substring(0, 2)) {
          case "28" -> ErrorCode.ACCESS_DENIED;
          case "3D", "3F" -> ErrorCode.PATH_NOT_FOUND;
          case "54" -> ErrorCode.LIMIT_EXCEEDED;
          // The other errors of this class are locks, objects in use, and ALLOW_CONNECTIONS false.
          case "55" ->
              state.equals("55000") && !isRaisedBy(failure, "CheckMyDatabase")
                  ? ErrorCode.SINK_CONFLICT
                  : ErrorCode.SERVICE_UNAVAILABLE;
          case "42", "0A" ->
              switch (state) {
                case "42501" -> ErrorCode.ACCESS_DENIED;
                case "42P01" -> ErrorCode.PATH_NOT_FOUND;
                default -> ErrorCode.SCHEMA_MISMATCH;
              };
          case String stateClass
              when ROW_ERROR_CLASSES.contains(stateClass) || isRaisedByUserCode(failure, state) ->
              ErrorCode.SINK_CONFLICT;
          default ->
              state.equals("08004") ? ErrorCode.ACCESS_DENIED : ErrorCode.SERVICE_UNAVAILABLE;
        };
    return new KeelsonException(
        code, "Cannot %s: %s".formatted(operation, failure.getMessage()), failure);
  }

  @Override
  public String toString() {
    return address;
  }
}
