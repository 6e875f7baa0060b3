package dev.keelson.planner.stage;

import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.planner.ExchangeLayout;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The values whose hash gives a row's partition, in hash order.
 *
 * @param keys per value, the columns that hold it; none if it has been projected away
 */
record HashKeys(List<Set<Integer>> keys) {
  static final HashKeys NONE = new HashKeys(List.of());

  static HashKeys ofColumns(List<Integer> columns) {
    return new HashKeys(columns.stream().map(Set::of).toList());
  }

  static HashKeys decodeKeys(List<ExchangeLayout.Key> keys) {
    return new HashKeys(keys.stream().map(key -> Set.copyOf(key.getColumnsList())).toList());
  }

  List<ExchangeLayout.Key> encodeKeys() {
    return keys.stream()
        .map(key -> ExchangeLayout.Key.newBuilder().addAllColumns(new TreeSet<>(key)).build())
        .toList();
  }

  /** Returns one column per key. The keys must be known. */
  List<Integer> listColumns() {
    return keys.stream().map(Collections::min).toList();
  }

  /** Returns whether the row's columns determine its partition. */
  boolean isKnown() {
    return !keys.isEmpty() && keys.stream().noneMatch(Set::isEmpty);
  }

  /** Returns whether rows that agree on {@code columns} are in the same partition. */
  boolean isCoveredBy(List<Integer> columns) {
    return findPositions(columns).isPresent();
  }

  /** Returns, per key, its first position in {@code columns}, if all keys are among them. */
  Optional<List<Integer>> findPositions(List<Integer> columns) {
    List<Integer> positions = new ArrayList<>();
    for (Set<Integer> key : keys) {
      IntStream.range(0, columns.size())
          .filter(position -> key.contains(columns.get(position)))
          .findFirst()
          .ifPresent(positions::add);
    }
    return !keys.isEmpty() && positions.size() == keys.size()
        ? Optional.of(positions)
        : Optional.empty();
  }

  /** Returns whether rows that match in {@code join} have the same hash on both sides. */
  boolean matchesBuildKeys(JoinNode join, HashKeys buildKeys) {
    return !keys.isEmpty()
        && keys.size() == buildKeys.keys.size()
        && IntStream.range(0, keys.size())
            .allMatch(
                index ->
                    !Collections.disjoint(
                        findEqualColumns(keys.get(index), join, 0), buildKeys.keys.get(index)));
  }

  /** Combines two descriptions of the same values. Either may be {@link #NONE}. */
  HashKeys addEqualKeys(HashKeys other) {
    if (keys.isEmpty() || other.keys.isEmpty()) {
      return keys.isEmpty() ? other : this;
    }
    List<Set<Integer>> combinedKeys = new ArrayList<>();
    for (Set<Integer> key : keys) {
      Set<Integer> columns = new TreeSet<>(key);
      columns.addAll(other.keys.get(combinedKeys.size()));
      combinedKeys.add(columns);
    }
    return new HashKeys(combinedKeys);
  }

  /** Returns the keys in an output whose column i is input column {@code sources[i]}. */
  HashKeys mapToOutput(List<Integer> sources) {
    List<Set<Integer>> outputKeys = new ArrayList<>();
    for (Set<Integer> key : keys) {
      Set<Integer> columns = new TreeSet<>();
      IntStream.range(0, sources.size())
          .filter(column -> key.contains(sources.get(column)))
          .forEach(columns::add);
      outputKeys.add(columns);
    }
    return new HashKeys(outputKeys);
  }

  /** Returns the keys in the output of {@code node}, given these keys of one of its inputs. */
  HashKeys mapThrough(LogicalNode node, int inputIndex) {
    return switch (node.getKind()) {
      case PROJECT ->
          mapToOutput(
              node.getOperator().getProject().getProjectionsList().stream()
                  .map(HashKeys::getSourceColumn)
                  .toList());
      case AGGREGATE -> mapToOutput(node.getOperator().getAggregate().getKeyColumnsList());
      case UNNEST -> mapToOutput(Nodes.listRange(0, node.getColumnCount() - 2));
      case JOIN -> mapThroughJoin(node, inputIndex);
      case WINDOW, TOP_RANK, SORT, SUBTRACT -> this;
      default -> NONE;
    };
  }

  /** All integer types have one representation, so a cast between them keeps the hash. */
  private static int getSourceColumn(Expression projection) {
    if (Expressions.isCall(projection, BuiltInScalar.CAST) && isInteger(projection)) {
      Expression operand = Expressions.getArguments(projection).getFirst();
      return isInteger(operand) ? getSourceColumn(operand) : -1;
    }
    return projection.hasColumnIndex() ? projection.getColumnIndex() : -1;
  }

  private static boolean isInteger(Expression expression) {
    return Coercions.isInteger(Coercions.getType(expression));
  }

  private HashKeys mapThroughJoin(LogicalNode node, int inputIndex) {
    JoinNode join = node.getOperator().getJoin();
    if (Joins.emitsUnmatchedRows(join.getType(), 1 - inputIndex)) {
      // The padded NULLs of this input are in every partition.
      return NONE;
    }
    int probeCount = node.getInput(0).getColumnCount();
    List<Set<Integer>> joinKeys = new ArrayList<>();
    for (Set<Integer> key : keys) {
      Set<Integer> columns = new TreeSet<>();
      key.forEach(column -> columns.add(column + inputIndex * probeCount));
      if (join.getType() == JoinNode.Type.INNER) {
        findEqualColumns(key, join, inputIndex)
            .forEach(column -> columns.add(column + (1 - inputIndex) * probeCount));
      }
      joinKeys.add(columns);
    }
    return new HashKeys(joinKeys).mapToOutput(join.getOutputColumnsList());
  }

  /** Returns the columns of the other input that {@code join} equates with {@code key}. */
  static Set<Integer> findEqualColumns(Set<Integer> key, JoinNode join, int inputIndex) {
    Set<Integer> columns = new TreeSet<>();
    for (int keyIndex = 0; keyIndex < join.getProbeKeyColumnsCount(); keyIndex++) {
      if (key.contains(Joins.getKeyColumns(join, inputIndex).get(keyIndex))) {
        columns.add(Joins.getKeyColumns(join, 1 - inputIndex).get(keyIndex));
      }
    }
    return columns;
  }
}
