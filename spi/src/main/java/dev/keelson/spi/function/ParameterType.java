package dev.keelson.spi.function;

/** The argument types that a parameter of a built-in function accepts, besides NULL. */
public enum ParameterType {
  ANY,
  BOOLEAN,
  /** TINYINT to BIGINT. */
  INTEGER,
  NUMBER,
  /** VARCHAR, or a VARBINARY that is valid UTF-8. */
  STRING,
  /** VARCHAR or any VARBINARY. */
  BYTES,
  /** Any scalar, which is converted to its text. */
  TEXT,
  /** A date, a timestamp, or text that is converted to a timestamp. */
  DATETIME,
  /** What {@link #DATETIME} accepts, a time, or an interval. */
  TEMPORAL,
  ANY_ARRAY,
  ANY_MAP,
  /** An ARRAY or a MAP. */
  COLLECTION
}
