package dev.keelson.planner.stream;

import dev.keelson.planner.logical.LogicalNode;
import java.util.HashMap;
import java.util.Map;

/** A property of logical nodes that is derived from their inputs, once per node. */
abstract class NodeAnalysis<T> {
  private final Map<LogicalNode, T> results = new HashMap<>();

  final T getResult(LogicalNode node) {
    T result = results.get(node);
    if (result == null) {
      result = computeResult(node);
      results.put(node, result);
    }
    return result;
  }

  abstract T computeResult(LogicalNode node);
}
