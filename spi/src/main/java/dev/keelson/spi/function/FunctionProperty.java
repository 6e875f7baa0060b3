package dev.keelson.spi.function;

/** What the planner and the operators may assume about a built-in function. */
public enum FunctionProperty {
  /** Equal arguments can give different results. */
  NONDETERMINISTIC,
  /** Fails for some ordinary values, so it must not run before a condition that excludes them. */
  PARTIAL,
  /** Fails if its last argument is zero. */
  DIVISION,
  /** A NULL argument does not always make the result NULL. */
  ACCEPTS_NULL,
  /** Evaluates only its first argument on every row. */
  CONDITIONAL,
  /** One of the six comparison operators. */
  COMPARISON,
  /** Fails for no arguments. */
  INFALLIBLE,
  /** An aggregate that consumes a group's rows in order and has no mergeable state. */
  ORDERED,
  /** An aggregate whose result does not change if rows are repeated. */
  IDEMPOTENT,
  /** A window function of a row's position among its peers. */
  RANKING,
  /** A window function that returns the value of another row. */
  NAVIGATION,
  /** A window function that ignores the frame. */
  FRAMELESS
}
