package dev.keelson.execution.expression;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.execution.expression.function.datetime.DayTableKernel;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.migration.FormerKernels;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.Release;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds expressions to precompiled kernels. It folds constants, and equal subexpressions become one
 * node that a batch computes once.
 *
 * <p>The methods throw a {@link KeelsonException} with {@code UNSUPPORTED} for an unknown function
 * or signature. An error in a constant, such as {@code 1 / 0}, is raised only if a row reaches it.
 */
public final class ExpressionCompiler {

  private final ClassLoader userClassLoader;
  private final ExpressionMemory memory;
  private final Map<Expression, Evaluator> sharedEvaluators = new HashMap<>();

  private boolean hasBytesCall;

  /** The number of nondeterministic calls compiled so far. */
  private int nondeterministicCallCount;

  /** Creates a compiler for use outside a task. It leaves a large constant unfolded. */
  public ExpressionCompiler(ClassLoader userClassLoader) {
    this(userClassLoader, ExpressionMemory.createUnreserved());
  }

  private ExpressionCompiler(ClassLoader userClassLoader, ExpressionMemory memory) {
    this.userClassLoader = userClassLoader;
    this.memory = memory;
  }

  public ExpressionCompiler(OperatorContext context) {
    this.userClassLoader = context.getUserClassLoader();
    this.memory = new ExpressionMemory(() -> context.createReservation("expression"));
  }

  /** Returns a compiler for the body of a closure, whose columns are not this one's. */
  ExpressionCompiler createBodyCompiler() {
    return new ExpressionCompiler(userClassLoader, memory.createSibling());
  }

  ExpressionMemory getMemory() {
    return memory;
  }

  public Filter compileFilter(Expression condition) {
    return compileConjuncts(listConjuncts(condition));
  }

  Filter compileConjuncts(List<Expression> conjuncts) {
    return new Filter(compileExpressions(conjuncts), memory);
  }

  public static List<Expression> listConjuncts(Expression condition) {
    List<Expression> conjuncts = new ArrayList<>();
    addConjuncts(condition, conjuncts);
    return conjuncts;
  }

  public Projection compileProjection(List<Expression> expressions) {
    return new Projection(compileExpressions(expressions), memory);
  }

  /** Returns the value of {@code expression} if it is constant and does not fail. */
  public Optional<Literal> evaluateConstant(Expression expression) {
    return compileExpression(expression) instanceof Evaluator.Constant constant
        ? Optional.of(Literals.createLiteral(constant.getValue(), 0))
        : Optional.empty();
  }

  /** Returns whether a call compiled so far may return byte strings larger than its input. */
  boolean hasBytesCall() {
    return hasBytesCall;
  }

  private static void addConjuncts(Expression condition, List<Expression> conjuncts) {
    Call call = condition.getCall();
    if (BuiltInScalar.getFunction(call) == BuiltInScalar.AND && call.getArgumentsCount() > 0) {
      call.getArgumentsList().forEach(argument -> addConjuncts(argument, conjuncts));
    } else {
      conjuncts.add(condition);
    }
  }

  private List<Evaluator> compileExpressions(List<Expression> expressions) {
    List<Evaluator> evaluators = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      evaluators.add(compileExpression(expression));
    }
    return evaluators;
  }

  Evaluator compileExpression(Expression expression) {
    Evaluator shared = sharedEvaluators.get(expression);
    if (shared != null) {
      return shared;
    }
    int previousCallCount = nondeterministicCallCount;
    DataType type = TypeCodec.decodeType(expression.getType());
    Evaluator evaluator =
        switch (expression.getKindCase()) {
          case COLUMN_INDEX -> new Evaluator.ColumnReference(expression.getColumnIndex());
          case CALL -> compileCall(expression.getCall(), type);
          case LITERAL, KIND_NOT_SET ->
              new Evaluator.Constant(Literals.createColumn(expression.getLiteral(), type, 1));
        };
    if (nondeterministicCallCount == previousCallCount) {
      sharedEvaluators.put(expression, evaluator);
    }
    return evaluator;
  }

  private Evaluator compileCall(Call call, DataType type) {
    List<Evaluator> operands = compileExpressions(call.getArgumentsList());
    List<DataType> types = new ArrayList<>();
    for (Expression argument : call.getArgumentsList()) {
      types.add(TypeCodec.decodeType(argument.getType()));
    }
    BuiltInScalar function = BuiltInScalar.getFunction(call);
    hasBytesCall |=
        type.getLayout() == ColumnLayout.BYTES
            && function != BuiltInScalar.CASE
            && function != BuiltInScalar.COALESCE;
    if (!FunctionLibrary.isDeterministic(call)) {
      nondeterministicCallCount++;
      CallSignature signature =
          createSignature(
              function, type, operands, types, Release.getByNumber(call.getFormerRelease()));
      Kernel kernel =
          call.getClassName().isEmpty()
              ? FunctionLibrary.bindFunction(signature)
              : FunctionLibrary.bindUserFunction(call, signature, userClassLoader);
      return new CallEvaluator(call.getFunctionName(), kernel, operands, false, memory);
    }
    Evaluator evaluator =
        switch (function) {
          case AND, OR -> compileLogical(function == BuiltInScalar.AND, operands);
          case CASE -> new CaseEvaluator(type, operands);
          case COALESCE -> compileCoalesce(type, operands);
          case TRUE_OR_FAILING -> new TolerantEvaluator(operands.getFirst());
          case TRY, ARRAY_TRANSFORM, ARRAY_FILTER, ARRAY_REDUCE ->
              new ClosureEvaluator(call, type, operands, this);
          case IN -> compileIn(operands, types);
          default ->
              bindCall(
                  function, type, operands, types, Release.getByNumber(call.getFormerRelease()));
        };
    return areConstant(operands) ? foldConstant(evaluator) : evaluator;
  }

  private static Evaluator compileLogical(boolean isAnd, List<Evaluator> operands) {
    return operands.isEmpty()
        ? new Evaluator.Constant(ColumnValues.createConstant(DataType.BOOLEAN, isAnd, 1))
        : new LogicalEvaluator(isAnd, operands);
  }

  private static Evaluator compileCoalesce(DataType type, List<Evaluator> operands) {
    Evaluator result = operands.getLast();
    for (int index = operands.size() - 2; index >= 0; index--) {
      result = new CoalesceEvaluator(type, operands.get(index), result);
    }
    return result;
  }

  private Evaluator compileIn(List<Evaluator> operands, List<DataType> types) {
    if (areConstant(operands.subList(1, operands.size()))) {
      return bindCall(BuiltInScalar.IN, DataType.BOOLEAN, operands, types, Release.CURRENT);
    }
    List<Evaluator> comparisons = new ArrayList<>();
    for (int index = 1; index < operands.size(); index++) {
      comparisons.add(
          bindCall(
              BuiltInScalar.EQUAL,
              DataType.BOOLEAN,
              List.of(operands.getFirst(), operands.get(index)),
              List.of(types.getFirst(), types.get(index)),
              Release.CURRENT));
    }
    return new LogicalEvaluator(false, comparisons);
  }

  private Evaluator bindCall(
      BuiltInScalar function,
      DataType type,
      List<Evaluator> operands,
      List<DataType> types,
      Release release) {
    Kernel kernel =
        FormerKernels.bindFunction(createSignature(function, type, operands, types, release));
    int[] variableIndexes =
        IntStream.range(0, operands.size())
            .filter(index -> !(operands.get(index) instanceof Evaluator.Constant))
            .toArray();
    if (variableIndexes.length == 1
        && types.get(variableIndexes[0]).equals(DataType.DATE)
        && type.getLayout() == ColumnLayout.LONG
        && !kernel.isSpeculative()
        && !kernel.equals(Kernel.IDENTITY)) {
      kernel = new DayTableKernel(kernel, variableIndexes[0]);
    }
    boolean hasBytes =
        type.getLayout() == ColumnLayout.BYTES
            || (!types.isEmpty() && !types.getFirst().fields().isEmpty());
    return kernel.equals(Kernel.IDENTITY)
        ? operands.getFirst()
        : new CallEvaluator(
            function.getPlanName(), kernel, operands, true, hasBytes ? memory : null);
  }

  private static CallSignature createSignature(
      BuiltInScalar function,
      DataType type,
      List<Evaluator> operands,
      List<DataType> types,
      Release release) {
    List<@Nullable Column> constants = new ArrayList<>();
    for (Evaluator operand : operands) {
      constants.add(operand instanceof Evaluator.Constant constant ? constant.getValue() : null);
    }
    return new CallSignature(function, type, types, constants, release);
  }

  private static boolean areConstant(List<Evaluator> operands) {
    for (Evaluator operand : operands) {
      if (!(operand instanceof Evaluator.Constant)) {
        return false;
      }
    }
    return true;
  }

  private Evaluator foldConstant(Evaluator evaluator) {
    try {
      Column value = new Scope(new RowBatch(1)).evaluate(evaluator);
      memory.retainResults();
      return new Evaluator.Constant(value);
    } catch (KeelsonException _) {
      memory.releaseResults();
      return evaluator;
    }
  }
}
