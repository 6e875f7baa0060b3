package dev.keelson.planner.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import dev.keelson.planner.catalog.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The views of the catalog {@code system}, which Trino's clients read. Each is a query of the
 * information schema.
 */
public final class SystemViews {
  private static final Map<String, String> QUERIES_BY_NAME = readQueries();

  private SystemViews() {}

  private static Map<String, String> readQueries() {
    try {
      return Pattern.compile("(?ms)^CREATE VIEW (\\S+) AS\\s+(.*?);$")
          .matcher(
              Resources.toString(
                  Resources.getResource(SystemViews.class, "system_views.sql"), UTF_8))
          .results()
          .collect(Collectors.toUnmodifiableMap(view -> view.group(1), view -> view.group(2)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the view's query, in Keelson's dialect. */
  public static Optional<String> findQuery(TableName name) {
    return Optional.ofNullable(QUERIES_BY_NAME.get(name.toString()));
  }
}
