package dev.keelson.formats.value;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.RecordFormat;
import dev.keelson.spi.TableOptions;
import java.util.List;

/** Flink's format {@code raw}: the record is one string, or one big-endian integer. */
public final class RawDecoder extends SequentialDecoder {
  private RawDecoder(List<Field> columns) {
    super(columns);
  }

  /** {@code formatKey} is the option that selects the format. */
  public static RecordFormat parseFormat(
      TableOptions options, String formatKey, List<Field> columns) {
    if (columns.size() != 1
        || (IntegerTypes.getBitWidth(columns.getFirst().type()) == 0
            && !List.of(DataType.VARCHAR, DataType.VARBINARY)
                .contains(columns.getFirst().type()))) {
      throw options.createValueError(
          formatKey,
          "another format for the columns %s, because it holds one string or integer"
              .formatted(Lists.transform(columns, Field::name)));
    }
    return RawDecoder::new;
  }

  @Override
  protected void decodeRecord(byte[] bytes, int start, int end) {
    for (ValueSink sink : getSinks()) {
      if (sink.isString()) {
        sink.writeString(bytes, start, end);
      } else if (end - start == IntegerTypes.getBitWidth(sink.getType()) / Byte.SIZE) {
        sink.writeInteger(
            Long.reverseBytes(LittleEndian.getLong(bytes, start))
                >> (Long.SIZE - Byte.SIZE * (end - start)));
      } else {
        throw sink.createTypeError("%d raw bytes".formatted(end - start));
      }
    }
  }
}
