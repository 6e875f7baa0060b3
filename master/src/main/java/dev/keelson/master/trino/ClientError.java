package dev.keelson.master.trino;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.request.RequestRefusedException;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A statement's failure, under the name and the number that Trino's clients know.
 *
 * @param type USER_ERROR, INSUFFICIENT_RESOURCES, EXTERNAL or INTERNAL_ERROR
 */
record ClientError(String name, int code, String type, String message) {
  private static final String USER_ERROR = "USER_ERROR";
  private static final String INSUFFICIENT_RESOURCES = "INSUFFICIENT_RESOURCES";

  /** How {@link SqlException} starts its message, which is all that the log keeps of it. */
  private static final Pattern POSITION = Pattern.compile("line (\\d{1,9}), column (\\d{1,9}): ");

  /** SQLAlchemy tests for a table or a schema by the names of these errors. */
  private static final Pattern MISSING_NAME =
      Pattern.compile(
          "(?:"
              + POSITION
              + ")?(?<kind>Catalog|Schema|Table|Column) '.*' (?:not found|does not exist)");

  private static final List<String> MISSING_KINDS = List.of("Catalog", "Schema", "Table", "Column");
  private static final int CATALOG_NOT_FOUND_CODE = 44;

  static ClientError convertError(ErrorCode code, String message) {
    Matcher missingName = MISSING_NAME.matcher(message);
    if (code == ErrorCode.INVALID_SQL && missingName.lookingAt()) {
      String kind = missingName.group("kind");
      return new ClientError(
          kind.toUpperCase(Locale.ROOT) + "_NOT_FOUND",
          CATALOG_NOT_FOUND_CODE + MISSING_KINDS.indexOf(kind),
          USER_ERROR,
          message);
    }
    return switch (code) {
      case SYNTAX_ERROR -> new ClientError("SYNTAX_ERROR", 1, USER_ERROR, message);
      case CANCELLED -> new ClientError("USER_CANCELED", 3, USER_ERROR, message);
      case ACCESS_DENIED -> new ClientError("PERMISSION_DENIED", 4, USER_ERROR, message);
      case INVALID_ARGUMENT -> new ClientError("INVALID_FUNCTION_ARGUMENT", 7, USER_ERROR, message);
      case DIVISION_BY_ZERO -> new ClientError("DIVISION_BY_ZERO", 8, USER_ERROR, message);
      case INVALID_CAST -> new ClientError("INVALID_CAST_ARGUMENT", 9, USER_ERROR, message);
      case UNSUPPORTED -> new ClientError("NOT_SUPPORTED", 13, USER_ERROR, message);
      case NUMERIC_OVERFLOW ->
          new ClientError("NUMERIC_VALUE_OUT_OF_RANGE", 19, USER_ERROR, message);
      default ->
          switch (code.getCategory()) {
            case REQUEST, DATA -> new ClientError("GENERIC_USER_ERROR", 0, USER_ERROR, message);
            case RESOURCE ->
                new ClientError(
                    "GENERIC_INSUFFICIENT_RESOURCES", 131_072, INSUFFICIENT_RESOURCES, message);
            case EXTERNAL -> new ClientError(code.name(), 16_777_216, "EXTERNAL", message);
            case INTERNAL ->
                new ClientError("GENERIC_INTERNAL_ERROR", 65_536, "INTERNAL_ERROR", message);
          };
    };
  }

  static ClientError convertException(KeelsonException error) {
    return convertError(error.getErrorCode(), error.getMessage());
  }

  static ClientError convertRefusal(RequestRefusedException refusal) {
    return switch (refusal.getReason()) {
      case TOO_MANY_JOBS ->
          new ClientError(
              "QUERY_QUEUE_FULL", 131_074, INSUFFICIENT_RESOURCES, refusal.getMessage());
      case FORBIDDEN -> convertError(ErrorCode.ACCESS_DENIED, refusal.getMessage());
      case STALE_GENERATION ->
          convertError(
              ErrorCode.INVALID_SQL,
              "The statement was refused before this request, and has had no effect; run it again to see the reason");
      default -> convertError(ErrorCode.INVALID_SQL, refusal.getMessage());
    };
  }

  static ClientError createTimeout(long timeoutMillis) {
    return new ClientError(
        "EXCEEDED_TIME_LIMIT",
        131_075,
        INSUFFICIENT_RESOURCES,
        "The statement exceeded the session's time limit of %d ms".formatted(timeoutMillis));
  }

  void writeField(JsonGenerator json) throws IOException {
    json.writeObjectFieldStart("error");
    json.writeStringField("errorName", name);
    json.writeNumberField("errorCode", code);
    json.writeStringField("errorType", type);
    writeMessage(json);
    json.writeObjectFieldStart("failureInfo");
    json.writeStringField("type", name);
    writeMessage(json);
    for (String emptyList : List.of("stack", "suppressed")) {
      json.writeArrayFieldStart(emptyList);
      json.writeEndArray();
    }
    json.writeEndObject();
    json.writeEndObject();
  }

  private void writeMessage(JsonGenerator json) throws IOException {
    json.writeStringField("message", message);
    Matcher position = POSITION.matcher(message);
    if (position.lookingAt()) {
      json.writeObjectFieldStart("errorLocation");
      json.writeNumberField("lineNumber", Integer.parseInt(position.group(1)));
      json.writeNumberField("columnNumber", Integer.parseInt(position.group(2)));
      json.writeEndObject();
    }
  }
}
