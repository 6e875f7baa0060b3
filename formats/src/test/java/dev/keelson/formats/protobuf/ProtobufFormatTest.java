package dev.keelson.formats.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import com.google.protobuf.Timestamp;
import com.google.protobuf.UnknownFieldSet;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.formats.RecordFormat;
import dev.keelson.formats.TestRecords;
import dev.keelson.storage.ObjectStores;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the decoder with the Protobuf library's parser. */
class ProtobufFormatTest {
  private static final String FILE =
"""
name: "scan.proto" package: "freight" syntax: "proto3" dependency: "google/protobuf/timestamp.proto"
options { java_package: "com.example" }
enum_type { name: "Kind" value { name: "IN" number: 0 } value { name: "OUT" number: 5 } }
message_type {
  name: "Stop"
  field { name: "name" number: 1 type: TYPE_STRING }
  field { name: "rank" number: 2 type: TYPE_SFIXED32 }
}
message_type {
  name: "Scan"
  field { name: "id" number: 1 type: TYPE_SINT64 }
  field { name: "count" number: 2000 type: TYPE_INT32 }
  field { name: "depot" number: 3 type: TYPE_STRING oneof_index: 0 }
  field { name: "weight" number: 4 type: TYPE_DOUBLE oneof_index: 0 }
  field { name: "kind" number: 5 type: TYPE_ENUM type_name: "Kind" }
  field { name: "sizes" number: 6 type: TYPE_INT64 label: LABEL_REPEATED }
  field { name: "origin" number: 7 type: TYPE_MESSAGE type_name: "Stop" }
  field { name: "stops" number: 8 type: TYPE_MESSAGE type_name: "Stop" label: LABEL_REPEATED }
  field { name: "tags" number: 9 type: TYPE_MESSAGE type_name: "TagsEntry" label: LABEL_REPEATED }
  field { name: "time" number: 10 type: TYPE_MESSAGE type_name: ".google.protobuf.Timestamp" }
  oneof_decl { name: "detail" }
  nested_type {
    name: "TagsEntry" options { map_entry: true }
    field { name: "key" number: 1 type: TYPE_STRING }
    field { name: "value" number: 2 type: TYPE_BOOL }
  }
}
""";
  private static final DataType STOP =
      TestRecords.createRowType(
          new Field("name", DataType.VARCHAR), new Field("rank", DataType.INTEGER));
  private static final List<Field> COLUMNS =
      List.of(
          new Field("id", DataType.BIGINT),
          new Field("count", DataType.INTEGER),
          new Field("depot", DataType.VARCHAR),
          new Field("weight", DataType.DOUBLE),
          new Field("kind", DataType.VARCHAR),
          new Field("sizes", DataType.ofArray(DataType.BIGINT)),
          new Field("origin", STOP),
          new Field("stops", DataType.ofArray(STOP)),
          new Field("tags", TestRecords.createMapType(DataType.BOOLEAN)),
          new Field("time", DataType.TIMESTAMP_TZ));

  @TempDir static Path directory;
  private static Descriptor scanType;

  @BeforeAll
  static void writeDescriptors() throws Exception {
    FileDescriptorProto file = TextFormat.parse(FILE, FileDescriptorProto.class);
    FileDescriptor imported = Timestamp.getDescriptor().getFile();
    Files.write(
        directory.resolve("scan.desc"),
        FileDescriptorSet.newBuilder()
            .addFile(imported.toProto())
            .addFile(file)
            .build()
            .toByteArray());
    scanType =
        FileDescriptor.buildFrom(file, new FileDescriptor[] {imported})
            .findMessageTypeByName("Scan");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void readsRandomConcatenatedMessages(long seed) throws IOException {
    Random random = new Random(seed);
    boolean readsDefaults = seed % 2 == 0;
    List<byte[]> records = new ArrayList<>();
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      byte[] record =
          Bytes.concat(
              Stream.generate(() -> generateMessage(scanType, random).toByteArray())
                  .limit(random.nextInt(3))
                  .toArray(byte[][]::new));
      rows.add(convertMessage(DynamicMessage.parseFrom(scanType, record), readsDefaults));
      byte[] confluentHeader = {0, 0, 0, 0, 7, 2, 2};
      records.add(random.nextBoolean() ? record : Bytes.concat(confluentHeader, record));
    }
    TestRecords.assertRowsAmongCorruptRecords(
        createFormat("freight.Scan", COLUMNS, readsDefaults), COLUMNS, records, rows, random);
  }

  @Test
  void refusesRecordWhoseHeaderNamesAnotherMessage() {
    List<Field> columns = COLUMNS.subList(0, 1);
    byte[] schemaId = {0, 0, 0, 0, 7};
    List<byte[]> records =
        Stream.of(new byte[] {2, 2}, new byte[] {0}, new byte[] {2, 4}, new byte[] {4, 2, 0})
            .map(indexes -> Bytes.concat(schemaId, indexes, new byte[] {8, 10}))
            .toList();

    List<Object> results =
        TestRecords.decodeRecords(createFormat("freight.Scan", columns, false), columns, records);

    assertThat(results.getFirst()).isEqualTo(List.of(5L));
    assertThat(results.subList(1, 4))
        .allSatisfy(error -> assertThat(error).asString().contains("another Protobuf message"));
  }

  /** The second record may be of another file, with the same indexes and wire types. */
  @Test
  void failsAtSecondSchemaIdUnlessAllAreOfOneFile() {
    List<Field> columns = COLUMNS.subList(0, 1);
    List<byte[]> records =
        List.of(new byte[] {0, 0, 0, 0, 1, 2, 2, 8, 10}, new byte[] {0, 0, 0, 0, 2, 2, 2, 8, 20});
    RecordFormat format =
        new ProtobufFormat(
            TestRecords.createOptions(
                "message-class-name",
                "freight.Scan",
                "descriptor-file",
                directory.resolve("scan.desc").toString()),
            "",
            columns,
            new ObjectStores(Map.of()));

    assertThat(
            TestRecords.decodeRecords(
                format, columns, List.of(records.getLast(), records.getLast())))
        .containsOnly(List.of(10L));
    assertThatThrownBy(() -> TestRecords.decodeRecords(format, columns, records))
        .hasMessageContainingAll("ids 1 and 2", "'url'", "'single-file'");
    assertThat(
            TestRecords.decodeRecords(
                createFormat("freight.Scan", columns, false), columns, records))
        .containsExactly(List.of(5L), List.of(10L));
  }

  /** Field 3 is a string, field 6 a repeated integer, field 2000 an integer; 11 is unknown. */
  @ParameterizedTest
  @CsvSource({
    "1801, true",
    "827d0141, true",
    "3500000000, true",
    "1a0141, false",
    "3001, false",
    "320101, false",
    "5801, false"
  })
  void refusesRecordOfUnknownSchemaWhoseUnreadFieldHasAnotherWireType(
      String fieldHex, boolean isRefused) {
    List<Field> columns = COLUMNS.subList(0, 1);
    byte[] message = HexFormat.of().parseHex("080a" + fieldHex);
    List<byte[]> records =
        List.of(message, Bytes.concat(new byte[] {0, 0, 0, 0, 7, 2, 2}, message));

    List<Object> results =
        TestRecords.decodeRecords(createFormat("freight.Scan", columns, false), columns, records);

    assertThat(results.getFirst()).as("without a header").isEqualTo(List.of(5L));
    assertThat(results.getLast()).asString().contains(isRefused ? "has the wire type" : "[5]");
  }

  /** The nested messages are a map entry, Charge and Refund. */
  @ParameterizedTest
  @CsvSource({
    "Charge, '', 0, row", "Charge, '', 1, ambiguous", "Charge, '', 2, another",
    "Refund, '', 0, another", "Refund, '', 1, ambiguous", "Refund, '', 2, row",
    "Charge, true, 0, another", "Charge, true, 1, row", "Charge, false, 1, another",
    "Refund, true, 1, another", "Refund, false, 1, row", "Refund, false, 2, another"
  })
  void readsNoSiblingOfNestedMessageAfterMapField(
      String name, String countsMapEntries, int nestedIndex, String expectedResult)
      throws IOException {
    FileDescriptorProto file =
        TextFormat.parse(
            """
            name: "billing.proto" syntax: "proto3"
            message_type {
              name: "Billing"
              field { name: "labels" number: 1 type: TYPE_MESSAGE type_name: "LabelsEntry" label: LABEL_REPEATED }
              nested_type {
                name: "LabelsEntry" options { map_entry: true }
                field { name: "key" number: 1 type: TYPE_STRING }
                field { name: "value" number: 2 type: TYPE_STRING }
              }
              nested_type { name: "Charge" field { name: "id" number: 1 type: TYPE_INT64 } }
              nested_type { name: "Refund" field { name: "id" number: 1 type: TYPE_INT64 } }
            }""",
            FileDescriptorProto.class);
    Path descriptors =
        Files.write(
            directory.resolve("billing.desc"),
            FileDescriptorSet.newBuilder().addFile(file).build().toByteArray());
    List<String> options =
        Lists.newArrayList(
            "message-class-name", "Billing." + name, "descriptor-file", descriptors.toString());
    if (!countsMapEntries.isEmpty()) {
      options.addAll(List.of("indexes-count-map-entries", countsMapEntries));
    }
    List<Field> columns = COLUMNS.subList(0, 1);
    RecordFormat format =
        new ProtobufFormat(
            TestRecords.createOptions(options.toArray(String[]::new)),
            "",
            columns,
            new ObjectStores(Map.of()));
    List<byte[]> records =
        List.of(new byte[] {0, 0, 0, 0, 1, 4, 0, (byte) (2 * nestedIndex), 8, 5});

    if (expectedResult.equals("ambiguous")) {
      assertThatThrownBy(() -> TestRecords.decodeRecords(format, columns, records))
          .hasMessageContaining("indexes-count-map-entries");
    } else {
      assertThat(TestRecords.decodeRecords(format, columns, records).getFirst())
          .asString()
          .contains(expectedResult.equals("row") ? "[5]" : "another Protobuf message");
    }
  }

  @Test
  void readsUnsignedDefaultsBesideAnUnknownGroup() throws IOException {
    FileDescriptorProto file =
        TextFormat.parse(
            """
            name: "fee.proto" syntax: "proto2"
            message_type {
              name: "Fee"
              field { name: "small" number: 1 type: TYPE_UINT32 default_value: "4294967295" }
              field { name: "large" number: 2 type: TYPE_FIXED64 default_value: "18446744073709551615" }
            }""",
            FileDescriptorProto.class);
    Path descriptors =
        Files.write(
            directory.resolve("fee.desc"),
            FileDescriptorSet.newBuilder().addFile(file).build().toByteArray());
    List<Field> columns =
        List.of(new Field("small", DataType.BIGINT), new Field("large", DataType.ofDecimal(20, 0)));
    UnknownFieldSet group =
        UnknownFieldSet.newBuilder()
            .addField(1, UnknownFieldSet.Field.newBuilder().addVarint(9).build())
            .build();
    for (int number : new int[] {4, 3}) {
      group =
          UnknownFieldSet.newBuilder()
              .addField(number, UnknownFieldSet.Field.newBuilder().addGroup(group).build())
              .build();
    }

    assertThat(
            TestRecords.decodeRecords(
                createFormat(descriptors, "Fee", columns, true),
                columns,
                List.of(group.toByteArray())))
        .containsExactly(List.of(4294967295L, new BigDecimal("18446744073709551615")));
  }

  @Test
  void validatesMessageNameAndColumns() {
    createFormat("com.example.ScanOuterClass$Scan", COLUMNS, false).validateColumns();
    assertThatThrownBy(createFormat("Scan", COLUMNS, false)::validateColumns)
        .hasMessageContaining("freight.Scan");
    assertThatThrownBy(createFormat("freight.Stop", COLUMNS, false)::validateColumns)
        .hasMessageContaining("has no field id");
    assertThatThrownBy(
            createFormat("freight.Scan", List.of(new Field("weight", DataType.BIGINT)), false)
                ::validateColumns)
        .hasMessageContaining("BIGINT cannot hold Protobuf's double");
  }

  private static RecordFormat createFormat(
      String name, List<Field> columns, boolean readsDefaults) {
    return createFormat(directory.resolve("scan.desc"), name, columns, readsDefaults);
  }

  private static RecordFormat createFormat(
      Path descriptors, String name, List<Field> columns, boolean readsDefaults) {
    return new ProtobufFormat(
        TestRecords.createOptions(
            "message-class-name",
            name,
            "descriptor-file",
            descriptors.toString(),
            "single-file",
            "true",
            "read-default-values",
            Boolean.toString(readsDefaults)),
        "",
        columns,
        new ObjectStores(Map.of()));
  }

  private static DynamicMessage generateMessage(Descriptor type, Random random) {
    DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
    for (FieldDescriptor field : type.getFields()) {
      while (random.nextBoolean()) {
        Object value =
            switch (field.getJavaType()) {
              case LONG ->
                  random.nextLong()
                      >> random.nextInt(field.getName().equals("seconds") ? 32 : 0, 64);
              case INT ->
                  field.getName().equals("nanos")
                      ? 1000 * random.nextInt(1_000_000)
                      : random.nextInt() >> random.nextInt(32);
              case DOUBLE -> random.nextDouble();
              case BOOLEAN -> random.nextBoolean();
              case ENUM -> field.getEnumType().getValues().get(random.nextInt(2));
              case MESSAGE -> generateMessage(field.getMessageType(), random);
              default -> "Köln".repeat(random.nextInt(3));
            };
        var _ =
            field.isRepeated()
                ? message.addRepeatedField(field, value)
                : message.setField(field, value);
      }
    }
    return message.build();
  }

  private static List<Object> convertMessage(DynamicMessage message, boolean readsDefaults) {
    List<Object> row = new ArrayList<>();
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      boolean isAbsent =
          field.isRepeated()
              ? message.getRepeatedFieldCount(field) == 0
              : field.hasPresence() && !message.hasField(field);
      Object value = convertValue(message.getField(field), readsDefaults);
      if (field.isMapField()) {
        Map<Object, Object> entries = new HashMap<>();
        ((List<?>) value)
            .forEach(
                entry -> entries.put(((List<?>) entry).getFirst(), ((List<?>) entry).getLast()));
        value = entries;
      }
      row.add(isAbsent && !readsDefaults ? null : value);
    }
    return row;
  }

  private static Object convertValue(Object value, boolean readsDefaults) {
    return switch (value) {
      case List<?> elements ->
          Lists.transform(elements, element -> convertValue(element, readsDefaults));
      case EnumValueDescriptor constant -> constant.getName();
      case DynamicMessage message -> {
        List<Object> row = convertMessage(message, readsDefaults);
        yield message.getDescriptorForType().equals(Timestamp.getDescriptor())
            ? Instant.ofEpochSecond((Long) row.getFirst(), (Integer) row.getLast())
            : row;
      }
      default -> value;
    };
  }
}
