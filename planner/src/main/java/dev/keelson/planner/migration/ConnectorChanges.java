package dev.keelson.planner.migration;

import static dev.keelson.planner.migration.MeaningChange.declareForJobs;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.function.Release;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The changes to what stream jobs read and write, and to their event time, oldest first. */
final class ConnectorChanges {
  static final List<MeaningChange> CHANGES =
      List.of(
          declareForJobs(
              "omitted-columns",
              Release.THIRD,
              "A column that an INSERT omits keeps its stored value or gets its DEFAULT. The job has written NULL there, so check the table",
              NullColumns::mayOverwriteColumn),
          declareForJobs(
              "postgresql-text",
              Release.THIRD,
              "PostgreSQL values of the types inet and bytea and of numeric domains are read as other text, such as 10.0.0.1 for 10.0.0.1/32. Such text in the state or in a sink's key no longer matches. Other column types are unaffected",
              job -> job.isBeingResumed() && job.hasScan("jdbc", ConnectorChanges::readsText)),
          declareForJobs(
              "java-libraries",
              Release.THIRD,
              "A Java function uses the resources and library versions in its own JAR, which can change its results",
              ConnectorChanges::hasJars),
          declareForJobs(
              "final-rows-after-reset",
              Release.THIRD,
              "If the job or a predecessor had 'stream.watermark.reset-to' under 272d3c3b, its state can hold final rows that the sink already has, and they will be appended again",
              ConnectorChanges::mayHoldAppendedRows),
          declareForJobs(
              "joined-topic-tombstones",
              Release.FOURTH,
              "A bounded read of a topic no longer ignores tombstones. If a joined topic had any, the job holds the rows that they deleted",
              job -> job.hasScan("kafka", _ -> true)),
          declareForJobs(
              "copied-monitored-files",
              Release.FOURTH,
              "With 'source.on-repeated-text' = 'read', a monitored file counts again if it is moved by a copy, as on S3, restored from a backup or replaced by a longer version",
              job -> job.hasSource("filesystem", ConnectorChanges::readsRepeatedText)),
          declareForJobs(
              "debezium-changes",
              Release.FIFTH,
              "The job may have dropped Debezium's concurrent insertions and repeated snapshots, and misread arrays, so compare its sinks with a batch job. A decimal, date, time or timestamp that is declared as VARCHAR now gives its text, which does not match such values in the state",
              job ->
                  job.hasSource("kafka", source -> readsChangeEvents(source.getTable()))
                      || job.hasScan("kafka", scan -> readsChangeEvents(scan.getTable()))),
          declareForJobs(
              "path-partition-values",
              Release.FIFTH,
              "A column of PARTITIONED BY gets the value of a directory in its table's 'path', such as day=1. The job has read the records' field of that name, or NULL. To keep that, remove the column from PARTITIONED BY",
              ConnectorChanges::readsPathPartition),
          declareForJobs(
              "avro-protobuf-values",
              Release.FIFTH,
              "An unsigned default of Protobuf, a fixed UUID of Avro, and the defaults of a union of Avro records are read as other values, which do not match such values in the state. A record of another Protobuf message, and an integer that a floating-point column cannot hold exactly, are malformed",
              job -> job.streamNodes().anyMatch(ConnectorChanges::readsBinaryRecords)),
          declareForJobs(
              "temporal-join-deletions",
              Release.FIFTH,
              "In a temporal join, a row cancels an earlier deletion that is dated after it, and a deletion never gets the default of a computed version time. The stored versions keep the former results, so start a new job if the table has such changes",
              job -> job.streamNodes().anyMatch(node -> node.getStream().hasTemporalJoin())));

  private ConnectorChanges() {}

  private static boolean readsRepeatedText(SourceNode source) {
    return source
        .getTable()
        .getOptionsOrDefault("source.on-repeated-text", "")
        .equalsIgnoreCase("read");
  }

  private static boolean readsPathPartition(StoredJob job) {
    return job.hasSource(
            "filesystem", source -> hasPathPartition(source.getTable(), source.getColumnsList()))
        || job.hasScan(
            "filesystem", scan -> hasPathPartition(scan.getTable(), scan.getColumnsList()));
  }

  private static boolean hasPathPartition(TableDefinition table, List<Integer> columnIndexes) {
    String path = table.getOptionsOrDefault(TableOptions.PATH, "");
    return columnIndexes.stream()
        .map(index -> table.getColumns(index).getName())
        .filter(name -> table.getPartitionColumnsList().stream().anyMatch(name::equalsIgnoreCase))
        .anyMatch(name -> mayHavePartitionDirectory(path, name));
  }

  /** An environment variable or a percent escape can expand to {@code columnName}. */
  private static boolean mayHavePartitionDirectory(String path, String columnName) {
    return Pattern.compile("(?iu)\\$\\{|/(" + Pattern.quote(columnName) + "|[^/=]*%[^/=]*)=")
        .matcher(path)
        .find();
  }

  private static boolean readsBinaryRecords(PlanNode node) {
    return Stream.of(node.getStream().getSource().getTable(), node.getScan().getTable())
        .flatMap(
            table ->
                Stream.of("format", "key.format", "value.format")
                    .map(key -> table.getOptionsOrDefault(key, "")))
        .anyMatch(format -> format.matches("(?i)avro|avro-confluent|protobuf"));
  }

  private static boolean readsChangeEvents(TableDefinition table) {
    return table.getOptionsMap().values().stream().anyMatch("debezium-json"::equalsIgnoreCase);
  }

  private static boolean readsText(ScanNode scan) {
    return scan.getColumnsList().stream()
        .anyMatch(
            column -> scan.getTable().getColumns(column).getType().equals(Expressions.VARCHAR));
  }

  private static boolean hasJars(StoredJob job) {
    return job.plan().getSettings().getJarUrisCount() > 0;
  }

  /** A job of 272d3c3b does not record whether its predecessors have reset the watermark. */
  private static boolean mayHoldAppendedRows(StoredJob job) {
    return job.getRelease() == Release.SECOND
        && !job.submission().getResumedJobId().isEmpty()
        && job.streamNodes().anyMatch(node -> node.getStream().hasFinalize());
  }
}
