package dev.keelson.master.trino;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.trino.TemporalText;
import dev.keelson.execution.expression.function.trino.TimeZones;
import dev.keelson.protocol.client.ClientType;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;

/** Writes the values of one type in the protocol's JSON. */
final class ValueWriter {
  private final DataType type;
  private final int precision;
  private final ZoneId zone;
  private final List<ValueWriter> components = new ArrayList<>();

  ValueWriter(DataType type, ClientType clientType) {
    this.type = type;
    this.precision = clientType.getParametersCount() == 0 ? 0 : clientType.getParameters(0);
    this.zone =
        clientType.getTimeZone().isEmpty() ? TimeZones.UTC : ZoneId.of(clientType.getTimeZone());
    for (Field field : type.fields()) {
      components.add(new ValueWriter(field.type(), clientType.getComponents(components.size())));
    }
    if (type.kind() == TypeKind.MAP && !components.getFirst().components.isEmpty()) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Trino's clients cannot read the keys of %s; select its map_entries".formatted(type));
    }
  }

  void writeValue(JsonGenerator json, Column column, int rowIndex) throws IOException {
    if (column.isNull(rowIndex)) {
      json.writeNull();
      return;
    }
    switch (type.kind()) {
      case BOOLEAN -> json.writeBoolean(((LongColumn) column).getLong(rowIndex) != 0);
      case TINYINT, SMALLINT, INTEGER, BIGINT ->
          json.writeNumber(((LongColumn) column).getLong(rowIndex));
      // The generator quotes NaN and the infinities, as the clients expect.
      case REAL -> json.writeNumber((float) ((LongColumn) column).getDouble(rowIndex));
      case DOUBLE -> json.writeNumber(((LongColumn) column).getDouble(rowIndex));
      case ARRAY, MAP, ROW -> writeNestedValue(json, (BytesColumn) column, rowIndex);
      default -> json.writeString(formatValue(column, rowIndex));
    }
  }

  private String formatValue(Column column, int rowIndex) {
    return switch (type.kind()) {
      case VARCHAR -> ((BytesColumn) column).getString(rowIndex);
      case VARBINARY ->
          Base64.getEncoder().encodeToString(((BytesColumn) column).getBytes(rowIndex));
      case DATE, TIME, TIMESTAMP, TIMESTAMP_TZ, INTERVAL_DAY, INTERVAL_MONTH ->
          TemporalText.formatValue(
              type.kind(), ((LongColumn) column).getLong(rowIndex), precision, zone);
      default -> Objects.requireNonNull(ColumnValues.getText(type, column, rowIndex));
    };
  }

  /** Decodes one component at a time. */
  private void writeNestedValue(JsonGenerator json, BytesColumn column, int rowIndex)
      throws IOException {
    boolean isMap = type.kind() == TypeKind.MAP;
    if (isMap) {
      json.writeStartObject();
    } else {
      json.writeStartArray();
    }
    ByteReader input =
        new ByteReader(column.getData(), column.getStart(rowIndex), column.getEnd(rowIndex));
    for (int index = 0; input.hasRemaining(); index++) {
      ValueWriter writer = components.get(index % components.size());
      ColumnBuilder component = ColumnBuilder.create(writer.type.getLayout(), 1);
      NestedValues.readComponent(input, component);
      if (isMap && index % 2 == 0) {
        json.writeFieldName(writer.formatValue(component.build(), 0));
      } else {
        writer.writeValue(json, component.build(), 0);
      }
    }
    if (isMap) {
      json.writeEndObject();
    } else {
      json.writeEndArray();
    }
  }
}
