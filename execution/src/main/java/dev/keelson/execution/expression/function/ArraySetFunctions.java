package dev.keelson.execution.expression.function;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ValueOrder;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The functions that select elements by value. Here NULL equals NULL. */
final class ArraySetFunctions {
  private ArraySetFunctions() {}

  /** Writes one row's result, given a test of whether the second array has an entry's value. */
  @FunctionalInterface
  private interface SetWriter {
    void writeRow(NestedColumn nested, int row, IntPredicate isInOther, ByteWriter output);
  }

  static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.functionName()) {
      case "array_distinct" ->
          NestedKernels.transformNested(
              call, "A", (nested, _, row, output) -> writeDistinct(nested, row, _ -> true, output));
      case "array_intersect" -> bindSetOperation(call, ArraySetFunctions::writeDistinct);
      case "array_except" ->
          bindSetOperation(
              call,
              (nested, row, isInOther, output) ->
                  writeDistinct(nested, row, isInOther.negate(), output));
      case "array_compact" ->
          NestedKernels.transformNested(
              call,
              "A",
              (nested, _, row, output) ->
                  writeSelected(nested, row, entry -> !nested.getField(0).isNull(entry), output));
      case "array_remove" ->
          NestedKernels.transformNested(
              call,
              "Aa",
              (nested, arguments, row, output) ->
                  writeSelected(
                      nested,
                      row,
                      entry ->
                          new Element(nested.getField(0), entry)
                                  .compareTo(new Element(arguments[1], row))
                              != 0,
                      output));
      default -> null;
    };
  }

  private static Kernel bindSetOperation(CallSignature call, SetWriter writer) {
    call.checkArguments("AA");
    return (arguments, rowCount) -> {
      NestedColumn others = NestedColumn.decodeColumn(call.getType(1), arguments[1]);
      return NestedKernels.transformNested(
              call,
              "AA",
              (nested, _, row, output) -> {
                Set<Element> values = new TreeSet<>();
                for (int entry = others.getStart(row); entry < others.getEnd(row); entry++) {
                  values.add(new Element(others.getField(0), entry));
                }
                writer.writeRow(
                    nested,
                    row,
                    entry -> values.contains(new Element(nested.getField(0), entry)),
                    output);
              })
          .computeColumn(arguments, rowCount);
    };
  }

  private static void writeDistinct(
      NestedColumn nested, int row, IntPredicate isSelected, ByteWriter output) {
    Set<Element> written = new TreeSet<>();
    writeSelected(
        nested,
        row,
        isSelected.and(entry -> written.add(new Element(nested.getField(0), entry))),
        output);
  }

  private static void writeSelected(
      NestedColumn nested, int row, IntPredicate isSelected, ByteWriter output) {
    for (int entry = nested.getStart(row); entry < nested.getEnd(row); entry++) {
      if (isSelected.test(entry)) {
        nested.writeEntry(entry, output);
      }
    }
  }

  /** A value, in an order that serves only to find equal ones. */
  private record Element(Column column, int row) implements Comparable<Element> {
    @Override
    public int compareTo(Element other) {
      int nullOrder = Boolean.compare(column.isNull(row), other.column.isNull(other.row));
      return nullOrder != 0
          ? nullOrder
          : ValueOrder.compareValues(column, row, other.column, other.row, 0);
    }
  }
}
