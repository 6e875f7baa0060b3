package dev.keelson.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TablePins;
import dev.keelson.storage.ObjectStores;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decodes records of any format as a topic's reader does. */
public final class TestRecords {
  private TestRecords() {}

  /** {@code options} alternate keys and values. */
  public static TableOptions createOptions(String... options) {

    TableDefinition.Builder table = TableDefinition.newBuilder().setName("test");
    for (int index = 0; index < options.length; index += 2) {
      table.putOptions(options[index], options[index + 1]);
    }
    return createOptions(table.build());
  }

  public static TableOptions createOptions(TableDefinition table) {
    return new TableOptions(
        table,
        new ConnectorContext(
            new ObjectStores(Map.of()), "file:///unused", Map.of(), TablePins.NONE));
  }

  public static DataType createRowType(Field... fields) {
    return new DataType(TypeKind.ROW, 0, 0, List.of(fields));
  }

  public static DataType createMapType(DataType valueType) {
    return new DataType(
        TypeKind.MAP,
        0,
        0,
        List.of(new Field("key", DataType.VARCHAR), new Field("value", valueType)));
  }

  /** Returns for each record its row as a list, or why it is malformed as a string. */
  public static List<Object> decodeRecords(
      RecordFormat format, List<Field> columns, List<byte[]> records) {
    RecordDecoder decoder = format.createDecoder(columns);
    RecordGroup group = new RecordGroup();
    List<Object> results = new ArrayList<>();
    for (List<byte[]> part : Lists.partition(records, RecordGroup.MAX_RECORD_COUNT)) {
      group.resetRecords(Bytes.concat(part.toArray(byte[][]::new)));
      int offset = 0;
      for (byte[] record : part) {
        group.addRecord(offset, offset + record.length);
        offset += record.length;
      }
      decoder.decodeRecords(group);
      Deque<Object> rows = new ArrayDeque<>();
      decoder.flushRows(
          batch -> rows.addAll(ColumnValues.getRows(Lists.transform(columns, Field::type), batch)));
      for (int index = 0; index < part.size(); index++) {
        results.add(
            group.findMalformedRecord(index) == index ? group.getError(index) : rows.remove());
      }
      assertThat(rows).isEmpty();
    }
    return results;
  }

  /**
   * Checks that a random subset of {@code columns} has the values of {@code expectedRows}, although
   * a corrupt record precedes each of {@code records}.
   */
  public static void assertRowsAmongCorruptRecords(
      RecordFormat format,
      List<Field> columns,
      List<byte[]> records,
      List<List<Object>> expectedRows,
      Random random) {
    List<Integer> indexes =
        IntStream.range(0, columns.size())
            .filter(_ -> random.nextInt(4) > 0)
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(indexes, random);
    List<byte[]> mixedRecords =
        records.stream()
            .flatMap(record -> Stream.of(corruptRecord(record, random), record))
            .toList();
    List<Object> results =
        decodeRecords(format, Lists.transform(indexes, columns::get), mixedRecords);
    for (int index = 0; index < records.size(); index++) {
      assertThat(results.get(2 * index + 1))
          .as("record %d, columns %s", index, indexes)
          .isEqualTo(Lists.transform(indexes, expectedRows.get(index)::get));
    }
    assertThat(results).hasAtLeastOneElementOfType(String.class);
  }

  private static byte[] corruptRecord(byte[] record, Random random) {
    byte[] copy =
        Arrays.copyOf(
            record, random.nextBoolean() ? record.length : random.nextInt(record.length + 3));
    for (int count = random.nextInt(3); count > 0 && copy.length > 0; count--) {
      copy[random.nextInt(copy.length)] = (byte) random.nextInt();
    }
    return copy;
  }
}
