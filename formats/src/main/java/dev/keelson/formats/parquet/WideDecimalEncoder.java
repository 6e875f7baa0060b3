package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import org.apache.parquet.format.Encoding;

/** Writes decimals of more than 18 digits as 16 big-endian bytes each. */
final class WideDecimalEncoder extends ValueEncoder {
  private final ByteWriter page = new ByteWriter(0);

  @Override
  void addValues(Column column) {
    Int128Column decimals = (Int128Column) column;
    for (int index = 0; index < column.getRowCount(); index++) {
      if (!column.isNull(index)) {
        page.writeLong(Long.reverseBytes(decimals.getHighWords()[index]));
        page.writeLong(Long.reverseBytes(decimals.getLowWords()[index]));
      }
    }
  }

  @Override
  int getPageBytes() {
    return page.getSize();
  }

  @Override
  Encoding flushPage(ByteWriter output) {
    output.writeBytes(page.getArray(), 0, page.getSize());
    page.setSize(0);
    return Encoding.PLAIN;
  }
}
