package dev.keelson.planner.logical;

import java.util.HashMap;
import java.util.Map;

/** A property of logical nodes that is derived from their inputs, once per node. */
public abstract class NodeAnalysis<T> {
  private final Map<LogicalNode, T> results = new HashMap<>();

  public final T getResult(LogicalNode node) {
    T result = results.get(node);
    if (result == null) {
      result = computeResult(node);
      results.put(node, result);
    }
    return result;
  }

  protected abstract T computeResult(LogicalNode node);
}
