package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes DELTA_LENGTH_BYTE_ARRAY and, with shared prefixes, DELTA_BYTE_ARRAY. */
final class DeltaBytesDecoder implements ValueDecoder {
  private final PageInput input;
  private final @Nullable DeltaIntegerDecoder prefixLengthDecoder;
  private final DeltaIntegerDecoder suffixLengthDecoder;
  private final ByteWriter lastValue = new ByteWriter(0);

  DeltaBytesDecoder(PageInput input, boolean hasPrefixes) {
    this.input = input;
    prefixLengthDecoder = hasPrefixes ? DeltaIntegerDecoder.consumeLengths(input) : null;
    suffixLengthDecoder = DeltaIntegerDecoder.consumeLengths(input);
  }

  @Override
  public Column decodeValues(Selection selection, ArrayArena arena) {
    return selection.gatherRows(decodeValues(selection.totalCount()), arena);
  }

  @Override
  public Column decodeValues(int count) {
    long[] suffixLengths = suffixLengthDecoder.decodeValues(count).getValues();
    int[] offsets = new int[count + 1];
    if (prefixLengthDecoder == null) {
      int start = input.consumeBytes(0);
      for (int index = 0; index < count; index++) {
        input.consumeBytes(suffixLengths[index]);
        offsets[index + 1] = offsets[index] + (int) suffixLengths[index];
      }
      byte[] data = Arrays.copyOfRange(input.getArray(), start, start + offsets[count]);
      return new BytesColumn(count, data, offsets, null);
    }
    long[] prefixLengths = prefixLengthDecoder.decodeValues(count).getValues();
    ByteWriter data = new ByteWriter(0);
    for (int index = 0; index < count; index++) {
      if (prefixLengths[index] < 0 || prefixLengths[index] > lastValue.getSize()) {
        throw PageInput.createFormatError(
            "prefix length is %d, but the previous value has %d bytes"
                .formatted(prefixLengths[index], lastValue.getSize()));
      }
      lastValue.setSize((int) prefixLengths[index]);
      lastValue.writeBytes(
          input.getArray(), input.consumeBytes(suffixLengths[index]), (int) suffixLengths[index]);
      data.writeBytes(lastValue.getArray(), 0, lastValue.getSize());
      offsets[index + 1] = data.getSize();
    }
    return new BytesColumn(count, data.getArray(), offsets, null);
  }
}
