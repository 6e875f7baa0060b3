package dev.keelson.planner.dialect;

import static dev.keelson.planner.dialect.TrinoType.getType;
import static dev.keelson.planner.dialect.ZeroSigns.NO_ZERO;
import static dev.keelson.planner.dialect.ZeroSigns.POSITIVE;
import static dev.keelson.planner.dialect.ZeroSigns.UNKNOWN;
import static dev.keelson.planner.logical.Nodes.concatenate;
import static java.util.Collections.nCopies;

import com.google.common.collect.Streams;
import dev.keelson.columnar.Cancellation;
import dev.keelson.planner.dialect.ZeroSigns.SignedValue;
import dev.keelson.planner.expression.DialectOperator;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.BoundRelation.Aggregate;
import dev.keelson.planner.relational.BoundRelation.Filter;
import dev.keelson.planner.relational.BoundRelation.Join;
import dev.keelson.planner.relational.BoundRelation.LateralJoin;
import dev.keelson.planner.relational.BoundRelation.Project;
import dev.keelson.planner.relational.BoundRelation.Recursion;
import dev.keelson.planner.relational.BoundRelation.RecursionRows;
import dev.keelson.planner.relational.BoundRelation.Scan;
import dev.keelson.planner.relational.BoundRelation.SetOperation;
import dev.keelson.planner.relational.BoundRelation.Shared;
import dev.keelson.planner.relational.BoundRelation.Sort;
import dev.keelson.planner.relational.BoundRelation.TemporalJoin;
import dev.keelson.planner.relational.BoundRelation.TimeWindows;
import dev.keelson.planner.relational.BoundRelation.Unnest;
import dev.keelson.planner.relational.BoundRelation.Values;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;

/**
 * Propagates {@link ZeroSigns} through one query, and passes them to the calls whose results depend
 * on them; see journal/trino-dialect.md.
 */
final class ZeroSignRewriter {
  enum Consumers {
    TEXT("STRICT_FORMAT", "FORMAT_STRING", "VALUE_TO_JSON"),
    MATH("DIVIDE", "power", "ATAN2");

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final Set<String> operations;

    Consumers(String... operations) {
      this.operations = Set.of(operations);
    }
  }

  /** {@code signs} has a constant for each field. */
  record SignedRelation(BoundRelation relation, List<RexNode> signs) {}

  /** A sign repeats operands, which is exponential in nested divisors. */
  private static final int MAX_SIGN_NODE_COUNT = 500;

  private final Consumers consumers;
  private final Function<Scan, List<RexNode>> scanSigns;

  /** The translator compares the references to an item of WITH by identity. */
  private final IdentityHashMap<BoundRelation, Map<List<RexNode>, SignedRelation>> results =
      new IdentityHashMap<>();

  ZeroSignRewriter(Consumers consumers, Function<Scan, List<RexNode>> scanSigns) {
    this.consumers = consumers;
    this.scanSigns = scanSigns;
  }

  SignedRelation rewriteRelation(BoundRelation relation, List<RexNode> parameterSigns) {
    List<RexNode> key = relation instanceof Shared ? List.of() : parameterSigns;
    Map<List<RexNode>, SignedRelation> cache =
        results.computeIfAbsent(relation, _ -> new HashMap<>());
    SignedRelation result = cache.get(key);
    if (result == null) {
      result = computeRelation(relation, key);
      cache.put(key, result);
    }
    return result;
  }

  private SignedRelation computeRelation(BoundRelation relation, List<RexNode> parameterSigns) {
    List<BoundRelation> inputs = new ArrayList<>();
    List<List<RexNode>> inputSigns = new ArrayList<>();
    for (BoundRelation input :
        switch (relation) {
          case Shared shared -> List.of(shared.getDefinition());
          case Recursion recursion -> List.of(recursion.anchor(), recursion.step());
          case TemporalJoin join -> List.of(join.left(), new Scan(join.table(), Optional.empty()));
          default -> relation.listInputs();
        }) {
      SignedRelation result = rewriteRelation(input, parameterSigns);
      inputs.add(result.relation());
      inputSigns.add(result.signs());
    }
    List<RexNode> signs = inputSigns.stream().flatMap(List::stream).toList();
    Scope scope = new Scope(signs, parameterSigns);
    return switch (relation) {
      case Scan scan -> new SignedRelation(scan, scanSigns.apply(scan));
      case RecursionRows rows -> new SignedRelation(rows, nCopies(rows.types().size(), UNKNOWN));
      case Shared shared ->
          new SignedRelation(new Shared(shared.getName(), inputs.getFirst()), signs);
      case Values values -> {
        List<List<SignedValue>> rows = values.rows().stream().map(scope::rewriteAll).toList();
        yield new SignedRelation(
            new Values(values.types(), rows.stream().map(ZeroSignRewriter::listValues).toList()),
            mergeRows(rows.stream().map(ZeroSignRewriter::listSigns).toList()));
      }
      case Project project -> {
        List<SignedValue> outputs = scope.rewriteAll(project.outputs());
        yield new SignedRelation(
            new Project(inputs.getFirst(), listValues(outputs)), listSigns(outputs));
      }
      case Filter filter ->
          new SignedRelation(
              new Filter(inputs.getFirst(), scope.rewriteValue(filter.condition()).value()), signs);
      case Aggregate aggregate -> {
        List<SignedValue> keys = scope.rewriteAll(aggregate.keys());
        List<SignedValue> calls = scope.rewriteAll(aggregate.calls());
        yield new SignedRelation(
            new Aggregate(
                inputs.getFirst(),
                listValues(keys),
                aggregate.groupingSets(),
                calls.stream().map(call -> (RexCall) call.value()).toList()),
            listSigns(concatenate(keys, calls)));
      }
      case Join join ->
          new SignedRelation(
              new Join(
                  join.type(),
                  inputs.getFirst(),
                  join.leftFieldCount(),
                  inputs.getLast(),
                  scope.rewriteValue(join.condition()).value(),
                  join.isAsOf()),
              signs);
      case TemporalJoin join ->
          new SignedRelation(
              new TemporalJoin(
                  join.type(),
                  inputs.getFirst(),
                  join.table(),
                  scope.rewriteValue(join.time()).value(),
                  scope.rewriteValue(join.condition()).value()),
              signs);
      case LateralJoin join -> {
        List<SignedValue> arguments = scope.rewriteAll(join.arguments());
        SignedRelation right = rewriteRelation(join.right(), listSigns(arguments));
        yield new SignedRelation(
            new LateralJoin(
                join.type(), inputs.getFirst(), right.relation(), listValues(arguments)),
            concatenate(signs, right.signs()));
      }
      case SetOperation operation ->
          new SignedRelation(
              new SetOperation(
                  operation.kind(),
                  operation.keepsDuplicates(),
                  inputs.getFirst(),
                  inputs.getLast()),
              mergeRows(inputSigns));
      case Recursion recursion ->
          new SignedRelation(
              new Recursion(
                  recursion.id(), inputs.getFirst(), inputs.getLast(), recursion.isDistinct()),
              mergeRows(inputSigns));
      case Sort sort ->
          new SignedRelation(
              new Sort(
                  inputs.getFirst(),
                  listValues(scope.rewriteAll(sort.keys())),
                  sort.orders(),
                  sort.offset(),
                  sort.limit()),
              signs);
      case TimeWindows windows ->
          new SignedRelation(
              new TimeWindows(
                  windows.kind(),
                  inputs.getFirst(),
                  windows.inputFieldCount(),
                  windows.timeField(),
                  windows.boundType(),
                  windows.keyFields(),
                  windows.intervals()),
              concatenate(signs, List.of(NO_ZERO, NO_ZERO)));
      case Unnest unnest -> rewriteUnnest(unnest, scope.rewriteAll(unnest.collections()));
    };
  }

  private static SignedRelation rewriteUnnest(Unnest unnest, List<SignedValue> collections) {
    List<RexNode> signs = new ArrayList<>();
    for (SignedValue collection : collections) {
      List<TrinoType> fields = getType(collection.value()).components();
      if (fields.size() == 1 && fields.getFirst().kind() == TrinoKind.ROW && unnest.expandsRows()) {
        fields = fields.getFirst().components();
      }
      signs.addAll(nCopies(fields.size(), ZeroSigns.toConstant(collection.sign())));
    }
    if (unnest.hasOrdinality()) {
      signs.add(NO_ZERO);
    }
    return new SignedRelation(
        new Unnest(listValues(collections), unnest.expandsRows(), unnest.hasOrdinality()), signs);
  }

  private static List<RexNode> mergeRows(List<List<RexNode>> rows) {
    return rows.stream()
        .reduce(
            (left, right) ->
                Streams.zip(
                        left.stream(),
                        right.stream(),
                        (first, second) -> ZeroSigns.mergeSigns(List.of(first, second)))
                    .toList())
        .orElseThrow();
  }

  private static List<RexNode> listValues(List<SignedValue> values) {
    return values.stream().map(SignedValue::value).toList();
  }

  private static List<RexNode> listSigns(List<SignedValue> values) {
    return values.stream().map(value -> ZeroSigns.toConstant(value.sign())).toList();
  }

  /** The signs of the fields of one operator's input, or of the columns of a closure. */
  private final class Scope {
    private final List<RexNode> fieldSigns;
    private final List<RexNode> parameterSigns;

    Scope(List<RexNode> fieldSigns, List<RexNode> parameterSigns) {
      this.fieldSigns = fieldSigns;
      this.parameterSigns = parameterSigns;
    }

    List<SignedValue> rewriteAll(List<? extends RexNode> nodes) {
      List<SignedValue> values = new ArrayList<>();
      for (RexNode node : nodes) {
        values.add(rewriteValue(node));
      }
      return values;
    }

    SignedValue rewriteValue(RexNode node) {
      Cancellation.checkInterrupt();
      SignedValue result =
          switch (node) {
            case RexLiteral _ ->
                new SignedValue(
                    node,
                    Calls.findNumber(node)
                        .map(number -> ZeroSigns.getLiteralSign(number.doubleValue()))
                        .orElse(NO_ZERO));
            case RexInputRef field -> new SignedValue(node, fieldSigns.get(field.getIndex()));
            case RexFieldAccess access -> {
              SignedValue row = rewriteValue(access.getReferenceExpr());
              yield new SignedValue(
                  Calls.selectField(row.value(), access.getField().getIndex()), row.sign());
            }
            case RexCall call ->
                call.operandCount() > 0
                        && RexUtil.isCallTo(call.getOperands().getFirst(), DialectOperator.CLOSURE)
                    ? rewriteClosureCall(call)
                    : rewriteCall(call);
            default -> new SignedValue(node, UNKNOWN);
          };
      if (!ZeroSigns.hasFloatingPoint(node)) {
        return new SignedValue(result.value(), NO_ZERO);
      }
      return result.sign().nodeCount() <= MAX_SIGN_NODE_COUNT
              && RexNodes.isDeterministic(result.sign())
          ? result
          : new SignedValue(result.value(), UNKNOWN);
    }

    private SignedValue rewriteCall(RexCall original) {
      List<SignedValue> operands = rewriteAll(original.getOperands());
      RexCall call = original.clone(original.getType(), listValues(operands));
      return switch (RexNodes.findOperation(call)) {
        case Operation.Tag _ -> new SignedValue(call, operands.getFirst().sign());
        case Operation.Parameter(int index) -> new SignedValue(call, parameterSigns.get(index));
        case Operation.Aggregation aggregation ->
            new SignedValue(call, ZeroSigns.deriveAggregateSign(aggregation.function(), operands));
        case Operation.WindowFunction window ->
            new SignedValue(
                call,
                ZeroSigns.deriveAggregateSign(
                    window.function(),
                    operands.subList(
                        window.partitionKeyCount() + window.orders().size(), operands.size())));
        case Operation.Subquery subquery -> {
          SignedRelation query =
              rewriteRelation(
                  subquery.relation(),
                  listSigns(operands.subList(subquery.comparedCount(), operands.size())));
          yield new SignedValue(
              RexNodes.createCall(
                  call.getParserPosition(),
                  call.getType(),
                  new Operation.Subquery(
                      subquery.kind(), query.relation(), subquery.comparedCount(), subquery.tag()),
                  call.getOperands()),
              ZeroSigns.mergeSigns(query.signs()));
        }
        case null -> rewriteScalarCall(call, operands);
      };
    }

    private SignedValue rewriteScalarCall(RexCall call, List<SignedValue> allOperands) {
      if (RexUtil.isCallTo(call, DialectOperator.CLOSURE_COLUMN)) {
        return new SignedValue(
            call, fieldSigns.get(RexLiteral.intValue(call.getOperands().getFirst())));
      }
      boolean hasOperationName = Calls.isCall(call, BuiltInScalar.IEEE_MATH);
      String operation =
          hasOperationName
              ? Calls.findString(call.getOperands().getFirst()).orElseThrow()
              : call.getOperator().getName().replace("$", "");
      List<SignedValue> operands =
          allOperands.subList(hasOperationName ? 1 : 0, allOperands.size());
      return new SignedValue(
          consumers.operations.contains(operation) ? passSigns(operation, call, operands) : call,
          ZeroSigns.hasFloatingPoint(call)
              ? ZeroSigns.deriveScalarSign(operation, call, operands)
              : NO_ZERO);
    }

    private RexNode passSigns(String operation, RexCall call, List<SignedValue> operands) {
      Calls calls = new Calls(call.getParserPosition());
      if (consumers == Consumers.TEXT) {
        return call.clone(
            call.getType(),
            operands.stream()
                .map(
                    operand ->
                        ZeroSigns.toExpression(operand.sign()).equals(POSITIVE)
                            ? operand.value()
                            : calls.createCall(
                                BuiltInScalar.SIGNED_ZERO,
                                getType(operand.value()),
                                operand.value(),
                                operand.sign()))
                .toList());
      }
      SignedValue left = operands.getFirst();
      SignedValue right = operands.getLast();
      RexNode leftSign =
          operation.equals("DIVIDE") ? POSITIVE : ZeroSigns.toExpression(left.sign());
      RexNode rightSign =
          operation.equals("power") ? POSITIVE : ZeroSigns.toExpression(right.sign());
      return leftSign.equals(POSITIVE) && rightSign.equals(POSITIVE)
          ? call
          : calls.createCall(
              BuiltInScalar.SIGNED_MATH,
              getType(call),
              Calls.createString(operation),
              left.value(),
              right.value(),
              leftSign,
              rightSign);
    }

    /** The body's columns have the signs of the later operands, but reduce's state comes first. */
    private SignedValue rewriteClosureCall(RexCall original) {
      RexCall closure = (RexCall) original.getOperands().getFirst();
      List<SignedValue> operands =
          rewriteAll(original.getOperands().subList(1, original.operandCount()));
      List<RexNode> signs = listSigns(operands);
      boolean isReduction = Calls.isCall(original, BuiltInScalar.ARRAY_REDUCE);
      List<RexNode> columnSigns =
          isReduction
              ? concatenate(List.of(UNKNOWN, signs.getFirst()), signs.subList(2, signs.size()))
              : signs;
      SignedValue body =
          new Scope(columnSigns, List.of()).rewriteValue(closure.getOperands().getFirst());
      Function<RexNode, List<RexNode>> listArguments =
          value ->
              concatenate(
                  List.of(closure.clone(closure.getType(), List.of(value))), listValues(operands));

      RexNode sign = ZeroSigns.toConstant(body.sign());
      if (isReduction) {
        sign = ZeroSigns.mergeSigns(List.of(signs.get(1), sign));
      } else if (Calls.isCall(original, BuiltInScalar.ARRAY_FILTER)) {
        sign = signs.getFirst();
      } else if (Calls.isCall(original, BuiltInScalar.TRY) && body.sign() instanceof RexCall) {
        sign = original.clone(UNKNOWN.getType(), listArguments.apply(body.sign()));
      }
      return new SignedValue(
          original.clone(original.getType(), listArguments.apply(body.value())), sign);
    }
  }
}
