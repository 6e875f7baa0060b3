package dev.keelson.execution.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Types;
import java.nio.charset.Charset;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/**
 * The kernels that 6661d097 and the releases before it had in common, and that have changed since.
 */
final class ThirdReleaseKernels {
  private ThirdReleaseKernels() {}

  static Kernel bindFunction(CallSignature call) {
    Kernel kernel = FunctionLibrary.bindFunction(call);
    return switch (call.function()) {
      // A negative index was before the first element.
      case ARRAY_SLICE ->
          convertArgument(
              convertArgument(kernel, 1, first -> Math.max(first, 0)),
              2,
              last -> Math.max(last, 0));
      // The start 0 and a negative length gave an empty array.
      case SLICE ->
          convertArgument(
              convertArgument(kernel, 1, start -> start == 0 ? Long.MAX_VALUE : start),
              2,
              length -> Math.max(length, 0));
      case HEX ->
          Types.isInteger(call.getType(0)) && !call.getType(0).equals(DataType.BIGINT)
              ? convertArgument(kernel, 0, value -> value & 0xFFFF_FFFFL)
              : kernel;
      case ENCODE -> bindTranscoder(UTF_8, Charset.forName(call.getConstantString(1)));
      case DECODE -> bindTranscoder(Charset.forName(call.getConstantString(1)), UTF_8);
      case MONTHS_BETWEEN ->
          CastFunctions.castArguments(
              call, DataType.TIMESTAMP, RowKernels.mapLongPairs(ThirdReleaseKernels::countMonths));
      case PARSE_URL -> call.argumentTypes().size() == 3 ? ignoreKeyOutsideQuery(kernel) : kernel;
      default -> kernel;
    };
  }

  /**
   * Returns {@code kernel} with {@code conversion} applied to the integer argument {@code index}.
   */
  static Kernel convertArgument(Kernel kernel, int index, LongUnaryOperator conversion) {
    Kernel converter = RowKernels.mapLongs(conversion);
    return (arguments, rowCount) -> {
      Column[] converted = arguments.clone();
      converted[index] = converter.computeColumn(new Column[] {arguments[index]}, rowCount);
      return kernel.computeColumn(converted, rowCount);
    };
  }

  /** An invalid byte, or a character that {@code target} lacks, was replaced. */
  private static Kernel bindTranscoder(Charset source, Charset target) {
    return RowKernels.writeBytes(
        (arguments, row, output) -> {
          BytesColumn input = (BytesColumn) arguments[0];
          output.appendBytes(
              new String(input.getData(), input.getStart(row), input.getLength(row), source)
                  .getBytes(target));
        });
  }

  /** Fractions of seconds counted, and a tie in the eighth digit was rounded to even. */
  private static long countMonths(long endMicros, long startMicros) {
    LocalDateTime end = LocalDate.EPOCH.atStartOfDay().plus(endMicros, ChronoUnit.MICROS);
    LocalDateTime start = LocalDate.EPOCH.atStartOfDay().plus(startMicros, ChronoUnit.MICROS);
    double months = ChronoUnit.MONTHS.between(YearMonth.from(start), YearMonth.from(end));
    boolean areLastDays =
        end.plusDays(1).getDayOfMonth() == 1 && start.plusDays(1).getDayOfMonth() == 1;
    if (!areLastDays && end.getDayOfMonth() != start.getDayOfMonth()) {
      // January has the day of either time.
      YearMonth january = YearMonth.from(LocalDate.EPOCH);
      months +=
          (double) ChronoUnit.MICROS.between(start.with(january), end.with(january))
              / TimeUnit.DAYS.toMicros(31);
    }
    return LongColumn.encodeDouble(Math.rint(months * 1e8) / 1e8);
  }

  private static Kernel ignoreKeyOutsideQuery(Kernel parser) {
    return (arguments, rowCount) -> {
      Column queryValues = parser.computeColumn(arguments, rowCount);
      Column parts = parser.computeColumn(Arrays.copyOf(arguments, 2), rowCount);
      return RowKernels.writeBytes(
              (_, row, output) -> {
                Column results =
                    RowKernels.getString(arguments[1], row).equalsIgnoreCase("QUERY")
                        ? queryValues
                        : parts;
                if (results.isNull(row)) {
                  output.appendNull();
                } else {
                  output.appendString(RowKernels.getString(results, row));
                }
              })
          .computeColumn(arguments, rowCount);
    };
  }
}
