package dev.keelson.execution.expression;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import dev.keelson.execution.expression.function.kernel.FunctionLimitException;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.NestedColumn;
import dev.keelson.execution.expression.function.kernel.NestedKernels;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.protocol.NestedMessages;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The functions that evaluate an expression of their own: TRY, and those with a lambda. Their first
 * operand is that body, serialized, so that no optimizer rule can move a part of it. The body's
 * columns are the lambda's parameters, and then the captured values, which are the last operands.
 */
public final class ClosureEvaluator extends Evaluator {
  private static final Set<ErrorCode> CAUGHT_CODES =
      Set.of(
          ErrorCode.DIVISION_BY_ZERO,
          ErrorCode.INVALID_CAST,
          ErrorCode.INVALID_ARGUMENT,
          ErrorCode.NUMERIC_OVERFLOW);

  /** Bounds the copies of the captured values, of which each element gets one. */
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private static final int MAX_CHUNK_ELEMENT_COUNT = 4096;

  private final BuiltInScalar function;
  private final DataType type;
  private final List<DataType> operandTypes;
  private final List<Evaluator> operands;
  private final Evaluator body;
  private final ExpressionMemory bodyMemory;
  private final ExpressionMemory memory;

  ClosureEvaluator(
      Call call, DataType type, List<Evaluator> allOperands, ExpressionCompiler compiler) {
    this.function = BuiltInScalar.getFunction(call);
    this.type = type;
    this.operandTypes =
        call.getArgumentsList().stream()
            .skip(1)
            .map(argument -> TypeCodec.decodeType(argument.getType()))
            .toList();
    this.operands = allOperands.subList(1, allOperands.size());
    this.memory = compiler.getMemory();
    ExpressionCompiler bodyCompiler = compiler.createBodyCompiler();
    this.bodyMemory = bodyCompiler.getMemory();
    this.body = bodyCompiler.compileExpression(findBody(call).orElseThrow());
  }

  /** Returns the decoded first operand of {@code call}, if that is a serialized expression. */
  public static Optional<Expression> findBody(Call call) {
    BuiltInScalar function = BuiltInScalar.getFunction(call);
    try {
      return switch (function) {
        case TRY, ARRAY_TRANSFORM, ARRAY_FILTER, ARRAY_REDUCE ->
            Optional.of(
                NestedMessages.parseMessage(
                    Expression.parser(), call.getArguments(0).getLiteral().getBytesValue()));
        default -> Optional.empty();
      };
    } catch (InvalidProtocolBufferException e) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The expression in %s is nested too deeply".formatted(function),
          e);
    }
  }

  /**
   * Returns {@code call} with {@code mapping} applied to its body, if it has one. An unchanged body
   * keeps its bytes, which stored state descriptions cover.
   */
  public static Call mapBody(Call call, UnaryOperator<Expression> mapping) {
    Expression body = findBody(call).orElse(null);
    if (body == null) {
      return call;
    }
    Expression mappedBody = mapping.apply(body);
    if (mappedBody.equals(body)) {
      return call;
    }
    Call.Builder result = call.toBuilder();
    result.getArgumentsBuilder(0).getLiteralBuilder().setBytesValue(mappedBody.toByteString());
    return result.build();
  }

  @Override
  Column computeColumn(Scope scope) {
    Column[] arguments = operands.stream().map(scope::evaluate).toArray(Column[]::new);
    Kernel kernel =
        switch (function) {
          case TRY -> this::tryRows;
          case ARRAY_REDUCE -> this::reduceArrays;
          default -> this::mapArrays;
        };
    Column result = memory.applyKernel(kernel, arguments, scope.getRowCount());
    if (result instanceof BytesColumn) {
      scope.addComputedBytes(result.getRetainedBytes());
    }
    return result;
  }

  private Column evaluateBody(int rowCount, Stream<Column> columns) {
    try {
      return new Scope(new RowBatch(rowCount, columns.toArray(Column[]::new))).evaluate(body);
    } finally {
      bodyMemory.releaseResults();
    }
  }

  private Column tryRows(Column[] arguments, int rowCount) {
    ColumnBuilder results = ColumnBuilder.create(type.getLayout(), rowCount);
    // The run's length adapts to the distance between the rows that fail.
    int runLength = rowCount;
    while (results.getRowCount() < rowCount) {
      int start = results.getRowCount();
      int count = Math.min(runLength, rowCount - start);
      try {
        appendResults(
            results,
            evaluateBody(count, Stream.of(arguments).map(column -> column.slice(start, count))));
        runLength = 2 * count;
      } catch (KeelsonException e) {
        if (!CAUGHT_CODES.contains(e.getErrorCode()) || e instanceof FunctionLimitException) {
          throw e;
        }
        if (count == 1) {
          results.appendNull();
        }
        runLength = Math.ceilDiv(count, 4);
      }
    }
    return results.build();
  }

  private static void appendResults(ColumnBuilder results, Column values) {
    if (values instanceof BytesColumn bytes) {
      ExpressionMemory.reserveBytes(
          2 * IntStream.range(0, bytes.getRowCount()).mapToLong(bytes::getLength).sum());
    }
    results.appendRange(values, 0, values.getRowCount());
  }

  /** Applies the body to the elements of all rows together. */
  private Column mapArrays(Column[] arguments, int rowCount) {
    NestedColumn arrays = NestedColumn.decodeColumn(operandTypes.getFirst(), arguments[0]);
    DataType resultType =
        function == BuiltInScalar.ARRAY_FILTER ? DataType.BOOLEAN : type.fields().getFirst().type();
    Column results = evaluateElements(arrays, arguments, resultType);
    Column[] nullSource = {arguments[0]};
    if (function == BuiltInScalar.ARRAY_TRANSFORM) {
      return NestedKernels.encodeColumn(type, arrays.withFields(results), nullSource);
    }
    return RowKernels.writeBytes(
            NestedKernels.toRowWriter(
                (_, row, output) -> {
                  for (int entry = arrays.getStart(row); entry < arrays.getEnd(row); entry++) {
                    if (!results.isNull(entry) && RowKernels.getLong(results, entry) != 0) {
                      arrays.writeEntry(entry, output);
                    }
                  }
                }))
        .computeColumn(nullSource, rowCount);
  }

  private Column evaluateElements(NestedColumn arrays, Column[] arguments, DataType resultType) {
    Column elements = arrays.getField(0);
    ExpressionMemory.reserveBytes(2L * Long.BYTES * elements.getRowCount());
    ColumnBuilder results = ColumnBuilder.create(resultType.getLayout(), elements.getRowCount());
    int rowIndex = 0;
    while (results.getRowCount() < elements.getRowCount()) {
      int start = results.getRowCount();
      int[] rowIndexes = new int[Math.min(MAX_CHUNK_ELEMENT_COUNT, elements.getRowCount() - start)];
      int count = 0;
      for (long byteCount = 0; count < rowIndexes.length && byteCount < MAX_CHUNK_BYTES; count++) {
        while (arrays.getEnd(rowIndex) <= start + count) {
          rowIndex++;
        }
        rowIndexes[count] = rowIndex;
        for (int index = 1; index < arguments.length; index++) {
          byteCount +=
              arguments[index] instanceof BytesColumn bytes ? bytes.getLength(rowIndex) : 0;
        }
      }
      appendResults(
          results,
          evaluateBody(
              count,
              Stream.concat(
                  Stream.of(elements.slice(start, count)),
                  gatherCaptures(arguments, 1, rowIndexes, count))));
    }
    return results.build();
  }

  private static Stream<Column> gatherCaptures(
      Column[] arguments, int firstIndex, int[] rowIndexes, int count) {
    return Stream.of(arguments).skip(firstIndex).map(column -> column.gather(rowIndexes, 0, count));
  }

  /**
   * Step n applies the body to element n of all arrays that have one. Those are a prefix of the
   * rows, which are sorted by length.
   */
  private Column reduceArrays(Column[] arguments, int rowCount) {
    NestedColumn arrays = NestedColumn.decodeColumn(operandTypes.getFirst(), arguments[0]);
    int[] rowIndexes =
        IntStream.range(0, rowCount)
            .filter(row -> !arguments[0].isNull(row))
            .mapToLong(row -> ((long) -arrays.getLength(row) << Integer.SIZE) | row)
            .sorted()
            .mapToInt(key -> (int) key)
            .toArray();
    ColumnBuilder results = ColumnBuilder.create(type.getLayout(), rowCount + 1);
    results.appendNull();
    int[] resultIndexes = new int[rowCount];
    int count = rowIndexes.length;
    Column states = arguments[1].gather(rowIndexes, 0, count);
    for (int step = 0; ; step++) {
      while (count > 0 && arrays.getLength(rowIndexes[count - 1]) == step) {
        resultIndexes[rowIndexes[--count]] = results.getRowCount();
        ExpressionMemory.reserveBytes(
            states instanceof BytesColumn bytes ? 3L * bytes.getLength(count) : 0);
        results.appendRow(states, count);
      }
      if (count == 0) {
        return results.build().gather(resultIndexes, 0, rowCount);
      }
      int[] entries = new int[count];
      for (int index = 0; index < count; index++) {
        entries[index] = arrays.getStart(rowIndexes[index]) + step;
      }
      states =
          evaluateBody(
              count,
              Stream.concat(
                  Stream.of(states.slice(0, count), arrays.getField(0).gather(entries, 0, count)),
                  gatherCaptures(arguments, 2, rowIndexes, count)));
    }
  }
}
