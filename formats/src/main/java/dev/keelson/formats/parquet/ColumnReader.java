package dev.keelson.formats.parquet;

import dev.keelson.columnar.Column;

/** Reads one top-level column of a row group. */
interface ColumnReader {
  Column readRows(int rowCount);
}
