package dev.keelson.connectors.table.format;

import java.util.Map;
import java.util.function.Consumer;

/**
 * The content of a table's next version.
 *
 * @param operation what the table's history shows, together with {@code parameters}
 * @param isBlindAppend see {@link CommitSummary}
 */
public record TableChange(
    String operation, Map<String, String> parameters, boolean isBlindAppend, Updates updates) {
  /**
   * Produces the updates while the format encodes them, because there may be millions. That can
   * write data files, so a format calls it once.
   */
  @FunctionalInterface
  public interface Updates {
    void forEachUpdate(Consumer<TableUpdate> output);
  }

  public TableChange(String operation, Updates updates) {
    this(operation, Map.of(), false, updates);
  }
}
