package dev.keelson.connectors.iceberg.metadata;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.iceberg.write.IcebergValues;
import dev.keelson.connectors.iceberg.write.PartitionTransformer;
import dev.keelson.formats.parquet.ParquetWriteOptions;
import dev.keelson.formats.parquet.StatisticsBounds;
import dev.keelson.protocol.connector.ColumnStatistics;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.connector.TableWriteFormat;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.transforms.UnknownTransform;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** Converts staged files into the manifest entries of a table's current schema and partitioning. */
final class StagedFileConverter {
  private final TableMetadata table;
  private final IcebergTypes types;
  private final MetricsConfig metrics;

  StagedFileConverter(IcebergTypes types, TableMetadata table) {
    this.table = table;
    this.types = types;
    metrics = MetricsConfig.from(table.properties(), table.schema(), table.sortOrder());
  }

  /** Throws if tasks cannot write files of the table. */
  TableWriteFormat createWriteFormat() {
    // A rewritten row of version 3 would have to keep its _row_id, so deletes use vectors there.
    TableWriteFormat.Builder format =
        TableWriteFormat.newBuilder()
            .setMatchesFieldIds(true)
            .setHasDeletionVectors(table.formatVersion() >= 3);
    for (Types.NestedField column : table.schema().columns()) {
      addFieldIds("", column, format);
      if (metrics.columnMode(column.name()) instanceof MetricsModes.None) {
        format.addUnindexedColumns(column.name());
      }
    }
    for (PartitionField field : listPartitionFields()) {
      Types.NestedField source = table.schema().asStruct().field(field.sourceId());
      if (source == null
          || field.transform() instanceof UnknownTransform
          || Set.of(Type.TypeID.FLOAT, Type.TypeID.DOUBLE, Type.TypeID.BINARY)
              .contains(field.transform().getResultType(source.type()).typeId())) {
        throw IcebergErrors.createWriteError(
            types.tableName(),
            "partition field %s, which has a nested source, an unknown transform, or floating-point or binary values"
                .formatted(field.name()));
      }
      format
          .addPartitionFieldsBuilder()
          .setId(field.fieldId())
          .setColumn(source.name())
          .setTransform(field.transform().toString());
    }
    return format.build();
  }

  /** Omits the fields that are always NULL. */
  private List<PartitionField> listPartitionFields() {
    return table.spec().fields().stream().filter(field -> !field.transform().isVoid()).toList();
  }

  private void addFieldIds(
      String parentPath, Types.NestedField field, TableWriteFormat.Builder format) {
    if (field.type().typeId() == Type.TypeID.UUID || field.type().typeId() == Type.TypeID.FIXED) {
      throw IcebergErrors.createWriteError(
          types.tableName(), "type %s of %s".formatted(field.type(), field.name()));
    }
    String path = ParquetWriteOptions.appendName(parentPath, field.name());
    format.putFieldIds(path, field.fieldId());
    IcebergTypes.listChildren(field.type()).forEach(child -> addFieldIds(path, child, format));
  }

  DataFile convertFile(StagedFile file) {
    PartitionSpec spec = table.spec();
    PartitionData partition = new PartitionData(spec.partitionType());
    for (PartitionField field : listPartitionFields()) {
      Field result =
          PartitionTransformer.describeResult(
              field.transform().toString(),
              field.fieldId(),
              types.convertField(table.schema().findField(field.sourceId())));
      partition.set(
          spec.fields().indexOf(field),
          IcebergValues.getValue(
              result.type(),
              PartitionPaths.findConstant(file.getPartitionValuesList(), result).orElseThrow(),
              0));
    }
    return DataFiles.builder(spec)
        .withPath(MetadataFiles.formatLocation(file.getUri(), table.location()))
        .withFormat(FileFormat.PARQUET)
        .withPartition(partition)
        .withFileSizeInBytes(file.getLength())
        .withMetrics(convertStatistics(file))
        .build();
  }

  private Metrics convertStatistics(StagedFile file) {
    Map<Integer, Long> valueCounts = new HashMap<>();
    Map<Integer, Long> nullCounts = new HashMap<>();
    Map<Integer, Long> nanCounts = new HashMap<>();
    Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
    Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
    for (ColumnStatistics statistics : file.getColumnStatisticsList()) {
      Types.NestedField column =
          table.schema().asStruct().caseInsensitiveField(statistics.getColumn());
      MetricsModes.MetricsMode mode = metrics.columnMode(column.name());
      if (mode instanceof MetricsModes.None) {
        continue;
      }
      valueCounts.put(column.fieldId(), file.getRowCount());
      nullCounts.put(column.fieldId(), statistics.getNullCount());
      if (statistics.hasMinValue() && mode.hasBounds()) {
        int maxLength =
            mode instanceof MetricsModes.Truncate truncation
                ? truncation.length()
                : Integer.MAX_VALUE;
        lowerBounds.compute(
            column.fieldId(),
            (_, _) -> encodeBound(column, statistics.getMinValue(), maxLength, false));
        upperBounds.compute(
            column.fieldId(),
            (_, _) -> encodeBound(column, statistics.getMaxValue(), maxLength, true));
        // A column with a NaN has no bounds.
        if (types.convertField(column).type().isFloatingPoint()) {
          nanCounts.put(column.fieldId(), 0L);
        }
      }
    }
    return new Metrics(
        file.getRowCount(), null, valueCounts, nullCounts, nanCounts, lowerBounds, upperBounds);
  }

  /**
   * Parquet's encoding differs from Iceberg's, as for decimals. Returns null if no short upper
   * bound exists.
   */
  private @Nullable ByteBuffer encodeBound(
      Types.NestedField column, ByteString bound, int maxLength, boolean isUpper) {
    DataType type = types.convertField(column).type();
    Object value =
        IcebergValues.getValue(
            type,
            ColumnValues.createConstant(type, StatisticsBounds.decodeBound(type, bound), 1),
            0);
    return Conversions.toByteBuffer(
        column.type(),
        switch (value) {
          case String text ->
              isUpper
                  ? UnicodeUtil.truncateStringMax(text, maxLength)
                  : UnicodeUtil.truncateStringMin(text, maxLength);
          case ByteBuffer bytes ->
              isUpper
                  ? BinaryUtil.truncateBinaryMax(bytes, maxLength)
                  : BinaryUtil.truncateBinaryMin(bytes, maxLength);
          case null, default -> value;
        });
  }
}
