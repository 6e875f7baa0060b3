package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Builds kernels whose first argument or whose result is an ARRAY, a MAP or a ROW. */
public final class NestedKernels {
  private NestedKernels() {}

  /** Appends the result of one row, given the decoded first argument. */
  @FunctionalInterface
  public interface ValueWriter {
    void writeValue(NestedColumn nested, Column[] arguments, int row, ColumnBuilder output);
  }

  /** Writes the components of one row's nested result, given the decoded first argument. */
  @FunctionalInterface
  public interface NestedWriter {
    void writeComponents(NestedColumn nested, Column[] arguments, int row, ByteWriter output);
  }

  /** Writes the components of one row's nested result. */
  @FunctionalInterface
  public interface ComponentWriter {
    void writeComponents(Column[] arguments, int row, ByteWriter output);
  }

  /** The result is NULL if any argument is. */
  public static Kernel readNested(CallSignature call, String pattern, ValueWriter writer) {
    call.checkArguments(pattern);
    return (arguments, rowCount) -> {
      NestedColumn nested = NestedColumn.decodeShared(call.getType(0), arguments[0]);
      return RowKernels.writeRows(
              call.resultType(),
              (_, row, output) -> writer.writeValue(nested, arguments, row, output))
          .computeColumn(arguments, rowCount);
    };
  }

  /** The result is NULL if any argument is. */
  public static Kernel transformNested(CallSignature call, String pattern, NestedWriter writer) {
    call.checkArguments(pattern);
    return (arguments, rowCount) -> {
      NestedColumn nested = NestedColumn.decodeShared(call.getType(0), arguments[0]);
      return RowKernels.writeBytes(
              toRowWriter(
                  (_, row, output) -> writer.writeComponents(nested, arguments, row, output)))
          .computeColumn(arguments, rowCount);
    };
  }

  /** Passes the second argument to {@code factory} and not to its kernel, so it may be NULL. */
  public static Kernel acceptNullValue(CallSignature call, Function<Column, Kernel> factory) {
    call.checkArguments("Aa");
    return (arguments, rowCount) ->
        factory.apply(arguments[1]).computeColumn(new Column[] {arguments[0]}, rowCount);
  }

  public static RowKernels.RowWriter<BytesColumnBuilder> toRowWriter(ComponentWriter writer) {
    ByteWriter buffer = new ByteWriter(64);
    return (arguments, row, output) -> {
      buffer.setSize(0);
      writer.writeComponents(arguments, row, buffer);
      Slice.checkResultLength(buffer.getSize());
      Slice.flushBuffer(buffer, output);
    };
  }

  /** Casts each field. The types have the same kind and the same number of fields. */
  public static Kernel bindCast(
      DataType source, DataType target, BiFunction<DataType, DataType, Kernel> fieldCasts) {
    List<Kernel> casts = new ArrayList<>();
    for (int index = 0; index < source.fields().size(); index++) {
      casts.add(
          fieldCasts.apply(source.fields().get(index).type(), target.fields().get(index).type()));
    }
    if (Collections.frequency(casts, Kernel.IDENTITY) == casts.size()) {
      return Kernel.IDENTITY;
    }
    return (arguments, rowCount) -> {
      NestedColumn nested = NestedColumn.decodeColumn(source, arguments[0]);
      Column[] fields = new Column[casts.size()];
      for (int index = 0; index < fields.length; index++) {
        Column field = nested.getField(index);
        fields[index] = casts.get(index).computeColumn(new Column[] {field}, field.getRowCount());
      }
      return encodeColumn(target, nested.withFields(fields), arguments);
    };
  }

  /** Encodes {@code nested}, with NULL in the rows in which one of {@code arguments} is NULL. */
  public static Column encodeColumn(DataType type, NestedColumn nested, Column... arguments) {
    ComponentWriter writer =
        type.kind() == TypeKind.MAP
            ? (_, row, output) -> nested.writeMap(row, output)
            : (_, row, output) ->
                nested.writeEntries(nested.getStart(row), nested.getEnd(row), output);
    return RowKernels.writeBytes(toRowWriter(writer))
        .computeColumn(arguments, arguments[0].getRowCount());
  }

  /** Writes {@code components} as one component that is not NULL, and makes it empty. */
  public static void writeNestedComponent(ByteWriter components, ByteWriter output) {
    NestedValues.writeBytesComponent(components.getArray(), 0, components.getSize(), output);
    components.setSize(0);
  }
}
