package dev.keelson.execution.join;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.BatchSource;
import dev.keelson.execution.OperatorContext;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * The reduced build batches of a join, over which a {@link JoinTableBuilder} makes several passes.
 */
final class BuildBatches {
  @FunctionalInterface
  interface Visitor {
    /** Receives a batch whose rows have the indexes from {@code firstRow} on. */
    void visitBatch(RowBatch batch, int firstRow);
  }

  private final BatchSource source;
  private final OperatorContext context;
  private final ParallelLoop.Runner runner;

  /** Empty unless several threads can visit the batches. */
  private final List<RowBatch> batches;

  private BuildBatches(
      BatchSource source,
      List<RowBatch> batches,
      ParallelLoop.Runner runner,
      OperatorContext context) {
    this.source = source;
    this.batches = batches;
    this.runner = runner;
    this.context = context;
  }

  static BuildBatches forOneThread(BatchSource source, OperatorContext context) {
    return new BuildBatches(source, List.of(), ParallelLoop.Runner.SERIAL, context);
  }

  static BuildBatches forSeveralThreads(
      List<RowBatch> batches, ParallelLoop.Runner runner, OperatorContext context) {
    return new BuildBatches(output -> batches.forEach(output::addBatch), batches, runner, context);
  }

  boolean isParallel() {
    return !batches.isEmpty();
  }

  /** Visits the batches on the calling thread. */
  void visitInOrder(Visitor visitor) {
    int[] nextRow = {0};
    source.emitBatches(
        batch -> {
          // Only the task's own thread may use its context.
          if (!isParallel()) {
            context.checkCancellation();
          }
          visitor.visitBatch(batch, nextRow[0]);
          nextRow[0] += batch.getRowCount();
        });
  }

  /**
   * Visits the batches with one visitor per thread. They are in order unless {@link #isParallel}.
   */
  void visitConcurrently(Supplier<Visitor> visitorFactory) {
    if (!isParallel()) {
      visitInOrder(visitorFactory.get());
      return;
    }
    int[] firstRows = new int[batches.size()];
    for (int index = 1; index < firstRows.length; index++) {
      firstRows[index] = firstRows[index - 1] + batches.get(index - 1).getRowCount();
    }
    runLoop(
        batches.size(),
        () -> {
          Visitor visitor = visitorFactory.get();
          return index -> visitor.visitBatch(batches.get(index), firstRows[index]);
        });
  }

  void runLoop(int iterationCount, Supplier<IntConsumer> bodyFactory) {
    context.checkCancellation();
    runner.runLoop(new ParallelLoop(iterationCount, bodyFactory));
  }
}
