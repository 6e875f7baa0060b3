package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.RowConversion;
import java.util.List;

/** Applies a {@link RowConversion} to rows in the format of {@link RowCodec}. Not thread-safe. */
final class RowConverter {
  private final List<List<DataType>> formerTypes;
  private final int[] formerColumns;
  private final byte[][] constants;
  private final int[] valueOffsets;

  RowConverter(RowConversion conversion) {
    formerTypes =
        TypeCodec.decodeTypes(conversion.getFormerTypesList()).stream().map(List::of).toList();
    formerColumns =
        conversion.getColumnsList().stream()
            .mapToInt(column -> column.hasFormerColumn() ? column.getFormerColumn() : -1)
            .toArray();
    constants =
        conversion.getColumnsList().stream()
            .map(column -> column.getConstant().toByteArray())
            .toArray(byte[][]::new);
    valueOffsets = new int[formerTypes.size() + 1];
  }

  /** Converts rows until {@code input} ends. */
  void convertRows(ByteReader input, ByteWriter output) {
    while (input.hasRemaining()) {
      valueOffsets[0] = input.getPosition();
      for (int column = 0; column < formerTypes.size(); column++) {
        RowCodec.skipValues(formerTypes.get(column), input);
        valueOffsets[column + 1] = input.getPosition();
      }
      for (int column = 0; column < formerColumns.length; column++) {
        int source = formerColumns[column];
        if (source < 0) {
          output.writeBytes(constants[column], 0, constants[column].length);
        } else {
          output.writeBytes(
              input.getArray(),
              valueOffsets[source],
              valueOffsets[source + 1] - valueOffsets[source]);
        }
      }
    }
  }
}
