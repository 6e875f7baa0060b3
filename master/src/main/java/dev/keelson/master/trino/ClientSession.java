package dev.keelson.master.trino;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.http.ServerRequest;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The state that a client repeats in the headers of each POST. Masters keep no session.
 *
 * @param schemaName is empty if none is in use
 * @param preparedStatements their texts by name
 */
record ClientSession(
    String userName,
    String catalogName,
    String schemaName,
    String timeZone,
    boolean isInTransaction,
    Map<String, String> properties,
    Map<String, String> preparedStatements) {
  static final String HEADER_PREFIX = "X-Trino-";

  /** The user of a JWT, {@code verifiedUserName}, overrides the header unless it is empty. */
  static ClientSession parseHeaders(ServerRequest request, String verifiedUserName) {
    Map<String, String> properties = parsePairs(request, "Session");
    return new ClientSession(
        verifiedUserName.isEmpty() ? findHeader(request, "User").orElse("") : verifiedUserName,
        findHeader(request, "Catalog").orElse(TableName.CATALOG_NAME),
        findHeader(request, "Schema").orElse(""),
        properties.getOrDefault(
            SessionProperties.TIME_ZONE, findHeader(request, "Time-Zone").orElse("UTC")),
        findHeader(request, "Transaction-Id")
            .filter(id -> !id.equalsIgnoreCase("NONE"))
            .isPresent(),
        properties,
        parsePairs(request, "Prepared-Statement"));
  }

  private static Optional<String> findHeader(ServerRequest request, String name) {
    return request
        .findHeader(HEADER_PREFIX + name)
        .map(String::strip)
        .filter(value -> !value.isEmpty());
  }

  /** Parses a header that lists {@code key=value} with form encoding. */
  static Map<String, String> parsePairs(ServerRequest request, String name) {
    Map<String, String> pairs = new HashMap<>();
    for (String pair :
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .split(String.join(",", request.listHeaders(HEADER_PREFIX + name)))) {
      int separatorIndex = pair.indexOf('=');
      try {
        Preconditions.checkArgument(separatorIndex > 0);
        pairs.put(
            URLDecoder.decode(pair.substring(0, separatorIndex).strip(), UTF_8),
            URLDecoder.decode(pair.substring(separatorIndex + 1).strip(), UTF_8));
      } catch (IllegalArgumentException _) {
        throw new RequestRefusedException(
            RequestRefusedException.Reason.INVALID_REQUEST,
            "Header %s%s is malformed; expected form-encoded key=value pairs"
                .formatted(HEADER_PREFIX, name));
      }
    }
    return pairs;
  }

  static String formatPair(String key, String value) {
    return URLEncoder.encode(key, UTF_8) + "=" + URLEncoder.encode(value, UTF_8);
  }

  /** Omits the statements, which may contain secrets. */
  @Override
  public String toString() {
    return "ClientSession[userName=" + userName + "]";
  }
}
