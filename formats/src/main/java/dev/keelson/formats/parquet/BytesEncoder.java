package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesDictionary;
import dev.keelson.columnar.Column;
import dev.keelson.formats.parquet.encoding.HybridEncoder;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/** Writes byte strings as dictionary indexes until the dictionary is full, and then in PLAIN. */
final class BytesEncoder extends ValueEncoder {
  private static final int MAX_ENTRY_COUNT = 8192;
  private static final int MAX_BOUND_BYTES = 256;

  private final BytesDictionary dictionary;
  private final ByteWriter plainPage = new ByteWriter(0);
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
        writePlain(strings.getData(), strings.getStart(row), strings.getEnd(row), plainPage);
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
    if (isDictionaryFull || dictionary.getEntryCount() == 0) {
      return;
    }
    int[] offsets = dictionary.getOffsets();
    List<byte[]> entries =
        IntStream.range(0, dictionary.getEntryCount())
            .mapToObj(
                entry ->
                    Arrays.copyOfRange(dictionary.getData(), offsets[entry], offsets[entry + 1]))
            .toList();
    byte[] min = Collections.min(entries, Arrays::compareUnsigned);
    byte[] max = Collections.max(entries, Arrays::compareUnsigned);
    if (min.length + max.length <= MAX_BOUND_BYTES) {
      statistics.setMin_value(min).setMax_value(max);
    }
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
