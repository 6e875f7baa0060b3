package dev.keelson.planner.job;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.ResultFile;
import dev.keelson.execution.Operator;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.execution.memory.TaskMemory;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.ComputedResults;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.PlanNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Runs a small query of the catalog on the planning thread, so that it needs no worker. */
final class MetadataExecution {
  /** None of these operators emits more rows than it reads. */
  private static final Set<PlanNode.KindCase> OPERATORS =
      Set.of(
          PlanNode.KindCase.VALUES,
          PlanNode.KindCase.PROJECT,
          PlanNode.KindCase.AGGREGATE,
          PlanNode.KindCase.SORT,
          PlanNode.KindCase.RESULT);

  private static final int MAX_MEMORY_BYTES = 16 << 20;
  private static final int MAX_RESULT_BYTES = 2 << 20;

  private MetadataExecution() {}

  /** Returns nothing if workers must run the optimized {@code plan}, or report its error. */
  static Optional<ComputedResults> computeResults(LogicalPlan plan) {
    if (!plan.listNodes().stream()
        .allMatch(
            node ->
                OPERATORS.contains(node.getKind()) && Nodes.isDeterministic(node.getOperator()))) {
      return Optional.empty();
    }
    ComputedResults.Builder results = ComputedResults.newBuilder();
    try {
      plan.roots().forEach(root -> addResult(root, results));
      return Optional.of(results.build());
    } catch (KeelsonException _) {
      Cancellation.checkInterrupt();
      return Optional.empty();
    }
  }

  private static void addResult(LogicalNode root, ComputedResults.Builder results) {
    ByteString.Output content = ByteString.newOutput();
    ResultFile.Writer writer = new ResultFile.Writer(content);
    Operator output =
        (_, batch) -> {
          writer.addSmallBlocks(batch);
          if (writer.getByteCount() > MAX_RESULT_BYTES) {
            throw new KeelsonException(
                ErrorCode.LIMIT_EXCEEDED,
                "The result has more than %d bytes".formatted(MAX_RESULT_BYTES));
          }
        };
    TaskMemory memory =
        new MemoryManager(MAX_MEMORY_BYTES, 1).createTaskMemory(MemoryManager.TaskKind.BATCH);
    try (TaskContext task =
            new TaskContext(
                JobSettings.getDefaultInstance(),
                MetadataExecution.class.getClassLoader(),
                memory,
                Path.of(System.getProperty("java.io.tmpdir")));
        FragmentRunner runner =
            new FragmentRunner(
                new LogicalPlan(List.of(root)).encodeFragment(), 0, task, _ -> output, null)) {
      runner.runToCompletion((_, _) -> {});
    }
    writer.finish();
    results.addFiles(content.toByteString()).addRowCounts(writer.getRowCount());
  }
}
