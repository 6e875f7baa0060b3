package dev.keelson.planner.fuzz;

/** A typed SQL expression, which Keelson, DuckDB and PostgreSQL evaluate alike. */
record FuzzColumn(String sql, Kind kind) {
  enum Kind {
    INTEGER,
    TEXT,
    DECIMAL,
    /** Small multiples of 0.25, whose sums are exact in any order. */
    DOUBLE,
    TIMESTAMP
  }

  static FuzzColumn ofInteger(String sql) {
    return new FuzzColumn(sql, Kind.INTEGER);
  }

  /** Returns an expression of the same kind. {@code template} has {@code #} for this one. */
  FuzzColumn applyTemplate(String template) {
    return new FuzzColumn(template.replace("#", sql), kind);
  }
}
