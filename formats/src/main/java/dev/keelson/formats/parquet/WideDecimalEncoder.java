package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import java.nio.ByteBuffer;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Writes decimals of more than 18 digits as 16 big-endian bytes each. */
final class WideDecimalEncoder extends ValueEncoder {
  private final ByteWriter page = new ByteWriter(0);
  // No decimal of 38 digits has these high words.
  private long minHigh = Long.MAX_VALUE;
  private long maxHigh = Long.MIN_VALUE;
  private long minLow;
  private long maxLow;

  @Override
  void addValues(Column column) {
    Int128Column decimals = (Int128Column) column;
    for (int index = 0; index < column.getRowCount(); index++) {
      if (!column.isNull(index)) {
        long high = decimals.getHighWords()[index];
        long low = decimals.getLowWords()[index];
        page.writeLong(Long.reverseBytes(high));
        page.writeLong(Long.reverseBytes(low));
        updateBounds(high, low);
      }
    }
  }

  private void updateBounds(long high, long low) {
    if (high < minHigh || (high == minHigh && Long.compareUnsigned(low, minLow) < 0)) {
      minHigh = high;
      minLow = low;
    }
    if (high > maxHigh || (high == maxHigh && Long.compareUnsigned(low, maxLow) > 0)) {
      maxHigh = high;
      maxLow = low;
    }
  }

  @Override
  void setBounds(Statistics statistics) {
    if (minHigh <= maxHigh) {
      statistics
          .setMin_value(encodeBound(minHigh, minLow))
          .setMax_value(encodeBound(maxHigh, maxLow));
    }
  }

  private static byte[] encodeBound(long high, long low) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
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
