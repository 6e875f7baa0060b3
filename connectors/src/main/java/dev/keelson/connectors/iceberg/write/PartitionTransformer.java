package dev.keelson.connectors.iceberg.write;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.connector.TableWriteFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.transforms.Transforms;
import org.jspecify.annotations.Nullable;

/** Computes one field of a partition specification from the column at {@code sourceIndex}. */
public final class PartitionTransformer {
  private final int sourceIndex;
  private final DataType sourceType;
  private final Field result;
  private final boolean isIdentity;
  private final Function<Object, Object> function;

  @SuppressWarnings("unchecked")
  PartitionTransformer(TableWriteFormat.PartitionField field, List<Field> columns) {
    sourceIndex =
        Iterables.indexOf(columns, column -> column.name().equalsIgnoreCase(field.getColumn()));
    if (sourceIndex < 0) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "The job does not write the partition column " + field.getColumn());
    }
    Field source = columns.get(sourceIndex);
    Transform<Object, Object> transform =
        (Transform<Object, Object>) Transforms.fromString(field.getTransform());
    sourceType = source.type();
    result = describeResult(field.getTransform(), field.getId(), source);
    isIdentity = transform.isIdentity();
    function = transform.bind(IcebergValues.convertType(source, () -> 0));
  }

  /** Returns the name and the type under which a staged file has the value of a partition field. */
  public static Field describeResult(String transform, int fieldId, Field source) {
    return transform.equals("identity")
        ? source
        : new Field(
            "\0" + fieldId, transform.startsWith("truncate") ? source.type() : DataType.INTEGER);
  }

  Field getResult() {
    return result;
  }

  Column computeColumn(RowBatch batch) {
    Column source = batch.getColumn(sourceIndex);
    if (isIdentity) {
      return source;
    }
    List<@Nullable Object> values = new ArrayList<>(batch.getRowCount());
    for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
      Object value = IcebergValues.getValue(sourceType, source, rowIndex);
      values.add(value == null ? null : function.apply(value));
    }
    return ColumnValues.createColumn(result.type(), values);
  }
}
