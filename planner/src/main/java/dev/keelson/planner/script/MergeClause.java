package dev.keelson.planner.script;

import java.util.List;
import java.util.Optional;

/** {@code WHEN match [AND condition] THEN action}, which starts at {@code position}. */
public record MergeClause(
    Token position, Match match, Optional<ExpressionText> condition, Action action) {
  /** The rows to which a clause applies. */
  public enum Match {
    /** A target row together with its source row. */
    MATCHED,
    /** A source row without a target row. */
    NOT_MATCHED_BY_TARGET,
    /** A target row without a source row. */
    NOT_MATCHED_BY_SOURCE
  }

  /** What a clause does with a row. */
  public sealed interface Action {}

  /** {@code DELETE}. */
  public record Delete() implements Action {}

  /** {@code UPDATE SET *} or {@code INSERT *}: each column gets the source column of its name. */
  public record AssignByName() implements Action {}

  /**
   * {@code UPDATE SET} or {@code INSERT} with values.
   *
   * @param columnNames is empty for all columns
   */
  public record AssignValues(List<Token> columnNames, List<ExpressionText> values)
      implements Action {}
}
