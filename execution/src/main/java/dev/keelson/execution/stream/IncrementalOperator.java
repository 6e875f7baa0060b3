package dev.keelson.execution.stream;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.StoredInput.KeySet;
import dev.keelson.execution.stream.StoredInput.Selection;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.execution.stream.body.RowSource;
import dev.keelson.execution.stream.change.ChangeEvaluator;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.StateKeys;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.TimeBound;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the result of batch operators under changes of their inputs. Aggregations, joins, top-N
 * and window functions are all this operator, so a stream has the semantics of the batch code.
 *
 * <p>It buffers changes and applies those of one input at a time: it reads the stored rows of the
 * changed keys, evaluates the body before and after the change, and emits the difference. A key
 * whose rows exceed memory is read in pieces, and the buffers spill. A {@link ChangeEvaluator}
 * replaces the evaluation of the most common bodies, and {@link LargeKeys} that of keys with many
 * rows.
 *
 * <p>The rows between two barriers may be in no result, so an aggregate that overflows on them must
 * not fail the job. After such an error, the operator holds its input until the barrier, or, with
 * {@code StreamNode.defers_errors_in_version}, until a barrier that is not partial.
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

    void addPendingBatch(RowBatch batch) {
      pendingBatches.add(batch);
      pendingRowCount += batch.getRowCount();
      pendingBytes += batch.getRetainedBytes();
    }
  }

  private final IncrementalNode node;
  private final List<Input> inputs = new ArrayList<>();
  private final BodyFragment body;
  private final @Nullable BodyFragment reducer;
  private final @Nullable OverflowRows overflow;
  private final @Nullable ChangeEvaluator evaluator;
  private final @Nullable LargeKeys largeKeys;
  private final List<DataType> outputTypes;
  private final BatchConsumer output;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final LongSupplier effectiveWatermarkMicros;
  private final OperatorState state;
  private final @Nullable ListSweeper sweeper;
  private final boolean canDeferErrors;
  private final boolean defersErrorsInVersion;
  private final BooleanSupplier isBarrierPartial;
  private boolean isAtBarrier;
  private @Nullable DeferredChanges deferredChanges;

  /**
   * The input that was deferred at partial barriers. While it is present all input is deferred,
   * because a deletion must not precede its insertion.
   */
  private @Nullable HeldChanges heldChanges;

  /**
   * That of the previous barrier. Upstream operators emit earlier changes during the flush for the
   * next one.
   */
  private long appliedWatermarkMicros = Long.MIN_VALUE;

  /**
   * Without keys, the result for an empty input may have a row, which is emitted once in the life
   * of the job. This store has a key once that has happened; the field is null once that is known.
   */
  private @Nullable KeyedStateStore startMarker;

  IncrementalOperator(
      OperatorSpecification specification,
      OperatorState state,
      boolean isGeneral,
      LongSupplier effectiveWatermarkMicros,
      BooleanSupplier isBarrierPartial) {
    this.evaluator = isGeneral ? null : ChangeEvaluator.findEvaluator(specification).orElse(null);
    this.isBarrierPartial = isBarrierPartial;
    this.effectiveWatermarkMicros = effectiveWatermarkMicros;
    this.state = state;
    node = specification.node().getStream().getIncremental();
    body = new BodyFragment(node.getBody(), specification.context());
    reducer =
        node.getReducer().isEmpty()
            ? null
            : new BodyFragment(node.getReducer(), specification.context());
    outputTypes = specification.outputTypes();
    output = specification.output();
    context = specification.context();
    reservation = context.createReservation("The buffered changes");
    for (IncrementalNode.Input definition : node.getInputsList()) {
      List<DataType> types = specification.inputTypes().get(inputs.size());
      StoredInput stored =
          new StoredInput(
              StoreNames.getInputName(inputs.size()),
              definition.getIsChanging() ? Changes.removeWeightType(types) : types,
              definition.getKeyColumnsList().stream().mapToInt(Integer::intValue).toArray(),
              reducer == null ? List.of() : reducer.listAggregateCalls(),
              state);
      inputs.add(new Input(definition, stored));
    }
    if (inputs.size() == 1 && node.getInputs(0).getKeyColumnsCount() == 0) {
      startMarker = state.openStore(StoreNames.START_MARKER, List.of(DataType.BIGINT));
    }
    overflow =
        node.hasOverflow()
            ? new OverflowRows(
                node.getOverflow(),
                body,
                Changes.removeWeightType(outputTypes),
                inputs.getFirst().stored,
                state,
                context)
            : null;
    canDeferErrors =
        inputs.size() == 1
            && overflow == null
            && body.hasNode(step -> step.hasAggregate() || step.hasWindow());
    defersErrorsInVersion =
        canDeferErrors
            && specification.node().getStream().getDefersErrorsInVersion()
            && !node.hasRowExpiry()
            && !node.hasListExpiry();
    largeKeys =
        canDeferErrors && reducer == null
            ? new LargeKeys(
                isGeneral || storesBodyOutput() || node.hasListExpiry()
                    ? PlanNode.getDefaultInstance()
                    : body.getOnlyOperator(),
                inputs.getFirst().stored,
                Changes.removeWeightType(outputTypes),
                state,
                context)
            : null;
    if (state.hasRestoredStore(StoreNames.HELD_CHANGES)) {
      var _ = openHeldChanges();
    }
    sweeper =
        node.hasListExpiry()
            ? new ListSweeper(inputs.getFirst().stored, node.getListExpiry(), context)
            : null;
  }

  boolean isFallibleJoin() {
    return body.hasNode(NetChangeJoin::canFail);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    state.recordInputTimes(inputIndex, batch);
    if (deferredChanges != null || heldChanges != null) {
      openDeferredChanges().addBatch(batch);
      return;
    }
    Input input = inputs.get(inputIndex);
    RowBatch rows = evaluator == null ? batch : evaluator.filterInput(batch);
    if (rows.getRowCount() == 0) {
      return;
    }
    // A few remaining rows must not keep the strings of the whole batch in memory.
    input.addPendingBatch(
        rows.getRowCount() < batch.getRowCount() / 4 ? RowBatches.compact(rows) : rows);
    boolean exceedsMemory = !reservation.tryResize(getPendingBytes());
    if (exceedsMemory && evaluator != null) {
      evaluator.clearCaches();
    }
    if (exceedsMemory || input.pendingRowCount >= input.pendingRowLimit) {
      applyChanges(input);
    }
  }

  /** Applies the buffered changes, before a change of other keys. */
  void applyPendingChanges() {
    List<Input> order = inputs.reversed();
    if (inputs.stream().allMatch(input -> input.definition.getIsLinear())) {
      // The later input reads what the earlier one has stored.
      order =
          order.stream().sorted(Comparator.comparingInt(input -> input.pendingRowCount)).toList();
    }
    order.stream().filter(input -> input.pendingRowCount > 0).forEach(this::applyChanges);
  }

  @Override
  public void flushOutput() {
    if (isBarrierPartial.getAsBoolean() && (defersErrorsInVersion || heldChanges != null)) {
      if (heldChanges == null) {
        // The changes that still overflow are deferred again.
        applyDeferredChanges();
        applyChanges(inputs.getFirst());
      }
      holdDeferredChanges();
      appliedWatermarkMicros = effectiveWatermarkMicros.getAsLong();
      return;
    }
    releaseHeldChanges();
    isAtBarrier = true;
    applyDeferredChanges();
    inputs.reversed().forEach(this::applyChanges);
    isAtBarrier = false;
    if (sweeper != null && effectiveWatermarkMicros.getAsLong() > appliedWatermarkMicros) {
      sweeper.sweepLists(effectiveWatermarkMicros.getAsLong());
    }
    appliedWatermarkMicros = effectiveWatermarkMicros.getAsLong();
  }

  private DeferredChanges openDeferredChanges() {
    if (deferredChanges == null) {
      Input input = inputs.getFirst();
      List<DataType> types = input.stored.getTypes();
      deferredChanges =
          new DeferredChanges(
              input.definition.getIsChanging() ? Changes.addWeightType(types) : types,
              Ints.toArray(input.definition.getKeyColumnsList()),
              context);
    }
    return deferredChanges;
  }

  private void deferKeyChanges(RowBatch changes, KeelsonException error) {
    deferChanges(
        List.of(Changes.removeWeights(Changes.selectRows(changes, Changes.INSERTION))),
        List.of(Changes.removeWeights(Changes.selectRows(changes, Changes.DELETION))),
        error);
  }

  /**
   * Throws {@code error}, which the changes have caused, unless later changes may still undo it.
   */
  private void deferChanges(
      List<RowBatch> insertions, List<RowBatch> deletions, KeelsonException error) {
    if (!canDeferErrors
        || isAtBarrier
        || error.getErrorCode().getCategory() != ErrorCode.Category.DATA) {
      throw error;
    }
    insertions.forEach(rows -> deferRows(rows, Changes.INSERTION));
    deletions.forEach(rows -> deferRows(rows, Changes.DELETION));
  }

  private void deferRows(RowBatch rows, long weight) {
    openDeferredChanges()
        .addBatch(node.getInputs(0).getIsChanging() ? Changes.addWeights(rows, weight) : rows);
  }

  private HeldChanges openHeldChanges() {
    if (heldChanges == null) {
      heldChanges =
          new HeldChanges(
              inputs.getFirst().stored.getTypes(), node.getInputs(0).getKeyColumnsList(), state);
    }
    return heldChanges;
  }

  /** Moves the deferred changes to a store, so that the checkpoint has them. */
  private void holdDeferredChanges() {
    if (deferredChanges == null) {
      return;
    }
    try (DeferredChanges deferred = deferredChanges;
        SpillScope scope = new SpillScope(context)) {
      deferredChanges = null;
      ChangeBuffer changes = new ChangeBuffer(inputs.getFirst().stored.getTypes(), scope);
      deferred.emitRows(
          rows ->
              changes.addChanges(
                  node.getInputs(0).getIsChanging()
                      ? rows
                      : Changes.addWeights(rows, Changes.INSERTION)));
      openHeldChanges().addChanges(changes);
    }
  }

  /** Moves the held changes to the deferred ones. */
  private void releaseHeldChanges() {
    if (heldChanges == null) {
      return;
    }
    try (SpillScope scope = new SpillScope(context)) {
      ChangeBuffer changes = new ChangeBuffer(inputs.getFirst().stored.getTypes(), scope);
      heldChanges.moveChanges(changes);
      heldChanges.removeStore();
      heldChanges = null;
      for (long weight : new long[] {Changes.INSERTION, Changes.DELETION}) {
        changes.emitRows(weight, rows -> deferRows(rows, weight));
      }
    }
  }

  private void applyDeferredChanges() {
    if (deferredChanges == null) {
      return;
    }
    Input input = inputs.getFirst();
    try (DeferredChanges changes = deferredChanges) {
      deferredChanges = null;
      changes.emitGroups(
          group -> {
            group.emitRows(
                batch -> {
                  input.addPendingBatch(batch);
                  reservation.resize(getPendingBytes());
                });
            applyChanges(input);
          });
    }
  }

  private long getPendingBytes() {
    return inputs.stream().mapToLong(input -> input.pendingBytes).sum()
        + (evaluator == null ? 0 : evaluator.getCacheBytes());
  }

  private void emitInitialResult() {
    if (startMarker != null) {
      StateKeys key = StateKeys.encodeKeys(StoredInput.createConstantKeys(1));
      if (startMarker.addAbsentKeys(key, new int[1]) == 1) {
        body.evaluateBody(List.of(RowSource.EMPTY), rows -> emitRows(rows, Changes.INSERTION));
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
      try (SpillScope scope = new SpillScope(context)) {
        if (insertions.stream().anyMatch(Changes::hasDeletions)) {
          ChangeBuffer changes = new ChangeBuffer(input.stored.getTypes(), scope);
          insertions.forEach(changes::addChanges);
          insertions = changes.getRows(Changes.INSERTION).collectBatches();
          deletions = changes.getRows(Changes.DELETION).collectBatches();
        } else {
          insertions = insertions.stream().map(Changes::removeWeights).toList();
        }
        if (overflow != null) {
          OverflowRows.Change change = overflow.prepareChange(insertions, deletions, scope);
          insertions = change.insertions();
          deletions = change.deletions();
        }
      }
    }
    if (!insertions.isEmpty() || !deletions.isEmpty()) {
      input.pendingRowLimit =
          Math.max(MIN_PENDING_ROW_LIMIT, evaluateKeys(input, insertions, deletions));
    }
    reservation.resize(Math.min(reservation.getReservedBytes(), getPendingBytes()));
  }

  /**
   * Applies changes, some keys at a time if necessary. Returns the count of stored rows it read.
   */
  private long evaluateKeys(Input input, List<RowBatch> insertions, List<RowBatch> deletions) {
    KeySet keys =
        input.stored.collectKeys(ImmutableList.copyOf(Iterables.concat(insertions, deletions)));
    return tryEvaluateKeys(input, keys, insertions, deletions)
        .orElseGet(
            () ->
                evaluateHalf(input, keys, insertions, deletions, true)
                    + evaluateHalf(input, keys, insertions, deletions, false));
  }

  /** Returns nothing, and changes nothing, if the stored rows of {@code keys} exceed memory. */
  private OptionalLong tryEvaluateKeys(
      Input input, KeySet keys, List<RowBatch> insertions, List<RowBatch> deletions) {
    try (SpillScope scope = new SpillScope(context)) {
      List<Selection> selections =
          inputs.stream()
              .flatMap(each -> each.stored.trySelectLists(keys, scope).stream())
              .toList();
      if (selections.size() < inputs.size()) {
        return OptionalLong.empty();
      }
      Selection changed = selections.get(inputs.indexOf(input));
      if (largeKeys != null
          && largeKeys
                  .applyChanges(
                      keys, insertions.size(), changed, this::emitRows, this::deferKeyChanges)
                  .orElse(null)
              instanceof LargeKeys.Remainder rest) {
        return OptionalLong.of(
            rest.readRowCount()
                + (rest.insertions().isEmpty() && rest.deletions().isEmpty()
                    ? 0
                    : evaluateKeys(input, rest.insertions(), rest.deletions())));
      }
      boolean readsChangedInput =
          !input.definition.getIsLinear() && (evaluator == null || evaluator.readsChangedInput());
      List<Selection> readSelections =
          selections.stream().filter(each -> each != changed || readsChangedInput).toList();
      if (readSelections.stream().anyMatch(Selection::needsSplit)) {
        return OptionalLong.empty();
      }
      long readRowCount = readSelections.stream().mapToLong(Selection::getRowCount).sum();
      if (evaluator != null) {
        List<KeyedRows> parts = keys.parts();
        ChangeEvaluator.Change change =
            new ChangeEvaluator.Change(
                inputs.indexOf(input),
                keys.columns(),
                parts.subList(0, insertions.size()),
                parts.subList(insertions.size(), parts.size()));
        if (evaluator.tryApplyChange(change, List.copyOf(selections), this::emitRows)) {
          return OptionalLong.of(readRowCount);
        }
      }
      List<RowSource> rows = new ArrayList<>();
      selections.forEach(
          each -> rows.add(readSelections.contains(each) ? each.readRows() : RowSource.EMPTY));
      if (input.definition.getIsLinear()) {
        evaluateChange(rows, input, deletions, Changes.DELETION);
        evaluateChange(rows, input, insertions, Changes.INSERTION);
        changed.appendChanges(RowSource.ofBatches(insertions), deletions);
        return OptionalLong.of(readRowCount);
      }
      RowSource newRows;
      RowSource newResult;
      try {
        newRows =
            computeNewRows(input, rows.get(inputs.indexOf(input)), insertions, deletions, scope);
        newResult = computeNewResult(rows, input, newRows, scope);
      } catch (KeelsonException e) {
        deferChanges(insertions, deletions, e);
        return OptionalLong.of(readRowCount);
      }
      RowSource neededRows = emitDifference(rows, input, newRows, newResult, scope);
      if (deletions.isEmpty() && reducer == null && !storesBodyOutput()) {
        changed.appendChanges(RowSource.ofBatches(insertions), deletions);
      } else {
        changed.replaceRows(neededRows);
      }
      if (overflow != null) {
        overflow.demoteRows(changed, scope);
      }
      return OptionalLong.of(readRowCount);
    }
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
      List<RowSource> rows, Input input, List<RowBatch> change, long weight) {
    if (!change.isEmpty()) {
      rows.set(inputs.indexOf(input), RowSource.ofBatches(change));
      body.evaluateBody(rows, result -> emitRows(result, weight));
    }
  }

  private RowSource computeNewRows(
      Input input,
      RowSource oldRows,
      List<RowBatch> insertions,
      List<RowBatch> deletions,
      SpillScope scope) {
    RowSource newRows = oldRows.concatenateRows(RowSource.ofBatches(insertions));
    if (!deletions.isEmpty()) {
      newRows =
          ChangeBuffer.subtractRows(
                  input.stored.getTypes(), newRows, RowSource.ofBatches(deletions), scope)
              .getRows(Changes.INSERTION);
    }
    if (reducer == null) {
      return newRows;
    }
    RowBuffer reducedRows = new RowBuffer(input.stored.getTypes(), scope);
    reducer.evaluateBody(List.of(newRows), reducedRows);
    return reducedRows;
  }

  /** Evaluates the body at once if an error could be deferred, and otherwise on each read. */
  private RowSource computeNewResult(
      List<RowSource> rows, Input input, RowSource newRows, SpillScope scope) {
    List<RowSource> newInputs = new ArrayList<>(rows);
    newInputs.set(inputs.indexOf(input), newRows);
    if (!canDeferErrors || isAtBarrier) {
      return consumer -> body.evaluateBody(newInputs, consumer);
    }
    RowBuffer result =
        new RowBuffer(
            node.getIsOutputChanging() ? Changes.removeWeightType(outputTypes) : outputTypes,
            scope);
    body.evaluateBody(newInputs, result);
    return result;
  }

  /** Returns the rows of {@code newRows} that later changes may need. */
  private RowSource emitDifference(
      List<RowSource> rows, Input input, RowSource newRows, RowSource newResult, SpillScope scope) {
    ChangeBuffer difference = new ChangeBuffer(Changes.removeWeightType(outputTypes), scope);
    body.evaluateBody(rows, result -> difference.addRows(result, Changes.DELETION));
    boolean hasOldResult = !difference.isEmpty();
    int[] inputColumns = IntStream.range(0, input.stored.getTypes().size()).toArray();
    RowBuffer outputRows = new RowBuffer(input.stored.getTypes(), scope);
    newResult.emitRows(
        result -> {
          if (hasOldResult) {
            difference.addRows(result, Changes.INSERTION);
          } else {
            emitRows(result, Changes.INSERTION);
          }
          if (storesBodyOutput()) {
            RowBatch needed =
                node.hasRowExpiry() ? removeExpiredRows(result, node.getRowExpiry()) : result;
            outputRows.addBatch(needed.selectColumns(inputColumns));
          }
        });
    // Deletions go first, so that no consumer sees two rows of a unique key.
    difference.emitRows(Changes.DELETION, result -> emitRows(result, Changes.DELETION));
    difference.emitRows(Changes.INSERTION, result -> emitRows(result, Changes.INSERTION));
    if (reducer != null && node.hasListExpiry()) {
      return output ->
          newRows.emitRows(
              batch -> output.addBatch(removeExpiredRows(batch, node.getListExpiry())));
    }
    return storesBodyOutput() ? outputRows : newRows;
  }

  private boolean storesBodyOutput() {
    return node.hasRowExpiry() || node.getIsBodyReducing();
  }

  private RowBatch removeExpiredRows(RowBatch rows, TimeBound expiry) {
    long[] times = rows.getLongColumn(expiry.getColumnIndex()).getValues();

    int[] rowIndexes =
        IntStream.range(0, rows.getRowCount())
            .filter(
                row ->
                    OperatorState.computeExpiryMicros(expiry, times[row]) > appliedWatermarkMicros)
            .toArray();
    return rows.gather(rowIndexes, 0, rowIndexes.length);
  }

  private void emitRows(RowBatch rows, long weight) {
    RowBatches.emitInPieces(
        rows,
        piece ->
            output.addBatch(
                node.getIsOutputChanging() ? Changes.addWeights(piece, weight) : piece));
  }

  @Override
  public void close() {
    reservation.close();
    if (deferredChanges != null) {
      deferredChanges.close();
    }
  }
}
