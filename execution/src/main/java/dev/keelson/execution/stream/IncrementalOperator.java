package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.StoredInput.KeySet;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.StateKeys;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.TimeBound;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the result of batch operators under changes of their inputs. Aggregations, joins, top-N
 * and window functions are all this operator, so a stream has the semantics of the batch code.
 *
 * <p>It buffers changes and applies those of one input at a time: it reads the stored rows of the
 * changed keys, evaluates the body before and after the change, and emits the difference.
 */
final class IncrementalOperator implements Operator {
  /** Keeps the tables of one evaluation in the cache, and little work for the barrier. */
  private static final int MIN_PENDING_ROW_LIMIT = 16_384;

  private static final class Input {
    final IncrementalNode.Input definition;
    final StoredInput stored;
    List<RowBatch> pendingBatches = new ArrayList<>();
    int pendingRowCount;
    long pendingBytes;

    /** Follows the stored rows that an evaluation reads, so that reading them is amortized. */
    long pendingRowLimit = MIN_PENDING_ROW_LIMIT;

    Input(IncrementalNode.Input definition, StoredInput stored) {
      this.definition = definition;
      this.stored = stored;
    }
  }

  private final IncrementalNode node;
  private final List<Input> inputs = new ArrayList<>();
  private final BodyFragment body;
  private final @Nullable BodyFragment reducer;
  private final List<DataType> outputTypes;
  private final BatchConsumer output;
  private final MemoryReservation reservation;
  private final LongSupplier horizonMicros;

  /**
   * Without keys, the result for an empty input may have a row, which is emitted once in the life
   * of the job. This store has a key once that has happened; the field is null once that is known.
   */
  private @Nullable KeyedStateStore startMarker;

  IncrementalOperator(
      OperatorSpecification specification, OperatorState state, LongSupplier horizonMicros) {
    this.horizonMicros = horizonMicros;
    node = specification.node().getStream().getIncremental();
    body = new BodyFragment(node.getBody(), specification.context());
    reducer =
        node.getReducer().isEmpty()
            ? null
            : new BodyFragment(node.getReducer(), specification.context());
    outputTypes = specification.outputTypes();
    output = specification.output();
    reservation = specification.context().createReservation("The rows of the changed keys");
    for (IncrementalNode.Input definition : node.getInputsList()) {
      List<DataType> types = specification.inputTypes().get(inputs.size());
      StoredInput stored =
          new StoredInput(
              definition.getIsChanging() ? Changes.removeWeightType(types) : types,
              definition.getKeyColumnsList().stream().mapToInt(Integer::intValue).toArray(),
              state::openStore);
      inputs.add(new Input(definition, stored));
    }
    if (inputs.size() == 1 && node.getInputs(0).getKeyColumnsCount() == 0) {
      startMarker = state.openStore(List.of(DataType.BIGINT));
    }
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    Input input = inputs.get(inputIndex);
    input.pendingBatches.add(batch);
    input.pendingRowCount += batch.getRowCount();
    input.pendingBytes += batch.getRetainedBytes();
    if (input.pendingRowCount >= input.pendingRowLimit
        || !reservation.tryResize(inputs.stream().mapToLong(each -> each.pendingBytes).sum())) {
      applyChanges(input);
    }
  }

  @Override
  public void flushOutput() {
    inputs.reversed().forEach(this::applyChanges);
  }

  private void emitInitialResult() {
    if (startMarker != null) {
      StateKeys key = StateKeys.encodeKeys(StoredInput.createConstantKeys(1));
      if (startMarker.addAbsentKeys(key, new int[1]) == 1) {
        body.evaluateBody(List.of(List.of()), rows -> emitRows(rows, Changes.INSERTION));
      }
      startMarker = null;
    }
  }

  private void applyChanges(Input input) {
    emitInitialResult();
    List<RowBatch> insertions = input.pendingBatches;
    List<RowBatch> deletions = List.of();
    input.pendingBatches = new ArrayList<>();
    input.pendingRowCount = 0;
    input.pendingBytes = 0;
    if (input.definition.getIsChanging()) {
      ChangeBuffer changes = new ChangeBuffer(input.stored.getTypes());
      insertions.forEach(changes::addChanges);
      insertions = changes.getRows(Changes.INSERTION);
      deletions = changes.getRows(Changes.DELETION);
    }
    if (!insertions.isEmpty() || !deletions.isEmpty()) {
      input.pendingRowLimit =
          Math.max(MIN_PENDING_ROW_LIMIT, evaluateKeys(input, insertions, deletions));
    }
  }

  /**
   * Applies changes, some keys at a time if necessary. Returns the count of stored rows it read.
   */
  private long evaluateKeys(Input input, List<RowBatch> insertions, List<RowBatch> deletions) {
    KeySet keys = input.stored.collectKeys(concatenateLists(insertions, deletions));
    List<List<RowBatch>> rows = new ArrayList<>();
    for (Input other : inputs) {
      boolean isUnused = other == input && input.definition.getIsLinear();
      Optional<List<RowBatch>> storedRows =
          isUnused ? Optional.of(List.of()) : other.stored.readRows(keys);
      if (storedRows.isEmpty()) {
        return evaluateHalf(input, keys, insertions, deletions, true)
            + evaluateHalf(input, keys, insertions, deletions, false);
      }
      rows.add(storedRows.get());
    }
    List<RowBatch> readBatches = rows.stream().flatMap(List::stream).toList();
    reservation.resize(readBatches.stream().mapToLong(RowBatch::getRetainedBytes).sum());
    if (input.definition.getIsLinear()) {
      evaluateChange(rows, input, deletions, Changes.DELETION);
      evaluateChange(rows, input, insertions, Changes.INSERTION);
      input.stored.appendChanges(keys, insertions, deletions);
    } else {
      List<RowBatch> oldRows = rows.get(inputs.indexOf(input));
      List<RowBatch> newRows = computeNewRows(input, oldRows, insertions, deletions);
      input.stored.replaceRows(keys, emitDifference(rows, input, newRows));
    }
    reservation.resize(0);
    return readBatches.stream().mapToLong(RowBatch::getRowCount).sum();
  }

  private long evaluateHalf(
      Input input,
      KeySet keys,
      List<RowBatch> insertions,
      List<RowBatch> deletions,
      boolean isFirstHalf) {
    return evaluateKeys(
        input,
        input.stored.selectHalf(keys, insertions, isFirstHalf),
        input.stored.selectHalf(keys, deletions, isFirstHalf));
  }

  private void evaluateChange(
      List<List<RowBatch>> rows, Input input, List<RowBatch> change, long weight) {
    if (!change.isEmpty()) {
      rows.set(inputs.indexOf(input), change);
      body.evaluateBody(rows, result -> emitRows(result, weight));
    }
  }

  private List<RowBatch> computeNewRows(
      Input input, List<RowBatch> oldRows, List<RowBatch> insertions, List<RowBatch> deletions) {
    List<RowBatch> newRows = concatenateLists(oldRows, insertions);
    if (!deletions.isEmpty()) {
      ChangeBuffer buffer = new ChangeBuffer(input.stored.getTypes());
      newRows.forEach(batch -> buffer.addRows(batch, Changes.INSERTION));
      deletions.forEach(batch -> buffer.addRows(batch, Changes.DELETION));
      newRows = buffer.getRows(Changes.INSERTION);
    }
    if (reducer == null) {
      return newRows;
    }
    List<RowBatch> reducedRows = new ArrayList<>();
    reducer.evaluateBody(List.of(newRows), reducedRows::add);
    return reducedRows;
  }

  /** Returns the rows of {@code newRows} that later changes may need. */
  private List<RowBatch> emitDifference(
      List<List<RowBatch>> rows, Input input, List<RowBatch> newRows) {
    ChangeBuffer difference = new ChangeBuffer(Changes.removeWeightType(outputTypes));
    body.evaluateBody(rows, result -> difference.addRows(result, Changes.DELETION));
    rows.set(inputs.indexOf(input), newRows);
    List<RowBatch> unexpiredRows = new ArrayList<>();
    body.evaluateBody(
        rows,
        result -> {
          difference.addRows(result, Changes.INSERTION);
          if (node.hasRowExpiry()) {
            unexpiredRows.add(selectUnexpiredRows(result, input.stored.getTypes().size()));
          }
        });
    // Deletions go first, so that no consumer sees two rows of a unique key.
    difference.emitRows(Changes.DELETION, result -> emitRows(result, Changes.DELETION));
    difference.emitRows(Changes.INSERTION, result -> emitRows(result, Changes.INSERTION));
    return node.hasRowExpiry() ? unexpiredRows : newRows;
  }

  private RowBatch selectUnexpiredRows(RowBatch result, int inputColumnCount) {
    TimeBound expiry = node.getRowExpiry();
    long[] times = result.getLongColumn(expiry.getColumnIndex()).getValues();
    int[] rowIndexes =
        IntStream.range(0, result.getRowCount())
            .filter(
                row ->
                    OperatorState.computeExpiryMicros(expiry, times[row])
                        > horizonMicros.getAsLong())
            .toArray();
    return result
        .selectColumns(IntStream.range(0, inputColumnCount).toArray())
        .gather(rowIndexes, 0, rowIndexes.length);
  }

  private void emitRows(RowBatch rows, long weight) {
    output.addBatch(node.getIsOutputChanging() ? Changes.addWeights(rows, weight) : rows);
  }

  private static List<RowBatch> concatenateLists(List<RowBatch> first, List<RowBatch> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  @Override
  public void close() {
    reservation.close();
  }
}
