package dev.keelson.columnar;

/** The physical representations of values. Operators specialize on these, not on SQL types. */
public enum ColumnLayout {
  /** {@link LongColumn}. */
  LONG,
  /** {@link Int128Column}. */
  INT128,
  /** {@link BytesColumn}. */
  BYTES
}
