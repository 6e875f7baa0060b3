package dev.keelson.planner.expression;

import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.logical.CallVersions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.planner.script.QueryText;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlTableFunction;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Translates the expressions of one query, and refuses those that no kernel implements. */
public final class RexTranslator {
  /** Supplies the values that depend on an expression's position in the query. */
  public interface Scope {
    /** Resolves an input reference, an outer reference, a subquery or a window call. */
    Expression resolveReference(RexNode reference, Guard guard);

    /**
     * Returns an equivalent of the nondeterministic {@code operand}, which is evaluated under
     * {@code guard} and decides whether {@code laterOperands} are.
     */
    default Expression prepareGuardOperand(
        Expression operand, Guard guard, List<RexNode> laterOperands) {
      return operand;
    }
  }

  private static final int MAX_REPEATED_BYTES = 1 << 20;

  /** An allowance for the cast of each argument. */
  private static final int MAX_CAST_BYTES = 256;

  private static final Set<SqlKind> SELECTION_KINDS =
      Set.of(SqlKind.CASE, SqlKind.COALESCE, SqlKind.NVL, SqlKind.LEAST, SqlKind.GREATEST);

  private record TranslatedCall(Expression expression, SqlParserPos position) {}

  private final QueryText query;
  private final CallTranslator callTranslator;
  private final ClassLoader userClassLoader;
  private final CallVersions versions;
  private boolean mixesTextWithNumbers;

  public RexTranslator(
      QueryText query,
      LongSupplier submissionTimeMicros,
      ClassLoader userClassLoader,
      PlanningRules rules) {
    this.versions = new CallVersions(rules);
    this.query = query;
    this.callTranslator = new CallTranslator(submissionTimeMicros, rules.sqlVersion());
    this.userClassLoader = userClassLoader;
  }

  /** Returns an expression that has the type of {@code node}. */
  public Expression translateExpression(RexNode node, Scope scope) {
    return translateExpression(node, scope, Guard.NONE);
  }

  /**
   * Returns an expression that has the value of {@code node} in the rows that pass {@code guard}.
   */
  public Expression translateExpression(RexNode node, Scope scope, Guard guard) {
    List<TranslatedCall> calls = new ArrayList<>();
    Expression translated = translateNode(node, scope, guard, calls);
    // A table function becomes a call that returns its rows as an ARRAY.
    boolean isTableFunction =
        node instanceof RexCall call && call.getOperator() instanceof SqlTableFunction;
    Expression expression =
        versions.applyWithKernels(
            versions.markExpression(
                isTableFunction
                    ? translated
                    : Expressions.createCast(translated, TypeMapping.toDescriptor(node.getType()))),
            Simplifier::simplifyExpression);
    try {
      validateExpression(expression);
    } catch (KeelsonException e) {
      // Arguments precede their call, so this reports the innermost call that fails.
      for (TranslatedCall call : calls) {
        reportErrors(
            call.position(), () -> validateExpression(versions.markExpression(call.expression())));
      }
      throw e;
    }
    return expression;
  }

  /**
   * Returns whether a translated expression has a number as the common type of text and numbers.
   */
  public boolean mixesTextWithNumbers() {
    return mixesTextWithNumbers;
  }

  private static boolean hasTextBranch(RexCall call) {
    return (ExactRexBuilder.isImplicitCast(call) || call.isA(SELECTION_KINDS))
        && call.getOperands().stream()
            .anyMatch(operand -> SqlTypeUtil.isCharacter(operand.getType()));
  }

  /** Runs {@code action}, and adds {@code position} to an error that has none. */
  public <T> T reportErrors(SqlParserPos position, Supplier<T> action) {
    try {
      return action.get();
    } catch (SqlException e) {
      throw e;
    } catch (KeelsonException e) {
      throw query.createError(
          e.getErrorCode(), position.getLineNum(), position.getColumnNum(), e.getMessage(), e);
    }
  }

  /** Some translations repeat an argument, which is exponential if such calls are nested. */
  private static Expression checkGrowth(Expression call, List<Expression> arguments) {
    long repeatedBytes =
        call.getSerializedSize()
            - arguments.stream()
                .mapToLong(argument -> argument.getSerializedSize() + MAX_CAST_BYTES)
                .sum();
    if (repeatedBytes > MAX_REPEATED_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "A nested call repeats %d bytes of its arguments in the plan; expected at most %d"
              .formatted(repeatedBytes, MAX_REPEATED_BYTES));
    }
    return call;
  }

  private Expression validateExpression(Expression expression) {
    return versions.applyWithKernels(expression, this::bindKernels);
  }

  private Expression bindKernels(Expression expression) {
    if (expression.hasCall()) {
      new ExpressionCompiler(userClassLoader).compileProjection(List.of(expression));
    }
    return expression;
  }

  private Expression translateNode(
      RexNode node, Scope scope, Guard guard, List<TranslatedCall> calls) {
    Cancellation.checkInterrupt();
    return switch (node) {
      case RexLiteral literal -> LiteralTranslator.translateLiteral(literal);
      case RexInputRef _ -> scope.resolveReference(node, guard);
      case RexCall call when RexNodes.findOperation(call) instanceof Operation.Tag ->
          translateNode(call.getOperands().getFirst(), scope, guard, calls);
      case RexCall call when RexNodes.findOperation(call) != null ->
          scope.resolveReference(node, guard);
      case RexFieldAccess access ->
          Expressions.createCall(
              BuiltInScalar.FIELD,
              TypeMapping.toDescriptor(access.getType()),
              translateNode(access.getReferenceExpr(), scope, guard, calls),
              Expressions.createLiteral(access.getField().getIndex(), Expressions.INTEGER));
      case RexCall call when call.getKind() == SqlKind.SEARCH ->
          translateNode(
              RexUtil.expandSearch(new RexBuilder(TypeMapping.TYPE_FACTORY), null, call),
              scope,
              guard,
              calls);
      case RexCall call -> {
        mixesTextWithNumbers |= SqlTypeUtil.isNumeric(call.getType()) && hasTextBranch(call);
        List<Expression> arguments = new ArrayList<>();
        for (RexNode operand : call.getOperands()) {
          // A comparison needs no common type, to which a conversion could fail.
          boolean skipsCast =
              Comparisons.isComparison(call.getKind()) && ExactRexBuilder.isImplicitCast(operand);
          Expression argument =
              translateNode(
                  skipsCast ? ((RexCall) operand).getOperands().getFirst() : operand,
                  scope,
                  guard.enterOperand(call.getKind(), arguments),
                  calls);
          if (Guard.isDecidingOperand(call.getKind(), arguments.size())
              && !Expressions.isDeterministic(argument)) {
            argument =
                scope.prepareGuardOperand(
                    versions.markExpression(argument),
                    guard.enterOperand(call.getKind(), arguments),
                    call.getOperands().subList(arguments.size() + 1, call.getOperands().size()));
          }
          arguments.add(argument);
        }
        Expression expression =
            reportErrors(
                call.getParserPosition(),
                () -> checkGrowth(callTranslator.translateCall(call, arguments), arguments));
        calls.add(new TranslatedCall(expression, call.getParserPosition()));
        yield expression;
      }
      default ->
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED,
              "Expressions of kind %s are not supported".formatted(node.getKind()));
    };
  }
}
