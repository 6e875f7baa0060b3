package dev.keelson.execution.expression.function.nested;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.NestedColumn;
import dev.keelson.execution.expression.function.kernel.NestedKernels;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The functions that select elements by value. Here NULL equals NULL. */
public final class ArraySetFunctions {
  private ArraySetFunctions() {}

  /** Writes one row's result, given a test of whether the second array has an entry's value. */
  @FunctionalInterface
  private interface SetWriter {
    void writeRow(NestedColumn nested, int row, IntPredicate isInOther, ByteWriter output);
  }

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case ARRAY_DISTINCT ->
          NestedKernels.transformNested(
              call, "A", (nested, _, row, output) -> writeDistinct(nested, row, _ -> true, output));
      case ARRAY_INTERSECT -> bindSetOperation(call, ArraySetFunctions::writeDistinct);
      case ARRAY_EXCEPT ->
          bindSetOperation(
              call,
              (nested, row, isInOther, output) ->
                  writeDistinct(nested, row, isInOther.negate(), output));
      case ARRAY_COMPACT ->
          NestedKernels.transformNested(
              call,
              "A",
              (nested, _, row, output) ->
                  writeSelected(nested, row, entry -> !nested.getField(0).isNull(entry), output));
      case ARRAY_REMOVE ->
          NestedKernels.acceptNullValue(call, values -> bindRemoval(call, _ -> values));
      case ARRAY_REMOVE_V1 -> bindRemoval(call, arguments -> arguments[1]);
      default -> null;
    };
  }

  private static Kernel bindRemoval(CallSignature call, Function<Column[], Column> getValues) {
    return NestedKernels.transformNested(
        call,
        "Aa",
        (nested, arguments, row, output) ->
            writeSelected(
                nested,
                row,
                entry ->
                    !ElementSet.areEqual(
                        nested.getField(0), entry, getValues.apply(arguments), row),
                output));
  }

  private static Kernel bindSetOperation(CallSignature call, SetWriter writer) {
    call.checkArguments("AA");
    return (arguments, rowCount) -> {
      NestedColumn others = NestedColumn.decodeShared(call.getType(1), arguments[1]);
      return NestedKernels.transformNested(
              call,
              "AA",
              (nested, _, row, output) -> {
                ElementSet values = new ElementSet(others.getField(0), others.getLength(row));
                for (int entry = others.getStart(row); entry < others.getEnd(row); entry++) {
                  values.addElement(entry);
                }
                writer.writeRow(
                    nested, row, entry -> values.containsValue(nested.getField(0), entry), output);
              })
          .computeColumn(arguments, rowCount);
    };
  }

  private static void writeDistinct(
      NestedColumn nested, int row, IntPredicate isSelected, ByteWriter output) {
    ElementSet written = new ElementSet(nested.getField(0), nested.getLength(row));
    writeSelected(nested, row, isSelected.and(written::addElement), output);
  }

  private static void writeSelected(
      NestedColumn nested, int row, IntPredicate isSelected, ByteWriter output) {
    for (int entry = nested.getStart(row); entry < nested.getEnd(row); entry++) {
      if (isSelected.test(entry)) {
        nested.writeEntry(entry, output);
      }
    }
  }
}
