package dev.keelson.master.result;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.ResultPage;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.RowBatch;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a {@link ResultPage}. */
record ResultPageWriter(List<Field> columns) implements JsonPageWriter {
  @Override
  public void writeStart(JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeFieldName("columns");
    json.writeRawValue(
        ApiJson.format(
            columns.stream()
                .map(column -> new ResultPage.ResultColumn(column.name(), column.type().toString()))
                .toList()));
    json.writeArrayFieldStart("rows");
  }

  @Override
  public void writeValues(JsonGenerator json, RowBatch batch, int rowIndex) throws IOException {
    for (int index = 0; index < columns.size(); index++) {
      writeValue(json, columns.get(index).type(), batch.getColumn(index), rowIndex);
    }
  }

  @Override
  public void writeEnd(JsonGenerator json, @Nullable String nextPageToken) throws IOException {
    json.writeEndArray();
    json.writeStringField("nextPageToken", nextPageToken);
    json.writeEndObject();
  }

  private static void writeValue(JsonGenerator json, DataType type, Column column, int rowIndex)
      throws IOException {
    if (!type.fields().isEmpty()
        && column instanceof BytesColumn values
        && !values.isNull(rowIndex)) {
      json.writeRawValue("\"");
      NestedValues.writeText(
          type,
          new ByteReader(values.getData(), values.getStart(rowIndex), values.getEnd(rowIndex)),
          new JsonEscapingWriter(json));
      json.writeRaw('"');
    } else {
      json.writeString(ColumnValues.getText(type, column, rowIndex));
    }
  }
}
