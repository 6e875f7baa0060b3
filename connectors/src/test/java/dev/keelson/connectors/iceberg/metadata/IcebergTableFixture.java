package dev.keelson.connectors.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.table.TableSources;
import dev.keelson.formats.FormatWriter;
import dev.keelson.formats.parquet.ParquetWriteOptions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.TableVersion;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.SparkSql;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** An Iceberg table in a local directory, which Spark and the library write and Keelson reads. */
abstract class IcebergTableFixture {
  @TempDir Path directory;
  ConnectorContext context;
  IcebergFormat format;
  private TableDefinition definition;
  private String catalogName;
  private Path tableDirectory;

  @BeforeEach
  final void defineTable() {
    catalogName = "lake" + UUID.randomUUID().toString().replace("-", "");
    SparkSql.defineIcebergCatalog(
        catalogName, Map.of("type", "hadoop", "warehouse", directory.toString()));
    tableDirectory = directory.resolve("db/t");
    context =
        new ConnectorContext(
            new ObjectStores(Map.of()), ObjectUris.toUri(directory.resolve("storage")), Map.of());
    definition = TestTables.defineTable(List.of(), "path", tableDirectory.toString());
    format = createFormat(() -> Optional.ofNullable(new LocalOperations().current()));
  }

  private IcebergFormat createFormat(Supplier<Optional<org.apache.iceberg.TableMetadata>> loader) {
    return new IcebergFormat(
        context,
        new TableOptions(definition, context),
        context.objectStore(),
        new ReadOnlyTable(loader));
  }

  private record ReadOnlyTable(Supplier<Optional<org.apache.iceberg.TableMetadata>> loader)
      implements CatalogTable {
    @Override
    public String getName() {
      return "db.t";
    }

    @Override
    public String getMetadataDirectoryUri() {
      throw new AssertionError("A reader has probed the write access");
    }

    @Override
    public Optional<org.apache.iceberg.TableMetadata> loadTable() {
      return loader.get();
    }

    @Override
    public Optional<org.apache.iceberg.TableMetadata> findStagedTable() {
      return Optional.empty();
    }

    @Override
    public Map<String, String> getDeclaredProperties() {
      return Map.of();
    }

    @Override
    public Optional<org.apache.iceberg.TableMetadata> tryCommit(UpdateTableRequest request) {
      throw new AssertionError("A reader has committed");
    }
  }

  /** {@code $t} stands for the table, and {@code $c} for its catalog. */
  final List<List<String>> runSpark(String sql) {
    return SparkSql.runIcebergStatement(sql.replace("$t", "$c.db.t").replace("$c", catalogName));
  }

  /** Returns the table for changes that Spark has no statement for. */
  final Table openTable() {
    return new BaseTable(new LocalOperations(), "t");
  }

  /** Writes a file that deletes the rows with one of {@code keys} in {@code columnNames}. */
  final DeleteFile writeEqualityDeletes(
      PartitionSpec spec, StructLike partition, List<String> columnNames, List<List<Object>> keys) {
    List<Types.NestedField> fields = Lists.transform(columnNames, openTable().schema()::findField);
    List<Field> columns = List.copyOf(Lists.transform(fields, new IcebergTypes("")::convertField));
    Map<String, Integer> idsByPath = new HashMap<>();
    fields.forEach(
        field -> idsByPath.put(ParquetWriteOptions.appendName("", field.name()), field.fieldId()));
    Path path = tableDirectory.resolve("data/deletes-" + UUID.randomUUID() + ".parquet");
    try (ObjectUpload upload = context.objectStore().createUpload(ObjectUris.toUri(path))) {
      FormatWriter writer =
          format
              .getFileFormat()
              .withWriteOptions(
                  new ParquetWriteOptions(UnaryOperator.identity(), idsByPath, _ -> false))
              .createWriter(columns, upload);
      Lists.partition(keys, 1000)
          .forEach(
              rows ->
                  writer.addBatch(ColumnValues.createBatch(TestTables.getTypes(columns), rows)));
      writer.finishFile();
      FileMetadata.Builder file =
          FileMetadata.deleteFileBuilder(spec)
              .ofEqualityDeletes(fields.stream().mapToInt(Types.NestedField::fieldId).toArray())
              .withPath(path.toString())
              .withRecordCount(keys.size())
              .withFileSizeInBytes(upload.complete().length());
      return (spec.isPartitioned() ? file.withPartition(partition) : file).build();
    }
  }

  record Scan(List<Field> columns, List<List<Object>> rows, int splitCount) {}

  final Scan scanTable(Expression... conditions) {
    return scanTable(definition, conditions);
  }

  /** Plans with one source, and reads with another that cannot load the table, like a worker. */
  private Scan scanTable(TableDefinition table, Expression... conditions) {
    TableSource.Bounded planningSource =
        (TableSource.Bounded) TableSources.createSource(table, context, format, Optional.empty());
    List<Field> columns = planningSource.getColumns();
    int[] indexes = IntStream.range(0, columns.size()).toArray();
    List<ByteString> splits =
        Lists.transform(planningSource.listSplits(indexes, List.of(conditions)), Split::descriptor);
    TableSource.Bounded workerSource =
        (TableSource.Bounded)
            TableSources.createSource(
                table.toBuilder().addAllColumns(TypeCodec.encodeFields(columns)).build(),
                context,
                createFormat(
                    () -> {
                      throw new AssertionError("A worker has loaded the table");
                    }),
                Optional.empty());
    List<List<Object>> rows = new ArrayList<>();
    try (SplitReader reader = workerSource.openSplits(splits, indexes, new FixedReservation())) {
      splits.forEach(
          _ ->
              reader.readNextSplit(
                  batch -> rows.addAll(ColumnValues.getRows(TestTables.getTypes(columns), batch))));
    }
    return new Scan(columns, rows, splits.size());
  }

  final Scan assertSameRowsAsSpark() {
    return assertSameRows(scanTable(), "$t");
  }

  final Scan scanVersion(long sequenceNumber) {
    return scanTable(
        definition.toBuilder()
            .setVersion(TableVersion.newBuilder().setNumber(sequenceNumber))
            .build());
  }

  final void assertSameRowsAsSpark(long sequenceNumber, long snapshotId) {
    assertSameRows(scanVersion(sequenceNumber), "$t VERSION AS OF " + snapshotId);
  }

  private Scan assertSameRows(Scan scan, String sparkTable) {
    String selection =
        scan.columns.stream()
            .map(
                column ->
                    switch (column.type().kind()) {
                      case TIMESTAMP_TZ -> "UNIX_MICROS(%s)".formatted(column.name());
                      case VARBINARY -> "LOWER(HEX(%s))".formatted(column.name());
                      default -> column.name();
                    })
            .collect(Collectors.joining(", "));
    assertThat(formatRows(scan).stream().sorted().toList())
        .isEqualTo(
            runSpark("SELECT %s FROM %s".formatted(selection, sparkTable)).stream()
                .map(List::toString)
                .sorted()
                .toList());
    return scan;
  }

  static List<String> formatRows(Scan scan) {
    return scan.rows.stream().map(row -> "[" + formatFields(scan.columns, row) + "]").toList();
  }

  private static String formatFields(List<Field> fields, List<?> values) {
    return IntStream.range(0, fields.size())
        .mapToObj(index -> formatValue(fields.get(index).type(), values.get(index)))
        .collect(Collectors.joining(", "));
  }

  /** Returns the text of Spark's cast to STRING. */
  private static String formatValue(DataType type, Object value) {
    return switch (value) {
      case null -> "null";
      case Instant time -> Long.toString(ColumnValues.encodeLong(type, time));
      case byte[] bytes -> HexFormat.of().formatHex(bytes);
      case List<?> fields when type.kind() == TypeKind.ROW ->
          "{" + formatFields(type.fields(), fields) + "}";
      case List<?> elements ->
          elements.stream()
              .map(element -> formatValue(type.fields().getFirst().type(), element))
              .collect(Collectors.joining(", ", "[", "]"));
      case Map<?, ?> map ->
          map.entrySet().stream()
              .map(
                  entry ->
                      entry.getKey()
                          + " -> "
                          + formatValue(type.fields().getLast().type(), entry.getValue()))
              .collect(Collectors.joining(", ", "{", "}"));
      default -> value.toString();
    };
  }

  /** The layout of Iceberg's Hadoop catalog, for one writer at a time. */
  private final class LocalOperations implements TableOperations {
    private org.apache.iceberg.TableMetadata metadata;

    @Override
    public org.apache.iceberg.TableMetadata current() {
      return metadata == null ? refresh() : metadata;
    }

    @Override
    public org.apache.iceberg.TableMetadata refresh() {
      String location = getMetadataLocation(findVersion());
      if (Files.exists(Path.of(location))
          && (metadata == null || !location.equals(metadata.metadataFileLocation()))) {
        metadata = new MetadataFiles(context.objectStore()).readTableMetadata(location);
      }
      return metadata;
    }

    @Override
    public void commit(
        org.apache.iceberg.TableMetadata base, org.apache.iceberg.TableMetadata next) {
      TableMetadataParser.write(next, io().newOutputFile(getMetadataLocation(findVersion() + 1)));
      metadata = null;
    }

    private int findVersion() {
      int version = 1;
      while (Files.exists(Path.of(getMetadataLocation(version + 1)))) {
        version++;
      }
      return version;
    }

    private String getMetadataLocation(int version) {
      return metadataFileLocation("v%d.metadata.json".formatted(version));
    }

    @Override
    public FileIO io() {
      return new LocalFileIo();
    }

    @Override
    public String metadataFileLocation(String fileName) {
      return tableDirectory.resolve("metadata").resolve(fileName).toString();
    }

    @Override
    public LocationProvider locationProvider() {
      return LocationProviders.locationsFor(tableDirectory.toString(), Map.of());
    }
  }

  private static final class LocalFileIo implements FileIO {
    private static final long serialVersionUID = 1;

    @Override
    public InputFile newInputFile(String path) {
      return org.apache.iceberg.Files.localInput(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
      return org.apache.iceberg.Files.localOutput(path);
    }

    @Override
    public void deleteFile(String path) {
      new ObjectStores(Map.of()).deleteObject(MetadataFiles.resolveUri(path));
    }
  }
}
