package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesDictionary;
import dev.keelson.columnar.Column;
import dev.keelson.formats.parquet.encoding.HybridEncoder;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Writes byte strings as dictionary indexes until the dictionary is full, and then in PLAIN. */
final class BytesEncoder extends ValueEncoder {
  private static final int MAX_ENTRY_COUNT = 8192;

  private final BytesDictionary dictionary;
  private final ByteWriter plainPage = new ByteWriter(0);
  private final BytesBounds bounds = new BytesBounds();
  private int[] indexes = new int[0];
  private int indexCount;
  private boolean isDictionaryFull;
  private boolean hasDictionaryPage;

  BytesEncoder(int maxDictionaryBytes) {
    dictionary = new BytesDictionary(MAX_ENTRY_COUNT, maxDictionaryBytes);
  }

  @Override
  void addValues(Column column) {
    BytesColumn strings = (BytesColumn) column;
    for (int row = isDictionaryFull ? 0 : addIndexes(strings); row < strings.getRowCount(); row++) {
      if (!strings.isNull(row)) {
        int start = strings.getStart(row);
        int end = strings.getEnd(row);
        bounds.addValue(strings.getData(), start, end);
        writePlain(strings.getData(), start, end, plainPage);
      }
    }
  }

  @Override
  int getPageBytes() {
    return plainPage.getSize() + indexCount * Integer.BYTES;
  }

  @Override
  Encoding flushPage(ByteWriter output) {
    if (indexCount == 0) {
      output.writeBytes(plainPage.getArray(), 0, plainPage.getSize());
      plainPage.setSize(0);
      return Encoding.PLAIN;
    }
    HybridEncoder encoder = new HybridEncoder();
    encoder.addValues(indexes, indexCount);
    encoder.flushIndexes(dictionary.getEntryCount(), output);
    indexCount = 0;
    hasDictionaryPage = true;
    return Encoding.RLE_DICTIONARY;
  }

  @Override
  int writeDictionary(ByteWriter output) {
    int entryCount = hasDictionaryPage ? dictionary.getEntryCount() : 0;
    for (int entry = 0; entry < entryCount; entry++) {
      writeEntry(entry, output);
    }
    return entryCount;
  }

  @Override
  void setBounds(Statistics statistics) {
    int[] offsets = dictionary.getOffsets();
    for (int entry = 0; entry < dictionary.getEntryCount(); entry++) {
      bounds.addValue(dictionary.getData(), offsets[entry], offsets[entry + 1]);
    }
    bounds.setBounds(statistics);
  }

  /** Returns the index of the first row that the dictionary cannot hold, or the row count. */
  private int addIndexes(BytesColumn strings) {
    int rowCount = strings.getRowCount();
    if (indexes.length - indexCount < rowCount) {
      indexes = Arrays.copyOf(indexes, Math.max(indexCount + rowCount, 2 * indexes.length));
    }
    // Holds, per entry of a dictionary-encoded input, its index in `dictionary` plus 1.
    int[] mapping = strings.getEntryCount() < rowCount ? new int[strings.getEntryCount()] : null;
    for (int row = 0; row < rowCount; row++) {
      if (strings.isNull(row)) {
        continue;
      }
      int index = mapping == null ? -1 : mapping[strings.getEntryIndex(row)] - 1;
      if (index < 0) {
        index = dictionary.intern(strings.getData(), strings.getStart(row), strings.getEnd(row));
        if (index == BytesDictionary.FULL) {
          convertPageToPlain();
          return row;
        }
        if (mapping != null) {
          mapping[strings.getEntryIndex(row)] = index + 1;
        }
      }
      indexes[indexCount++] = index;
    }
    return rowCount;
  }

  private void convertPageToPlain() {
    isDictionaryFull = true;
    for (int index = 0; index < indexCount; index++) {
      writeEntry(indexes[index], plainPage);
    }
    indexCount = 0;
  }

  private void writeEntry(int entry, ByteWriter output) {
    writePlain(
        dictionary.getData(),
        dictionary.getOffsets()[entry],
        dictionary.getOffsets()[entry + 1],
        output);
  }

  private static void writePlain(byte[] data, int start, int end, ByteWriter output) {
    output.writeInt(end - start);
    output.writeBytes(data, start, end - start);
  }
}
