package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Type;

/**
 * Decodes the values of a page, which exclude its NULLs. Byte arrays and INT96 give a {@link
 * BytesColumn}; the other physical types give a {@link LongColumn} of their sign-extended bits.
 */
@FunctionalInterface
public interface ValueDecoder {
  /** Returns a selection of the next values, in arrays that the caller may modify. */
  Column decodeValues(Selection selection, ArrayArena arena);

  /** Returns the next {@code count} values, in arrays that the caller owns. */
  default Column decodeValues(int count) {
    return decodeValues(Selection.selectAll(count), ArrayArena.NO_REUSE);
  }

  /**
   * Creates the decoder for an encoding other than the dictionary encodings.
   *
   * @param typeLength the byte count of a FIXED_LEN_BYTE_ARRAY
   */
  static ValueDecoder createDecoder(Encoding encoding, Type type, int typeLength, PageInput input) {
    boolean isInteger = type == Type.INT32 || type == Type.INT64;
    boolean isBytes = type == Type.BYTE_ARRAY || type == Type.FIXED_LEN_BYTE_ARRAY;
    if (encoding == Encoding.PLAIN) {
      return new PlainDecoder(type, typeLength, input);
    }
    if (encoding == Encoding.DELTA_BINARY_PACKED && isInteger) {
      return new DeltaIntegerDecoder(input, type == Type.INT32);
    }
    if (encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY && isBytes) {
      return new DeltaBytesDecoder(input, false);
    }
    if (encoding == Encoding.DELTA_BYTE_ARRAY && isBytes) {
      return new DeltaBytesDecoder(input, true);
    }
    if (encoding == Encoding.BYTE_STREAM_SPLIT && type != Type.BOOLEAN && type != Type.BYTE_ARRAY) {
      return PlainDecoder.createFromByteStreams(type, typeLength, input);
    }
    if (encoding == Encoding.RLE && type == Type.BOOLEAN) {
      HybridDecoder bits = new HybridDecoder(input.consumePrefixedSection(), 1);
      return (selection, arena) -> {
        long[] words = new long[selection.totalCount() / Long.SIZE + 1];
        bits.decodeBits(words, selection.totalCount());
        long[] values = arena.allocateLongs(selection.count());
        for (int position = 0; position < selection.count(); position++) {
          int index = selection.getIndex(position);
          values[position] = (words[index >>> 6] >>> index) & 1;
        }
        return new LongColumn(selection.count(), values, null);
      };
    }
    throw PageInput.createFormatError(
        "encoding %s is not supported for type %s".formatted(encoding, type));
  }
}
