package dev.keelson.connectors.jdbc.publish.copy;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;

/** Writes the values of one column, which are not NULL, for the type of the table's column. */
interface ValueCodec {
  /** Returns whether the other methods support the value, and the table stores it unchanged. */
  default boolean supportsValue(Column column, int rowIndex) {
    return true;
  }

  /** Writes the value in the binary format of COPY, without its length. */
  void writeBinary(Column column, int rowIndex, ByteWriter output);

  /** Writes the value as a field of the row text that the table's checksum hashes. */
  void writeText(Column column, int rowIndex, ByteWriter output);
}
