package dev.keelson.spi;

/** A property of a table on which the engine's behavior depends. Its connector declares it. */
public enum TableCapability {

  /** The definition alone determines the rows, so they never change. */
  IS_IMMUTABLE,

  /** Values are stored as text and parsed as the declared types, so each is readable as VARCHAR. */
  HAS_TEXT_VALUES,

  /**
   * A number is rounded to the scale of its declared DECIMAL. {@link #HAS_TEXT_VALUES} implies it.
   */
  ROUNDS_DECIMALS,

  /** A source may find the columns of an existing table that is declared without a column list. */
  INFERS_COLUMNS,

  /** A created table stores its column types and order, so a later read needs no column list. */
  STORES_SCHEMA,

  /** Each split is a serialized {@code FileSplit}. */
  HAS_FILE_SPLITS,

  /** Other programs replace or delete the table's files, and the table keeps no earlier version. */
  HAS_UNVERSIONED_FILES,

  /** The sink of a stream job can reject single rows, which then go to the dead-letter table. */
  REJECTS_ROWS,

  /**
   * The source is {@link TableSource.Correctable}, and the sink takes the mode {@code ROW_CHANGES}.
   */
  REMOVES_ROWS,

  /**
   * The source is {@link TableSource.Correctable}, and reads the {@code version}, the history and
   * the planned commands of its definition. The sink takes the mode {@code COMMAND}.
   */
  HAS_HISTORY,
  /** The table belongs to an {@link ExternalCatalog}, which alone defines it. */
  HAS_CATALOG,

  /** The sink computes the defaults of {@code SinkDefinition.defaulted_columns} when it commits. */
  APPLIES_DEFAULTS_AT_COMMIT,

  /** The source supplies the columns that are declared with METADATA FROM. */
  HAS_METADATA_COLUMNS,

  /**
   * A bounded scan can omit malformed records, and another can read them as {@link
   * MalformedRecords}.
   */
  REPORTS_MALFORMED_RECORDS,

  /** The table's records are upserts and deletions of its primary key; see {@code Changelog}. */
  KEYED_CHANGES,

  /** A change may have {@code Changelog.UNCHANGED_VALUE}. */
  OMITS_UNCHANGED_VALUES,

  /** The source expects calls of {@link TableSource.Unbounded#reportVisiblePositions}. */
  REPORTS_POSITIONS,

  /** The unbounded source implements {@link TableSource.Unbounded#replayRecords}. */
  REPLAYS_RECORDS,
  /** The sink refuses the modes {@code REPLACE} and {@code OVERWRITE}. */
  IS_APPEND_ONLY,

  /** One task must write all rows of the sink. */
  NEEDS_SINGLE_WRITER,

  /** Earlier releases inferred other column types, which a resumed stream job must keep. */
  HAS_CHANGED_TYPE_INFERENCE
}
