package dev.keelson.spi;

import dev.keelson.protocol.plan.TableDefinition;
import java.time.Duration;
import java.util.Optional;

/** The table options with which a stream job reads a joined table again while it runs. */
public final class TableRefresh {
  public static final String CACHE = "lookup.cache";
  private static final String INTERVAL = "lookup.full-cache.periodic-reload.interval";

  private TableRefresh() {}

  /** Does not validate the options. */
  public static boolean isRefreshed(TableDefinition table) {
    return table.containsOptions(CACHE);
  }

  /** Returns the least time between two reads, if the table is refreshed. */
  public static Optional<Duration> parseInterval(TableOptions options) {
    if (options.findString(CACHE).isEmpty()) {
      return Optional.empty();
    }
    options.getChoice(CACHE, "FULL");
    options.getChoice("lookup.full-cache.reload-strategy", "PERIODIC");
    return Optional.of(
        options
            .findPositiveDuration(INTERVAL)
            .orElseThrow(
                () ->
                    options.createValueError(
                        INTERVAL, "a duration, because '%s' is set".formatted(CACHE))));
  }
}
