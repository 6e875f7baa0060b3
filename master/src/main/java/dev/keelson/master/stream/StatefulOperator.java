package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.List;

/**
 * An operator of a stream plan that has state in checkpoints.
 *
 * @param nodeIndex its index in the fragment of {@code stage}
 */
public record StatefulOperator(Stage stage, int nodeIndex) {
  /** Lists the operators in the order of a checkpoint: by stage, and consumers first. */
  static List<StatefulOperator> listOperators(StreamPlan plan) {
    List<StatefulOperator> operators = new ArrayList<>();
    for (Stage stage : plan.getStagesList()) {
      for (int nodeIndex = stage.getFragment().getNodesCount() - 1; nodeIndex >= 0; nodeIndex--) {
        operators.add(new StatefulOperator(stage, nodeIndex));
      }
    }
    operators.removeIf(operator -> operator.getId().isEmpty());
    return operators;
  }

  static List<String> listIds(StreamPlan plan) {
    return listOperators(plan).stream().map(StatefulOperator::getId).toList();
  }

  public static List<String> listIds(StreamCheckpoint checkpoint) {
    return checkpoint.getOperatorsList().stream()
        .map(store -> getOperatorId(store.getOperatorId()))
        .distinct()
        .toList();
  }

  /** An operator's stores have the ids {@code OPERATOR_ID/INDEX}. */
  static String getOperatorId(String storeId) {
    return storeId.substring(0, storeId.indexOf('/'));
  }

  /** An id is the operator's kind, a digest and, for a repeated operator, a counter. */
  static String getKind(String operatorId) {
    return operatorId.replaceFirst("-\\p{XDigit}{16}(-\\d+)?$", "");
  }

  String getId() {
    return getNode().getStream().getOperatorId();
  }

  /** Returns whether both operators store rows of the same types under the same keys. */
  boolean hasSameLayout(StatefulOperator other) {
    StreamNode node = getNode().getStream();
    StreamNode otherNode = other.getNode().getStream();
    return getKind(getId()).equals(getKind(other.getId()))
        && node.getKindCase() == otherNode.getKindCase()
        && node.getIncremental().getInputsList().equals(otherNode.getIncremental().getInputsList())
        && listInputTypes().equals(other.listInputTypes());
  }

  /** Returns a phrase for error messages, such as "aggregation in totals". */
  String formatDescription() {
    String operation =
        switch (getKind(getId())) {
          case "aggregate" -> getNode().getStream().hasDistinct() ? "DISTINCT" : "aggregation";
          case "session" -> "session window";
          case "window" -> "window function";
          case "top-rank" -> "deduplication or top-N";
          case "sort" -> "LIMIT";
          case "join" -> "join";
          case "buffer", "finalize" -> "buffer of rows that are not yet final";
          default -> "operator";
        };
    return stage.getName().isEmpty() ? operation : operation + " in " + stage.getName();
  }

  private List<List<TypeDescriptor>> listInputTypes() {
    return getNode().getInputNodesList().stream()
        .map(input -> stage.getFragment().getNodes(input).getOutputTypesList())
        .toList();
  }

  private PlanNode getNode() {
    return stage.getFragment().getNodes(nodeIndex);
  }
}
