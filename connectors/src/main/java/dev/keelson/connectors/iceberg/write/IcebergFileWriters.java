package dev.keelson.connectors.iceberg.write;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.formats.parquet.ParquetWriteOptions;
import dev.keelson.protocol.connector.TableWriteFormat;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates the writers of an Iceberg table's Parquet files, which also store the partition columns.
 */
public final class IcebergFileWriters {
  private IcebergFileWriters() {}

  public static PartitionedWriter createWriter(
      TableFormat table,
      TableWriteFormat format,
      List<Field> columns,
      String directoryUri,
      String writerName) {
    List<PartitionTransformer> transformers =
        format.getPartitionFieldsList().stream()
            .map(field -> new PartitionTransformer(field, columns))
            .toList();
    TableLayout layout =
        new TableLayout(
            Stream.concat(
                    columns.stream(), transformers.stream().map(PartitionTransformer::getResult))
                .toList(),
            IntStream.range(columns.size(), columns.size() + transformers.size()).boxed().toList());
    Set<String> unindexedColumns = Set.copyOf(format.getUnindexedColumnsList());
    ParquetWriteOptions options =
        new ParquetWriteOptions(
            UnaryOperator.identity(),
            format.getFieldIdsMap(),
            name -> !unindexedColumns.contains(name));
    // Readers take partition values from the manifests, so no directory names them.
    PartitionedWriter writer =
        new PartitionedWriter(
            table.getStore(),
            table.getFileFormat().withWriteOptions(options),
            layout,
            directoryUri,
            writerName,
            _ -> "");
    if (!transformers.isEmpty()) {
      writer.setPartitionDeriver(
          batch ->
              new RowBatch(
                  batch.getRowCount(),
                  Stream.concat(
                          batch.getColumns().stream().limit(columns.size()),
                          transformers.stream()
                              .map(transformer -> transformer.computeColumn(batch)))
                      .toArray(Column[]::new)));
    }
    return writer;
  }
}
