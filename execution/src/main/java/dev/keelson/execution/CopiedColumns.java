package dev.keelson.execution;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes group boundaries through an operator that emits the output of each row before it receives
 * the next batch.
 *
 * @param sources for each output column, the column of input 0 that it equals, or -1
 */
public record CopiedColumns(List<Integer> sources) {
  public static CopiedColumns ofProject(ProjectNode node) {
    return new CopiedColumns(
        node.getProjectionsList().stream()
            .map(value -> value.hasColumnIndex() ? value.getColumnIndex() : -1)
            .toList());
  }

  /** Returns the probe columns of a join that emits no unmatched build rows. */
  public static CopiedColumns ofJoin(JoinNode node, int probeColumnCount) {
    List<Integer> sources = new ArrayList<>();
    for (int column : node.getOutputColumnsList()) {
      int keyIndex = node.getBuildKeyColumnsList().indexOf(column - probeColumnCount);
      if (keyIndex >= 0 && node.getType() == JoinNode.Type.INNER) {
        sources.add(node.getProbeKeyColumns(keyIndex));
      } else {
        sources.add(column < probeColumnCount ? column : -1);
      }
    }
    return new CopiedColumns(sources);
  }

  public List<Integer> findGroupingColumns(BatchConsumer output) {
    return output.getGroupingColumns().stream()
        .map(sources::get)
        .filter(source -> source >= 0)
        .toList();
  }

  public void finishGroups(List<Integer> inputColumns, BatchConsumer output) {
    if (sources.containsAll(inputColumns)) {
      output.finishGroups(inputColumns.stream().map(sources::indexOf).toList());
    }
  }
}
