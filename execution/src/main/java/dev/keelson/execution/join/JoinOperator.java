package dev.keelson.execution.join;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.BatchSource;
import dev.keelson.execution.CopiedColumns;
import dev.keelson.execution.KeyFilter;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Filter;
import dev.keelson.execution.join.page.PageFormat;
import dev.keelson.execution.join.page.PageTable;
import dev.keelson.execution.memory.SpillableBuffer;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hash join. Once the build input has ended, probe batches stream through a {@link JoinProber};
 * earlier ones are buffered. A build input that exceeds memory makes it a {@link SpilledJoin}.
 */
public final class JoinOperator implements Operator {
  private static final int PROBE_INPUT = 0;
  private static final int BUILD_INPUT = 1;

  private final int nodeIndex;
  private final JoinSchema schema;
  private final List<DataType> probeInputTypes;
  private final CopiedColumns copiedColumns;
  private final OperatorContext context;
  private final BatchConsumer output;
  private final @Nullable Filter residualFilter;
  private final MemoryReservation reservation;
  private final BuildBuffer buildBuffer;
  private final boolean isBuildShared;
  private final boolean hasSharedTable;

  /** Set while this operator has claimed the shared table, for which other tasks may wait. */
  private @Nullable SharedJoinBuilds claimedBuilds;

  /** Emits the reduced build batches again. While it is set, they are measured and not buffered. */
  private @Nullable BatchSource buildSource;

  private @Nullable PageTable pageTable;
  private @Nullable SpillableBuffer earlyProbeRows;
  private @Nullable JoinProber prober;
  private @Nullable SpilledJoin spilledJoin;
  private List<KeySummary> keySummaries = List.of();
  private List<KeyFilter> keyFilters = List.of();
  private boolean isBuildFinished;
  private int openInputCount = 2;

  /**
   * Creates the operator. It waits if another task is building its table in {@code sharedBuilds}.
   */
  public JoinOperator(
      OperatorSpecification specification, @Nullable SharedJoinBuilds sharedBuilds) {
    this(specification, sharedBuilds, null);
  }

  /** If a probe row has no match, {@code unmatchedRowListener} runs before the next flush ends. */
  public JoinOperator(
      OperatorSpecification specification,
      @Nullable SharedJoinBuilds sharedBuilds,
      @Nullable Runnable unmatchedRowListener) {
    JoinNode node = specification.node().getJoin();
    nodeIndex = specification.nodeIndex();
    schema =
        new JoinSchema(
            node,
            specification.inputTypes().get(0),
            specification.inputTypes().get(1),
            unmatchedRowListener);
    probeInputTypes = specification.inputTypes().getFirst();
    copiedColumns = CopiedColumns.ofJoin(node, probeInputTypes.size());
    context = specification.context();
    output = specification.output();
    residualFilter =
        schema.residualCondition == null
            ? null
            : new ExpressionCompiler(context).compileFilter(schema.residualCondition);
    reservation = context.createReservation("Join");
    buildBuffer = new BuildBuffer(schema, context, reservation);
    isBuildShared = node.getIsBuildShared();
    if (isBuildShared) {
      keySummaries = KeySummary.createSummaries(node, specification.inputTypes().get(BUILD_INPUT));
    }
    if (sharedBuilds != null && isBuildShared) {
      switch (sharedBuilds.claimTable(nodeIndex, context)) {
        case SharedJoinBuilds.Available(JoinTable table, List<KeyFilter> filters) -> {
          keyFilters = filters;
          prober = createProber(table);
          openInputCount--;
        }
        case SharedJoinBuilds.Claimed(MemoryReservation sharedReservation) -> {
          claimedBuilds = sharedBuilds;
          buildBuffer.replaceReservation(sharedReservation);
        }
        case SharedJoinBuilds.Unshared _ -> {}
      }
    }
    hasSharedTable = prober != null;
    reservation.setRevocationHandler(
        () -> {
          if (!isBuildFinished && spilledJoin == null && buildSource == null) {
            spillBuild();
          }
        });
  }

  private JoinProber createProber(JoinTable table) {
    return new JoinProber(schema, table, residualFilter, context, output);
  }

  @Override
  public boolean isInputNeeded(int inputIndex) {
    return inputIndex != BUILD_INPUT || !(hasSharedTable || isBuildFinished);
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return inputIndex == PROBE_INPUT && output.retainsBatches();
  }

  @Override
  public void offerInputSource(int inputIndex, BatchSource source) {
    if (inputIndex == BUILD_INPUT && schema.build.usesMostInputColumns) {
      buildSource =
          consumer ->
              source.emitBatches(
                  BatchConsumer.createNonRetaining(
                      batch -> consumer.addBatch(batch.selectColumns(schema.build.inputColumns))));
    }
  }

  /**
   * Takes the whole build input as {@code pages}, unless a key repeats or memory is refused. The
   * caller then ends that input without passing its rows.
   */
  public boolean tryLoadPages(PageFormat format, BatchSource pages) {
    BatchSource source =
        consumer ->
            pages.emitBatches(
                batch -> {
                  context.checkCancellation();
                  consumer.addBatch(batch);
                });
    // Loading cannot spill, so the reservation is no longer revocable.
    isBuildFinished = true;
    PageTable table =
        spilledJoin == null
            ? PageTable.tryLoadTable(format, source, buildBuffer.getReservation())
            : null;
    isBuildFinished = table != null;
    if (table != null) {
      keySummaries.forEach(summary -> summary.addPages(table));
    }
    pageTable = table;
    return table != null;
  }

  @Override
  public List<KeyFilter> getKeyFilters() {
    if (prober == null || !isBuildShared) {
      return keyFilters;
    }
    return Stream.concat(
            keyFilters.stream().map(this::addStringSelector),
            SingleRowFilters.createFilters(schema, prober.getTable(), context).stream())
        .toList();
  }

  /**
   * Strings have no bitmap, but a reader can test their list once per entry of its dictionaries.
   */
  private KeyFilter addStringSelector(KeyFilter filter) {
    DataType type = probeInputTypes.get(filter.column());
    if (type.getLayout() != ColumnLayout.BYTES) {
      return filter;
    }
    Expression key =
        Expression.newBuilder().setType(TypeCodec.encodeType(type)).setColumnIndex(0).build();
    return filter.withSelector(
        new ExpressionCompiler(context).compileFilter(filter.conditionFactory().apply(key))
            ::selectRows);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (inputIndex == BUILD_INPUT) {
      keySummaries.forEach(summary -> summary.addBatch(batch));
      addBuildBatch(batch.selectColumns(schema.build.inputColumns));
    } else {
      addProbeBatch(batch.selectColumns(schema.probe.inputColumns));
    }
  }

  @Override
  public List<Integer> getGroupingColumns() {
    return streamsProbeRows() ? copiedColumns.findGroupingColumns(output) : List.of();
  }

  @Override
  public void finishGroups(List<Integer> columns) {
    if (streamsProbeRows()) {
      copiedColumns.finishGroups(columns, output);
    }
  }

  /** Returns whether every output row is emitted while its probe row is added. */
  private boolean streamsProbeRows() {
    return prober != null && !schema.keepsUnmatchedBuildRows();
  }

  private void addBuildBatch(RowBatch batch) {
    if (buildSource != null) {
      buildBuffer.measureBatch(batch, claimedBuilds != null);
    } else if (spilledJoin != null) {
      spilledJoin.addBuildBatch(batch);
    } else if (!buildBuffer.addBatch(batch) && !tryKeepUnshared()) {
      spillBuild();
    }
  }

  private void spillBuild() {
    spilledJoin = new SpilledJoin(schema, context, buildBuffer, this::createProber, 0);
    drainEarlyProbeRows();
  }

  /** Gives up sharing a table that is too large, and returns whether it fits the task's memory. */
  private boolean tryKeepUnshared() {
    if (claimedBuilds == null) {
      return false;
    }
    releaseClaim(true);
    return buildBuffer.replaceReservation(reservation);
  }

  private void addProbeBatch(RowBatch batch) {
    if (prober != null) {
      prober.probeBatch(batch);
    } else if (spilledJoin != null) {
      spilledJoin.addProbeBatch(batch);
    } else {
      if (earlyProbeRows == null) {
        earlyProbeRows = new SpillableBuffer("Join probe buffer", schema.probe.types, context);
      }
      earlyProbeRows.addBatch(retainsInput(PROBE_INPUT) ? batch : batch.copyReusableArrays());
    }
  }

  private void drainEarlyProbeRows() {
    if (earlyProbeRows != null) {
      earlyProbeRows.drainBatches(this::addProbeBatch);
      earlyProbeRows = null;
    }
  }

  @Override
  public void finishInput(int inputIndex) {
    if (inputIndex == BUILD_INPUT) {
      isBuildFinished = true;
      keyFilters =
          keySummaries.stream().flatMap(summary -> summary.createFilter().stream()).toList();
    }
    JoinTable table = inputIndex == BUILD_INPUT ? buildTable() : null;
    if (table != null) {
      KeyBitmap bitmap = table.getBitmap();
      if (bitmap != null) {
        keyFilters = bitmap.attachToFilters(keyFilters, schema);
      }
      if (claimedBuilds != null) {
        claimedBuilds.publishTable(nodeIndex, table, keyFilters);
        claimedBuilds = null;
      }
      prober = createProber(table);
      drainEarlyProbeRows();
    }
    if (--openInputCount > 0) {
      return;
    }
    if (prober != null) {
      prober.emitUnmatchedBuildRows();
    } else if (spilledJoin != null) {
      spilledJoin.joinPartitions();
    }
  }

  /** Opens the probe input again if it has ended. The build rows stay. */
  @Override
  public void finishPass() {
    openInputCount = 1;
    if (spilledJoin != null) {
      buildBuffer.clear();
      reservation.resize(0);
    }
  }

  /** Returns the table of all build rows, or null if the join has spilled them. */
  private @Nullable JoinTable buildTable() {
    if (pageTable != null) {
      return JoinTable.fromPages(schema, pageTable);
    }
    BatchSource source = buildSource;
    buildSource = null;
    if (source != null) {
      JoinTable table =
          buildBuffer.tryBuildTable(
              source, claimedBuilds == null ? ParallelLoop.Runner.SERIAL : claimedBuilds::runLoop);
      if (table != null) {
        return table;
      }
      source.emitBatches(
          batch -> {
            context.checkCancellation();
            addBuildBatch(batch);
          });
    }
    if (spilledJoin != null) {
      return null;
    }
    JoinTable table = buildBuffer.tryBuildTable();
    if (table != null) {
      return table;
    }
    if (buildBuffer.tryReserve() || tryKeepUnshared()) {
      return buildBuffer.buildTable();
    }
    spillBuild();
    return null;
  }

  /** Emits the output of every probe row so far, unless later rows can still change it. */
  @Override
  public void flushOutput() {
    if (spilledJoin != null && isBuildFinished && !schema.keepsUnmatchedBuildRows()) {
      spilledJoin.joinPartitions();
    }
  }

  private void releaseClaim(boolean isTooLarge) {
    if (claimedBuilds != null) {
      claimedBuilds.releaseClaim(nodeIndex, isTooLarge);
      claimedBuilds = null;
    }
  }

  @Override
  public void close() {
    releaseClaim(false);
    reservation.close();
    prober = null;
    pageTable = null;
    buildBuffer.clear();
    if (earlyProbeRows != null) {
      earlyProbeRows.close();
    }
    if (spilledJoin != null) {
      spilledJoin.close();
    }
  }
}
