package dev.keelson.planner.stream;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.JobPlan;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Random events for the tables {@code a} and {@code b}, which a script can read as streams or, up
 * to the events appended so far, as bounded tables. Events are at most the watermark delay out of
 * order.
 */
final class EventTables {
  static final List<String> NAMES = List.of("a", "b");
  static final LocalDateTime START_TIME = LocalDateTime.of(2021, 1, 4, 23, 59, 0);

  private static final List<String> COLUMN_NAMES = List.of("id", "k", "s", "v", "d", "m", "t");
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.INTEGER,
          DataType.VARCHAR,
          DataType.INTEGER,
          DataType.DOUBLE,
          DataType.ofDecimal(20, 2),
          DataType.TIMESTAMP);
  private static final List<String> STRINGS = List.of("", "x", "Gdańsk", "y".repeat(300));

  private final Path directory;
  private final Random random;
  private long eventCount;

  EventTables(Path directory, Random random) throws IOException {
    this.directory = directory;
    this.random = random;
    for (String name : NAMES) {
      Files.createDirectories(directory.resolve(name));
    }
  }

  String defineTables(boolean isStream) {
    StringBuilder script = new StringBuilder();
    for (String name : NAMES) {
      script.append(
          """
          CREATE TABLE %s (id BIGINT, k INT, s VARCHAR, v INT, d DOUBLE, m DECIMAL(20, 2), t TIMESTAMP(3),
            WATERMARK FOR t AS t - INTERVAL '5' SECOND)
          WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s'%s);
          """
              .formatted(
                  name,
                  directory.resolve(name),
                  isStream ? ", 'source.monitor-interval' = '1 s'" : ""));
    }
    return script
        .append("CREATE TABLE numbers WITH ('connector' = 'range', 'start' = '0', 'end' = '6');\n")
        .toString();
  }

  /** Plans a job that inserts {@code query} into a table, whose {@code primaryKey} may be null. */
  JobPlan planStream(String views, String settings, String primaryKey, String query) {
    String columns =
        LocalJobRunner.planScript(defineTables(false) + views + query, Map.of(), directory)
            .getResults(0)
            .getColumnsList()
            .stream()
            .map(column -> column.getName() + " " + TypeCodec.decodeType(column.getType()))
            .collect(Collectors.joining(", "));
    String script =
        "CREATE TABLE sink (%s%s) WITH ('connector' = 'delta', 'path' = 'sink'); INSERT INTO sink %s"
            .formatted(
                columns,
                primaryKey == null ? "" : ", PRIMARY KEY (%s) NOT ENFORCED".formatted(primaryKey),
                query);
    return LocalJobRunner.planScript(
        defineTables(true) + views + settings + script, Map.of(), directory);
  }

  /** Appends events, about two per second of event time, with skewed keys and with NULLs. */
  RowBatch appendEvents(String tableName, int rowCount) throws IOException {
    List<List<Object>> rows = new ArrayList<>();
    StringBuilder lines = new StringBuilder();
    for (int index = 0; index < rowCount; index++, eventCount++) {
      List<Object> row =
          Arrays.asList(
              eventCount,
              chooseNull(random.nextInt(1 + random.nextInt(12))),
              chooseNull(STRINGS.get(random.nextInt(STRINGS.size()))),
              chooseNull(random.nextInt(20) - 5),
              chooseNull(random.nextGaussian() * Math.pow(10, random.nextInt(18))),
              chooseNull(BigDecimal.valueOf(random.nextLong(), 2)),
              START_TIME.plusSeconds(eventCount / 2 - random.nextInt(6)));
      rows.add(row);
      lines.append(formatJson(row)).append('\n');
    }
    Files.writeString(directory.resolve(tableName).resolve(eventCount + ".json"), lines);
    return ColumnValues.createBatch(TYPES, rows);
  }

  /** Returns an event that is not in the bounded table, and whose key no other event has. */
  static RowBatch createEvent(int key, LocalDateTime time) {
    return ColumnValues.createBatch(
        TYPES, List.of(Arrays.asList(-1L, key, null, null, null, null, time)));
  }

  private Object chooseNull(Object value) {
    return random.nextInt(10) == 0 ? null : value;
  }

  private static String formatJson(List<Object> row) {
    RowBatch batch = ColumnValues.createBatch(TYPES, List.of(row));
    return IntStream.range(0, row.size())
        .filter(index -> row.get(index) != null)
        .mapToObj(
            index ->
                (row.get(index) instanceof Number ? "\"%s\":%s" : "\"%s\":\"%s\"")
                    .formatted(
                        COLUMN_NAMES.get(index),
                        ColumnValues.getText(TYPES.get(index), batch.getColumn(index), 0)))
        .collect(Collectors.joining(",", "{", "}"));
  }
}
