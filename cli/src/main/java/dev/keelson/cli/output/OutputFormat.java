package dev.keelson.cli.output;

/** The formats of a query result. */
public enum OutputFormat {
  /** A table for people. */
  ALIGNED,
  /** RFC 4180 without a header. NULL is an empty field, and an empty string is {@code ""}. */
  CSV,
  CSV_HEADER,
  /** One JSON object per row and line. */
  JSON
}
