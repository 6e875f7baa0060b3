package dev.keelson.execution.stream;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.stream.StoredInput.KeySet;
import dev.keelson.execution.stream.StoredInput.Selection;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.execution.stream.body.RowSource;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.protocol.plan.OverflowPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Keeps the rows that are far from a top-N result or an extremum out of the evaluations of an
 * {@link IncrementalOperator}. A key's rows are divided into candidates, which the operator
 * evaluates, and the overflow. Its bounds are rows that no overflow row precedes; they may since
 * have been deleted.
 *
 * <p>Invariant: between two changes, the result for the candidates is the result for all rows. No
 * method changes that result.
 */
final class OverflowRows {
  /** A change of the candidates. */
  record Change(List<RowBatch> insertions, List<RowBatch> deletions) {}

  private record Split(RowSource selected, RowSource remainder) {}

  private final OverflowPolicy policy;

  /**
   * The operator's body without its offset: a row that joins the skipped ones changes the result
   * too.
   */
  private final BodyFragment body;

  private final boolean hasOffset;
  private final List<DataType> resultTypes;
  private final List<BodyFragment> candidateSelectors;
  private final List<BodyFragment> boundSelectors;
  private final StoredInput candidates;
  private final StoredInput overflow;
  private final StoredInput bounds;

  OverflowRows(
      OverflowPolicy policy,
      BodyFragment body,
      List<DataType> resultTypes,
      StoredInput candidates,
      OperatorState state,
      OperatorContext context) {
    this.policy = policy;
    this.body = body.removeOffset();
    this.hasOffset = body.hasNode(node -> node.getSort().getOffset() > 0);
    this.resultTypes = resultTypes;
    this.candidateSelectors = parseBodies(policy.getCandidateSelectorsList(), context);
    this.boundSelectors = parseBodies(policy.getBoundSelectorsList(), context);
    this.candidates = candidates;
    this.overflow = candidates.openSibling(StoreNames.OVERFLOW_ROWS, state);
    this.bounds = candidates.openSibling(StoreNames.OVERFLOW_BOUNDS, state);
  }

  private static List<BodyFragment> parseBodies(List<ByteString> bodies, OperatorContext context) {
    return bodies.stream().map(encoded -> new BodyFragment(encoded, context)).toList();
  }

  /**
   * Applies the deletions of overflow rows, and makes candidates of those that the change may bring
   * into the result.
   */
  Change prepareChange(List<RowBatch> insertions, List<RowBatch> deletions, SpillScope scope) {
    // Earlier releases left too few candidates for an offset, which any change repairs.
    if (deletions.isEmpty() && (!hasOffset || insertions.isEmpty())) {
      return new Change(insertions, deletions);
    }
    KeySet keys =
        candidates.collectKeys(
            RowSource.ofBatches(insertions).concatenateRows(RowSource.ofBatches(deletions)));
    Optional<Long> boundCount = bounds.trySelectLists(keys, scope).map(Selection::getRowCount);
    if (boundCount.equals(Optional.of(0L))) {
      return new Change(insertions, deletions);
    }
    if (boundCount.isPresent()
        && Stream.of(candidates, overflow)
            .allMatch(rows -> rows.trySelectLists(keys, scope).isPresent())) {
      return prepareKeys(keys, insertions, deletions, scope);
    }
    Change result = new Change(new ArrayList<>(), new ArrayList<>());
    for (boolean isFirstHalf : new boolean[] {true, false}) {
      Change half =
          prepareChange(
              candidates.selectHalf(keys, insertions, isFirstHalf),
              candidates.selectHalf(keys, deletions, isFirstHalf),
              scope);
      result.insertions().addAll(half.insertions());
      result.deletions().addAll(half.deletions());
    }
    return result;
  }

  private Change prepareKeys(
      KeySet keys, List<RowBatch> insertions, List<RowBatch> deletions, SpillScope scope) {
    Selection keyBounds = bounds.selectLists(keys, scope);
    ChangeBuffer change =
        ChangeBuffer.subtractRows(
            candidates.getTypes(),
            candidates
                .selectLists(keys, scope)
                .readRows()
                .concatenateRows(RowSource.ofBatches(insertions)),
            RowSource.ofBatches(deletions),
            scope);
    List<RowBatch> overflowDeletions = change.getRows(Changes.DELETION).collectBatches();
    overflow.selectLists(keys, scope).appendChanges(RowSource.EMPTY, overflowDeletions);
    RowSource newCandidates = change.getRows(Changes.INSERTION);
    ChangeBuffer uncertainResults =
        ChangeBuffer.subtractRows(
            resultTypes,
            output ->
                body.evaluateBody(
                    List.of(newCandidates.concatenateRows(keyBounds.readRows())), output),
            output -> body.evaluateBody(List.of(newCandidates), output),
            scope);
    List<RowBatch> results = uncertainResults.getRows(Changes.INSERTION).collectBatches();
    List<RowBatch> candidateInsertions = new ArrayList<>(insertions);
    if (!results.isEmpty()) {
      int[] keyColumns = ColumnIndexes.toArray(policy.getOutputKeyColumnsList());
      KeySet uncertainKeys = candidates.collectKeys(RowSource.ofBatches(results), keyColumns);
      RowSource promotedRows = removeFirstRows(uncertainKeys, scope);
      if (hasOffset) {
        // As insertions, the rows also correct a result that an earlier release has emitted.
        promotedRows.emitRows(candidateInsertions::add);
      } else {
        candidates.selectLists(uncertainKeys, scope).appendChanges(promotedRows, List.of());
      }
    }
    return new Change(
        candidateInsertions,
        ChangeBuffer.subtractRows(
                candidates.getTypes(),
                RowSource.ofBatches(deletions),
                RowSource.ofBatches(overflowDeletions),
                scope)
            .getRows(Changes.INSERTION)
            .collectBatches());
  }

  private RowSource removeFirstRows(KeySet keys, SpillScope scope) {
    Selection rows = overflow.selectLists(keys, scope);
    Split split = splitRows(rows.readRows(), scope);
    rows.replaceRows(split.remainder());
    bounds.selectLists(keys, scope).replaceRows(selectBounds(split.remainder(), scope));
    return split.selected();
  }

  /** Moves rows to the overflow for those keys of {@code changed} that have too many candidates. */
  void demoteRows(Selection changed, SpillScope scope) {
    changed
        .findKeysWithMoreRows(policy.getMaxCandidateCount())
        .ifPresent(
            keys -> {
              Selection rows = candidates.selectLists(keys, scope);
              Split split = splitRows(rows.readRows(), scope);
              rows.replaceRows(split.selected());
              overflow.selectLists(keys, scope).appendChanges(split.remainder(), List.of());
              Selection keyBounds = bounds.selectLists(keys, scope);
              keyBounds.replaceRows(
                  selectBounds(keyBounds.readRows().concatenateRows(split.remainder()), scope));
            });
  }

  /** The result does not read {@code rows} again, so the caller may overwrite them. */
  private Split splitRows(RowSource rows, SpillScope scope) {
    RowSource selected = RowSource.EMPTY;
    RowSource remainder = rows;
    for (BodyFragment selector : candidateSelectors) {
      RowBuffer firstRows = new RowBuffer(candidates.getTypes(), scope);
      selector.evaluateBody(List.of(remainder), firstRows);
      selected = selected.concatenateRows(firstRows);
      remainder =
          ChangeBuffer.subtractRows(candidates.getTypes(), remainder, firstRows, scope)
              .getRows(Changes.INSERTION);
    }
    return new Split(selected, remainder);
  }

  private RowSource selectBounds(RowSource rows, SpillScope scope) {
    RowBuffer firstRows = new RowBuffer(candidates.getTypes(), scope);
    boundSelectors.forEach(selector -> selector.evaluateBody(List.of(rows), firstRows));
    return firstRows;
  }
}
