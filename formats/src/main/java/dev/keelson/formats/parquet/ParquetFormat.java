package dev.keelson.formats.parquet;

import com.google.common.collect.Lists;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.FormatWriter;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.SchemaUnion;
import dev.keelson.formats.ValueRange;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.FieldIdMapping;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Type;

/**
 * Parquet files. A byte range has the row groups whose midpoints are in it. A column that a file
 * lacks is NULL.
 */
public final class ParquetFormat implements FileFormat {
  private final ObjectStore store;

  private final CompressionCodec codec;
  private final ParquetWriteOptions writeOptions;

  /** Is absent for the files of a table with a log. */
  private final Optional<PlainFileCheck> fileCheck;

  private final Optional<FieldIdResolver> fieldIds;

  private ParquetFormat(
      ObjectStore store,
      CompressionCodec codec,
      ParquetWriteOptions writeOptions,
      Optional<PlainFileCheck> fileCheck,
      Optional<FieldIdResolver> fieldIds) {
    this.fieldIds = fieldIds;
    this.fileCheck = fileCheck;
    this.store = store;
    this.codec = codec;
    this.writeOptions = writeOptions;
  }

  /** Reads the {@code parquet.*} options. */
  public static ParquetFormat createFormat(ObjectStore store, TableOptions options) {
    String codec = options.getChoice("parquet.compression", "zstd", "snappy", "uncompressed");
    return new ParquetFormat(
        store,
        CompressionCodec.valueOf(codec.toUpperCase(Locale.ROOT)),
        ParquetWriteOptions.DEFAULT,
        Optional.empty(),
        Optional.empty());
  }

  /** Returns a format for reads, in which no option matters. */
  static ParquetFormat createReadFormat(ObjectStore store, FieldIdMapping mapping) {
    return new ParquetFormat(
        store,
        CompressionCodec.UNCOMPRESSED,
        ParquetWriteOptions.DEFAULT,
        Optional.empty(),
        Optional.of(new FieldIdResolver(mapping)));
  }

  public ParquetFormat withWriteOptions(ParquetWriteOptions options) {
    return new ParquetFormat(store, codec, options, fileCheck, fieldIds);
  }

  public ParquetFormat withFileCheck(PlainFileCheck check) {
    return new ParquetFormat(store, codec, writeOptions, Optional.of(check), fieldIds);
  }

  @Override
  public ParquetFormat withFieldIds(FieldIdMapping mapping) {
    return new ParquetFormat(
        store, codec, writeOptions, fileCheck, Optional.of(new FieldIdResolver(mapping)));
  }

  @Override
  public String getFileSuffix() {
    return ".parquet";
  }

  @Override
  public List<Field> inferColumns(List<ObjectMetadata> sampledFiles) {
    List<FileSchema> schemas =
        ParallelRequests.mapInParallel(
            sampledFiles, file -> new FileSchema(file, readFooter(file)));
    // The placeholder type of a column with only NULLs counts only if no file has another.
    List<Field> columns =
        replaceTypes(
            mergeColumns(schemas, (_, _) -> true),
            mergeColumns(schemas, (_, node) -> !node.isUntyped()));
    return replaceTypes(
        columns,
        mergeColumns(
            schemas, (footer, node) -> !node.isUntyped() && !isPandasPlaceholder(footer, node)));
  }

  private static boolean isPandasPlaceholder(ParquetFooter footer, SchemaNode node) {
    return node.isFlat() && node.getPhysicalType() == Type.DOUBLE && footer.hasOnlyNulls(node);
  }

  private static List<Field> replaceTypes(List<Field> columns, List<Field> typedColumns) {
    if (columns.equals(typedColumns)) {
      return columns;
    }
    List<String> names = Lists.transform(columns, Field::name);
    List<String> typedNames = Lists.transform(typedColumns, Field::name);
    return columns.stream()
        .map(
            column -> {
              int index =
                  SchemaUnion.hasOtherSpelling(names, column.name())
                      ? typedNames.indexOf(column.name())
                      : TableColumns.findName(typedNames, column.name()).orElse(-1);
              return index >= 0 ? typedColumns.get(index) : column;
            })
        .toList();
  }

  @Override
  public boolean lacksColumn(ObjectMetadata file, Field column) {
    try {
      return readFooter(file)
          .root()
          .findChild(column.name())
          .filter(node -> !ColumnShape.resolveShape(node, column.type()).hasRowWithoutFields())
          .isEmpty();
    } catch (KeelsonException e) {
      // A file with another type fails only the queries that read it.
      if (e.getErrorCode() != ErrorCode.SCHEMA_MISMATCH) {
        throw e;
      }
      return false;
    }
  }

  private static List<Field> mergeColumns(
      List<FileSchema> schemas, BiPredicate<ParquetFooter, SchemaNode> filter) {
    return schemas.stream()
        .map(
            schema ->
                schema.footer().root().children().stream()
                    .filter(node -> filter.test(schema.footer(), node))
                    .map(schema::inferColumn)
                    .toList())
        .reduce(List.of(), SchemaUnion::mergeColumns);
  }

  private record FileSchema(ObjectMetadata file, ParquetFooter footer) {
    Field inferColumn(SchemaNode node) {
      try {
        return new Field(node.getName(), ColumnShape.resolveShape(node, null).type());
      } catch (KeelsonException e) {
        throw ParquetFooter.addLocation(file, "column " + node.getName(), e);
      }
    }
  }

  @Override
  public List<FileRange> listRanges(ObjectMetadata file, List<Field> columns, RangeFilter filter) {
    ParquetFooter footer = readFooter(file);
    validateFile(footer, columns);
    List<FileRange> ranges = new ArrayList<>();
    for (int index = 0; index < footer.rowGroups().size(); index++) {
      int rowGroupIndex = index;
      long rowCount = footer.rowGroups().get(index).getNum_rows();
      if (filter.canMatch(column -> RowGroupStatistics.getRange(footer, rowGroupIndex, column))) {
        // Encodings shrink pages even before compression, but a value in memory has at least 4
        // bytes.
        long byteCount =
            Math.max(
                footer.getUncompressedBytes(index, columns),
                rowCount * columns.size() * Integer.BYTES);
        ranges.add(
            new FileRange(
                footer.getMidpoint(index), footer.getMidpoint(index) + 1, rowCount, byteCount));
      }
    }
    return ranges;
  }

  @Override
  public boolean canMatch(ObjectMetadata file, long start, long end, RangeFilter filter) {
    ParquetFooter footer = readFooter(file);
    return footer.findRowGroups(start, end).stream()
        .anyMatch(
            index -> filter.canMatch(column -> RowGroupStatistics.getRange(footer, index, column)));
  }

  @Override
  public SplitReader openReader(List<FileRead> reads, MemoryReservation memory) {
    return new ParquetScan(
        store,
        reads,
        this::readFooter,
        entry -> validateFile(entry.footer(), entry.columns()),
        memory);
  }

  @Override
  public boolean needsMetadataToSplit() {
    return true;
  }

  @Override
  public List<ValueRange> readValueRanges(ObjectMetadata file, Field column) {
    ParquetFooter footer = readFooter(file);
    return IntStream.range(0, footer.rowGroups().size())
        .mapToObj(index -> RowGroupStatistics.getRange(footer, index, column))
        .toList();
  }

  @Override
  public boolean hasMostlyDistinctValues(ObjectMetadata file, Field column) {
    return RowGroupStatistics.hasMostlyDistinctValues(readFooter(file), column);
  }

  @Override
  public Map<String, String> readDurationUnits(ObjectMetadata file, List<Field> columns) {
    Map<String, String> units = new HashMap<>();
    readFooter(file)
        .durationUnits()
        .forEach(
            (path, unit) -> {
              if (columns.stream()
                  .anyMatch(column -> column.name().equalsIgnoreCase(path.getFirst()))) {
                units.put(String.join(".", path), unit);
              }
            });
    return units;
  }

  public void readFile(ObjectMetadata file, List<Field> columns, BatchConsumer output) {
    try (SplitReader reader =
        openReader(
            List.of(new FileRead(file, 0, Long.MAX_VALUE, columns, Optional.empty())),
            new FixedReservation())) {
      reader.readNextSplit(output);
    }
  }

  @Override
  public void validateWritableColumns(List<Field> columns) {
    LogicalTypes.createSchema(columns);
  }

  @Override
  public FormatWriter createWriter(List<Field> columns, ObjectUpload output) {
    return new ParquetWriter(columns, codec, writeOptions, output);
  }

  private ParquetFooter readFooter(ObjectMetadata file) {
    ParquetFooter footer = ParquetFooter.readFooter(store, file);
    return fieldIds.isEmpty() ? footer : fieldIds.get().renameFields(footer);
  }

  private void validateFile(ParquetFooter footer, List<Field> columns) {
    columns.forEach(column -> validateColumn(footer, column));
    fileCheck.ifPresent(check -> check.checkFile(footer, columns));
  }

  private void validateColumn(ParquetFooter footer, Field column) {
    try {
      Optional<SchemaNode> node = footer.root().findChild(column.name());
      if (node.isPresent()) {
        for (ColumnShape leaf : ColumnShape.resolveShape(node.get(), column.type()).getLeaves()) {
          LeafType.resolveLeaf(footer, leaf);
        }
      }
    } catch (KeelsonException e) {
      throw ParquetFooter.addLocation(footer.file(), "column " + column.name(), e);
    }
  }
}
