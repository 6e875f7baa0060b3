package dev.keelson.planner.logical;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * The DAG of nodes that {@code roots} read. In a job's plan the roots are its sinks and results,
 * and every aggregation is in the SINGLE step.
 */
public record LogicalPlan(List<LogicalNode> roots) {
  /**
   * Encoding copies a shared expression for each use, and decoding takes up to twelve times the
   * bytes. Neither can be interrupted.
   */
  private static final long MAX_ENCODED_BYTES = Runtime.getRuntime().maxMemory() / 40;

  public LogicalPlan {
    roots = List.copyOf(roots);
  }

  /** Returns one node per entry of {@code fragment}, in the same order. */
  public static List<LogicalNode> decodeNodes(Fragment fragment) {
    List<LogicalNode> nodes = new ArrayList<>();
    for (PlanNode node : fragment.getNodesList()) {
      List<LogicalNode> inputs = node.getInputNodesList().stream().map(nodes::get).toList();
      nodes.add(new LogicalNode(node.toBuilder().clearInputNodes().build(), inputs));
    }
    return nodes;
  }

  /** Returns the nodes in a reproducible order in which inputs precede their consumers. */
  public List<LogicalNode> listNodes() {
    record Frame(LogicalNode node, Iterator<LogicalNode> inputs) {}
    List<LogicalNode> nodes = new ArrayList<>();
    Set<LogicalNode> visitedNodes = new HashSet<>();
    Deque<Frame> stack = new ArrayDeque<>();
    for (LogicalNode root : roots) {
      if (visitedNodes.add(root)) {
        stack.push(new Frame(root, root.getInputs().iterator()));
      }
      while (!stack.isEmpty()) {
        Frame frame = stack.getFirst();
        if (!frame.inputs().hasNext()) {
          nodes.add(stack.pop().node());
          continue;
        }
        LogicalNode input = frame.inputs().next();
        if (visitedNodes.add(input)) {
          stack.push(new Frame(input, input.getInputs().iterator()));
        }
      }
    }
    return nodes;
  }

  /** Returns a plan of new nodes, and reports each original with its copy to {@code listener}. */
  public LogicalPlan copyPlan(BiConsumer<LogicalNode, LogicalNode> listener) {
    List<LogicalNode> nodes = listNodes();
    List<LogicalNode> copies = decodeNodes(encodeFragment());
    for (int index = 0; index < nodes.size(); index++) {
      listener.accept(nodes.get(index), copies.get(index).setName(nodes.get(index).getName()));
    }
    return new LogicalPlan(roots.stream().map(root -> copies.get(nodes.indexOf(root))).toList());
  }

  /** Returns the edges that leave each node. */
  public Consumers findConsumers() {
    Map<LogicalNode, List<Edge>> edges = new LinkedHashMap<>();
    for (LogicalNode node : listNodes()) {
      for (int inputIndex = 0; inputIndex < node.getInputs().size(); inputIndex++) {
        edges
            .computeIfAbsent(node.getInput(inputIndex), _ -> new ArrayList<>())
            .add(new Edge(node, inputIndex));
      }
    }
    return node -> edges.getOrDefault(node, List.of());
  }

  /** Returns the nodes in the order of {@link #listNodes}. */
  public Fragment encodeFragment() {
    Fragment.Builder fragment = Fragment.newBuilder();
    Map<LogicalNode, Integer> nodeIndexes = new HashMap<>();
    long byteCount = 0;
    for (LogicalNode node : listNodes()) {
      byteCount += Integer.toUnsignedLong(node.getOperator().getSerializedSize());
      if (byteCount > MAX_ENCODED_BYTES) {
        throw new KeelsonException(
            ErrorCode.LIMIT_EXCEEDED,
            "The plan's operators exceed the %d bytes that the leader's --memory allows"
                .formatted(MAX_ENCODED_BYTES));
      }
      PlanNode.Builder operator = node.getOperator().toBuilder();
      for (LogicalNode input : node.getInputs()) {
        operator.addInputNodes(Objects.requireNonNull(nodeIndexes.get(input)));
      }
      nodeIndexes.put(node, fragment.getNodesCount());
      fragment.addNodes(operator);
    }
    return fragment.build();
  }

  /** Input {@code inputIndex} of {@code consumer}. */
  public record Edge(LogicalNode consumer, int inputIndex) {
    public LogicalNode getInput() {
      return consumer.getInput(inputIndex);
    }

    public void setInput(LogicalNode input) {
      consumer.setInput(inputIndex, input);
    }
  }

  /** The edges of a plan at the time of {@link #findConsumers}. */
  public interface Consumers {
    List<Edge> getEdges(LogicalNode node);

    default boolean isShared(LogicalNode node) {
      return getEdges(node).size() > 1;
    }
  }
}
