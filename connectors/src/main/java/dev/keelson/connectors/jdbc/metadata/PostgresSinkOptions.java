package dev.keelson.connectors.jdbc.metadata;

import dev.keelson.spi.TableOptions;
import java.util.Optional;

/** The table options with which a user lets a stream job continue after a {@code SINK_CONFLICT}. */
public record PostgresSinkOptions(
    Optional<Long> lastAppliedCommit, boolean rejectsAtSearchLimit, boolean allowsOutsideChanges) {
  /** States which commit of a stream job the table's current rows represent. */
  public static final String LAST_APPLIED_COMMIT = "sink.last-applied-commit";

  /** Decides about rows that are invalid alone, and too many to be tried together. */
  public static final String ON_SEARCH_LIMIT = "sink.on-search-limit";

  /** Turns the table's checksum off. */
  public static final String OUTSIDE_CHANGES = "sink.outside-changes";

  public static PostgresSinkOptions parseOptions(TableOptions options) {
    return new PostgresSinkOptions(
        options.findLong(LAST_APPLIED_COMMIT),
        options.getChoice(ON_SEARCH_LIMIT, "fail", "reject").equals("reject"),
        options.getChoice(OUTSIDE_CHANGES, "detect", "allow").equals("allow"));
  }
}
