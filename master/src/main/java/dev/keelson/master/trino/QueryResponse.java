package dev.keelson.master.trino;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.StageStatus;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.master.result.JsonPageWriter;
import dev.keelson.planner.dialect.ClientTypes;
import dev.keelson.protocol.client.ClientType;
import dev.keelson.protocol.http.ServerRequest;
import dev.keelson.protocol.http.ServerResponse;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds one response of the protocol. Not thread-safe. */
final class QueryResponse implements JsonPageWriter {
  static final String CONTENT_TYPE = "application/json";

  private static final JsonFactory JSON = new JsonFactory();

  private final String queryId;
  private final String baseUrl;
  private final Map<String, String> headers = new HashMap<>();
  private String state = "FINISHED";
  private String updateType = "";
  private OptionalLong updateCount = OptionalLong.empty();
  private List<Field> columns = List.of();
  private List<ClientType> types = List.of();
  private List<ValueWriter> valueWriters = List.of();
  private List<String> warnings = List.of();
  private RowBatch rows = new RowBatch(0);
  private UnaryOperator<String> pagePathFactory = UnaryOperator.identity();
  private @Nullable String nextPath;
  private @Nullable ClientError error;
  private @Nullable JobStatus job;

  QueryResponse(String queryId, String baseUrl) {
    this.queryId = queryId;
    this.baseUrl = baseUrl;
  }

  /** {@code name} lacks the protocol's prefix. */
  QueryResponse addHeader(String name, String value) {
    headers.put(ClientSession.HEADER_PREFIX + name, value);
    return this;
  }

  QueryResponse setUpdateType(String type) {
    updateType = type;
    return this;
  }

  void setUpdateCount(long rowCount) {
    updateCount = OptionalLong.of(rowCount);
    setRows(List.of(new Field("rows", DataType.BIGINT)), List.of(List.of(rowCount)));
  }

  void setRows(List<Field> newColumns, List<? extends List<?>> values) {
    setColumns(newColumns, List.of());
    rows = ColumnValues.createBatch(Lists.transform(newColumns, Field::type), values);
  }

  /** Without {@code clientTypes}, each column has the type that a table would give it. */
  QueryResponse setColumns(List<Field> newColumns, List<ClientType> clientTypes) {
    columns = newColumns;
    types =
        clientTypes.isEmpty()
            ? newColumns.stream().map(column -> ClientTypes.describeType(column.type())).toList()
            : clientTypes;
    valueWriters =
        IntStream.range(0, columns.size())
            .mapToObj(index -> new ValueWriter(columns.get(index).type(), types.get(index)))
            .toList();
    return this;
  }

  void setJob(JobStatus status) {
    job = status;
    warnings = status.warnings();
  }

  void addWarning(String message) {
    warnings = Stream.concat(warnings.stream(), Stream.of(message)).toList();
  }

  QueryResponse setUnfinished(String newState, String path) {
    state = newState;
    nextPath = path;
    return this;
  }

  /** {@code factory} gives the path of the page with a token. */
  void setPagePathFactory(UnaryOperator<String> factory) {
    pagePathFactory = factory;
  }

  QueryResponse setError(ClientError cause) {
    state = "FAILED";
    error = cause;
    return this;
  }

  ServerResponse buildResponse(ServerRequest request) throws IOException {
    ByteString.Output content = ByteString.newOutput();
    try (JsonGenerator json = JSON.createGenerator(content)) {
      writeFields(json);
      if (rows.getRowCount() > 0) {
        json.writeArrayFieldStart("data");
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
          json.writeStartArray();
          writeValues(json, rows, rowIndex);
          json.writeEndArray();
        }
        json.writeEndArray();
      }
      writeProgress(json);
    }
    headers.forEach(request::setResponseHeader);
    return new ServerResponse(HttpURLConnection.HTTP_OK, CONTENT_TYPE, content.toByteString());
  }

  @Override
  public void writeStart(JsonGenerator json) throws IOException {
    writeFields(json);
    json.writeArrayFieldStart("data");
  }

  @Override
  public void writeValues(JsonGenerator json, RowBatch batch, int rowIndex) throws IOException {
    for (int index = 0; index < valueWriters.size(); index++) {
      valueWriters.get(index).writeValue(json, batch.getColumn(index), rowIndex);
    }
  }

  @Override
  public void writeEnd(JsonGenerator json, @Nullable String nextPageToken) throws IOException {
    json.writeEndArray();
    if (nextPageToken != null) {
      setUnfinished("RUNNING", pagePathFactory.apply(nextPageToken));
    }
    writeProgress(json);
  }

  private void writeFields(JsonGenerator json) throws IOException {
    json.writeStartObject();
    json.writeStringField("id", queryId);
    json.writeStringField("infoUri", baseUrl + (job == null ? "/" : "/#/jobs/" + job.id()));
    if (error != null) {
      error.writeField(json);
    } else if (nextPath == null) {
      writeColumns(json);
    }
    if (!updateType.isEmpty()) {
      json.writeStringField("updateType", updateType);
    }
    if (updateCount.isPresent()) {
      json.writeNumberField("updateCount", updateCount.getAsLong());
    }
    json.writeArrayFieldStart("warnings");
    for (String warning : warnings) {
      json.writeStartObject();
      json.writeFieldName("warningCode");
      json.writeRawValue("{\"code\":0,\"name\":\"JOB_WARNING\"}");
      json.writeStringField("message", warning);
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private void writeColumns(JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("columns");
    for (int index = 0; index < columns.size(); index++) {
      json.writeStartObject();
      json.writeStringField("name", columns.get(index).name());
      json.writeStringField("type", ClientTypes.formatType(types.get(index)));
      json.writeFieldName("typeSignature");
      writeSignature(json, types.get(index));
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeSignature(JsonGenerator json, ClientType type) throws IOException {
    json.writeStartObject();
    json.writeStringField("rawType", type.getName());
    json.writeArrayFieldStart("arguments");
    for (int parameter :
        type.getName().equals("varchar") ? List.of(Integer.MAX_VALUE) : type.getParametersList()) {
      json.writeStartObject();
      json.writeStringField("kind", "LONG");
      json.writeNumberField("value", parameter);
      json.writeEndObject();
    }
    boolean isRow = type.getName().equals("row");
    for (ClientType component : type.getComponentsList()) {
      json.writeStartObject();
      json.writeStringField("kind", isRow ? "NAMED_TYPE" : "TYPE");
      json.writeFieldName("value");
      if (isRow) {
        writeRowField(json, component);
      } else {
        writeSignature(json, component);
      }
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }

  private static void writeRowField(JsonGenerator json, ClientType field) throws IOException {
    json.writeStartObject();
    if (!field.getFieldName().isEmpty()) {
      json.writeObjectFieldStart("fieldName");
      json.writeStringField("name", field.getFieldName());
      json.writeEndObject();
    }
    json.writeFieldName("typeSignature");
    writeSignature(json, field);
    json.writeEndObject();
  }

  private void writeProgress(JsonGenerator json) throws IOException {
    if (nextPath != null) {
      json.writeStringField("nextUri", baseUrl + nextPath);
    }
    json.writeObjectFieldStart("stats");
    json.writeStringField("state", state);
    json.writeBooleanField("queued", state.equals("QUEUED"));
    if (job != null) {
      json.writeBooleanField("scheduled", !job.stages().isEmpty());
      json.writeNumberField(
          "progressPercentage", 100 * Objects.requireNonNullElse(job.progress(), 1.0));
      json.writeNumberField(
          "totalSplits", job.stages().stream().mapToLong(StageStatus::taskCount).sum());
      json.writeNumberField(
          "completedSplits", job.stages().stream().mapToLong(StageStatus::finishedTaskCount).sum());
    }
    json.writeEndObject();
    json.writeEndObject();
  }
}
