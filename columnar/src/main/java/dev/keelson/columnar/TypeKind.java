package dev.keelson.columnar;

/** The SQL type families. Each constant documents how its values are stored. */
public enum TypeKind {
  /** 0 or 1. */
  BOOLEAN,
  TINYINT,
  SMALLINT,
  INTEGER,
  BIGINT,
  /** The bits of the value widened to a double. */
  REAL,
  /** The bits of the double. */
  DOUBLE,
  /** The unscaled value: 64 bits up to precision 18, otherwise 128 bits. */
  DECIMAL,
  /** UTF-8 bytes, so that unsigned byte order is code point order. */
  VARCHAR,
  VARBINARY,
  /** Days since 1970-01-01. */
  DATE,
  /** Microseconds since midnight. */
  TIME,
  /** Microseconds since 1970-01-01 00:00:00, with no time zone. */
  TIMESTAMP,
  /** An instant: microseconds since 1970-01-01 00:00:00 UTC. */
  TIMESTAMP_TZ,
  /** Microseconds. */
  INTERVAL_DAY,
  /** Months. */
  INTERVAL_MONTH,
  /** Canonical bytes: equal values have equal bytes. The type has one field, the element. */
  ARRAY,
  /** Canonical bytes. The type has two fields, the key and the value. */
  MAP,
  /** Canonical bytes. */
  ROW
}
