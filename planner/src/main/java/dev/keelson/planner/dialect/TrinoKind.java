package dev.keelson.planner.dialect;

import java.util.Locale;

/**
 * Trino's types without their parameters. A number or a point in time converts implicitly to the
 * later ones of its group.
 */
enum TrinoKind {
  UNKNOWN,
  BOOLEAN,
  TINYINT,
  SMALLINT,
  INTEGER,
  BIGINT,
  DECIMAL,
  REAL,
  DOUBLE,
  VARCHAR,
  VARBINARY,
  JSON,
  UUID,
  TIME,
  DATE,
  TIMESTAMP,
  TIMESTAMP_WITH_TIME_ZONE,
  INTERVAL_DAY_TO_SECOND,
  INTERVAL_YEAR_TO_MONTH,
  ARRAY,
  MAP,
  ROW;

  String getSqlName() {
    return name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  boolean isBetween(TrinoKind first, TrinoKind last) {
    return compareTo(first) >= 0 && compareTo(last) <= 0;
  }

  boolean isInteger() {
    return isBetween(TINYINT, BIGINT);
  }

  boolean isExactNumber() {
    return isBetween(TINYINT, DECIMAL);
  }

  boolean isFloatingPoint() {
    return isBetween(REAL, DOUBLE);
  }

  boolean isNumber() {
    return isBetween(TINYINT, DOUBLE);
  }

  boolean hasDate() {
    return isBetween(DATE, TIMESTAMP_WITH_TIME_ZONE);
  }

  boolean hasSeconds() {
    return this == TIME || this == TIMESTAMP || isZoned();
  }

  boolean isZoned() {
    return this == TIMESTAMP_WITH_TIME_ZONE;
  }

  boolean isNested() {
    return isBetween(ARRAY, ROW);
  }
}
