package dev.keelson.spi.function;

/** The result type of a built-in function, or the rule that derives it from the arguments. */
public enum ResultType {
  BOOLEAN,
  INTEGER,
  BIGINT,
  DOUBLE,
  VARCHAR,
  VARBINARY,
  DATE,
  TIMESTAMP,
  BIGINT_ARRAY,
  VARCHAR_ARRAY,
  VARCHAR_MAP,
  FIRST_ARGUMENT,
  SECOND_ARGUMENT,
  /** The common type of the arguments. */
  COMMON,
  /** The common type of the arguments if they are arrays, otherwise VARCHAR. */
  CONCATENATED,
  /** The common type of an array and an array of the element that follows it. */
  APPENDED,
  /** The common type of an array and an array of the element that precedes it. */
  PREPENDED,
  /** The element type of an array, or the value type of a map. */
  ELEMENT,
  KEY_ARRAY,
  VALUE_ARRAY,
  ENTRY_ARRAY,
  /** A map from the elements of the first array to those of the second. */
  ZIPPED_MAP,
  /** A row whose fields are given as pairs of a name and a value. */
  NAMED_ROW,
  /** The first argument's type; a DECIMAL gets the requested scale and one more integer digit. */
  ROUNDED,
  /** The first argument's type, widened to hold 1. */
  SIGN,
  REMAINDER,
  /** A DECIMAL if the first argument names a field that has a fraction, otherwise BIGINT. */
  DATETIME_FIELD,
  /** TIMESTAMP if the first argument is an instant, otherwise an instant. */
  FIRST_IN_ZONE,
  /** TIMESTAMP if the second argument is an instant, otherwise an instant. */
  SECOND_IN_ZONE
}
