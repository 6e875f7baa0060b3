package dev.keelson.api.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a script would do with the state of the stream job that it replaces or resumes.
 *
 * @param changes empty if no option can make the edit acceptable
 * @param addedColumns the sink columns that the edit would create, each as {@code table.column}
 * @param refusal why the request would be refused, or null if its options suffice
 */
public record EditReport(
    List<Change> changes, List<String> addedColumns, @Nullable String refusal) {
  /** What happens to an aggregate, to other state or to a sink. */
  public enum Kind {
    KEPT,
    /** The aggregate keeps its total, and has another formula for later events. */
    CHANGED,
    NEW,
    DROPPED
  }

  /** {@code description} names the state in SQL terms. */
  public record Change(Kind kind, String description) {}
}
