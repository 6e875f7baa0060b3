package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;

/** Collects and encodes the values of one column chunk, page by page. */
abstract sealed class ValueEncoder permits LongEncoder, WideDecimalEncoder, BytesEncoder {
  static ValueEncoder createEncoder(DataType type, Type physicalType, int maxDictionaryBytes) {
    return switch (type.getLayout()) {
      case LONG -> new LongEncoder(physicalType);
      case INT128 -> new WideDecimalEncoder();
      case BYTES -> new BytesEncoder(maxDictionaryBytes);
    };
  }

  /** Adds the rows of {@code column} that are not NULL. */
  abstract void addValues(Column column);

  abstract int getPageBytes();

  /** Writes the values added since the last call and returns their encoding. */
  abstract Encoding flushPage(ByteWriter output);

  /** Writes the dictionary in PLAIN, if a page refers to one, and returns its entry count. */
  int writeDictionary(ByteWriter output) {
    return 0;
  }

  /** Sets the bounds of all added values, if they are known. */
  void setBounds(Statistics statistics) {}
}
