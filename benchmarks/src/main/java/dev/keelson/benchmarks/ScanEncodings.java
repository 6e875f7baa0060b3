package dev.keelson.benchmarks;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.keelson.benchmarks.generated.ScanRecord;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.StringJoiner;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** The schemas and encodings of a {@link ScanRecord} in the formats of Kafka tables. */
final class ScanEncodings {
  private static final List<FieldDescriptor> FIELDS = ScanRecord.getDescriptor().getFields();

  private static final String DEBEZIUM_SCHEMA =
      """
      {"type":"struct","fields":[\
      {"type":"struct","fields":[%1$s],"optional":true,"name":"erp.public.scans.Value","field":"before"},\
      {"type":"struct","fields":[%1$s],"optional":true,"name":"erp.public.scans.Value","field":"after"},\
      {"type":"struct","fields":[{"type":"string","optional":false,"field":"version"},\
      {"type":"string","optional":false,"field":"connector"},{"type":"string","optional":false,"field":"name"},\
      {"type":"int64","optional":false,"field":"ts_ms"},{"type":"string","optional":true,"field":"snapshot"},\
      {"type":"string","optional":false,"field":"db"},{"type":"string","optional":false,"field":"schema"},\
      {"type":"string","optional":false,"field":"table"},{"type":"int64","optional":true,"field":"txId"},\
      {"type":"int64","optional":true,"field":"lsn"},{"type":"int64","optional":true,"field":"xmin"}],\
      "optional":false,"name":"io.debezium.connector.postgresql.Source","field":"source"},\
      {"type":"string","optional":false,"field":"op"},{"type":"int64","optional":true,"field":"ts_ms"}],\
      "optional":false,"name":"erp.public.scans.Envelope"}\
      """
          .formatted(
              formatFields(
                  "{\"type\":\"%2$s\",\"optional\":true,\"field\":\"%1$s\"}", "int64", "string"));

  private ScanEncodings() {}

  static String formatSqlColumns() {
    return formatFields("%s %s", "BIGINT", "STRING");
  }

  static String formatAvroSchema() {
    return "{\"type\":\"record\",\"name\":\"record\",\"namespace\":\"org.apache.flink.avro.generated\",\"fields\":[%s]}"
        .formatted(formatFields("{\"name\":\"%s\",\"type\":[\"null\",\"%s\"]}", "long", "string"));
  }

  static byte[] encodeProtobufDescriptors() {
    return FileDescriptorSet.newBuilder()
        .addFile(ScanRecord.getDescriptor().getFile().toProto())
        .build()
        .toByteArray();
  }

  static byte[] encodeAvro(ScanRecord scan) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    BinaryEncoder encoder = EncoderFactory.get().directBinaryEncoder(output, null);
    for (FieldDescriptor field : FIELDS) {
      encoder.writeIndex(1);
      if (isString(field)) {
        encoder.writeString((String) scan.getField(field));
      } else {
        encoder.writeLong((Long) scan.getField(field));
      }
    }
    return output.toByteArray();
  }

  static String formatJson(@Nullable ScanRecord scan) {
    if (scan == null) {
      return "null";
    }
    StringJoiner members = new StringJoiner(",", "{", "}");
    for (FieldDescriptor field : FIELDS) {
      String quote = isString(field) ? "\"" : "";
      members.add("\"" + field.getName() + "\":" + quote + scan.getField(field) + quote);
    }
    return members.toString();
  }

  /** Returns a change event of a PostgreSQL table with {@code REPLICA IDENTITY FULL}. */
  static String formatDebeziumEvent(
      @Nullable ScanRecord before,
      @Nullable ScanRecord after,
      long changeIndex,
      long timeMillis,
      boolean hasSchema) {
    String operation = after == null ? "d" : "u";
    String payload =
        "{\"before\":"
            + formatJson(before)
            + ",\"after\":"
            + formatJson(after)
            + ",\"source\":{\"version\":\"3.7.1.Final\",\"connector\":\"postgresql\",\"name\":\"erp\",\"ts_ms\":"
            + timeMillis
            + ",\"snapshot\":\"false\",\"db\":\"erp\",\"schema\":\"public\",\"table\":\"scans\",\"txId\":"
            + (changeIndex / 4)
            + ",\"lsn\":"
            + (changeIndex * 128 + 1)
            + ",\"xmin\":null},\"op\":\""
            + (before == null ? "c" : operation)
            + "\",\"ts_ms\":"
            + timeMillis
            + "}";
    return hasSchema ? "{\"schema\":" + DEBEZIUM_SCHEMA + ",\"payload\":" + payload + "}" : payload;
  }

  /** The arguments of {@code template} are a field's name and type. */
  private static String formatFields(String template, String longType, String stringType) {
    return FIELDS.stream()
        .map(field -> template.formatted(field.getName(), isString(field) ? stringType : longType))
        .collect(joining(","));
  }

  private static boolean isString(FieldDescriptor field) {
    return field.getType() == FieldDescriptor.Type.STRING;
  }
}
