package dev.keelson.master.catalog;

import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.planner.catalog.Catalog;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.protocol.log.CatalogMaintenance;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.ViewInput;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records the columns of the inputs of each view that e39a200f has stored without them, so that a
 * later change of an input does not change the view's meaning. The record keeps the entry's
 * version, so it conflicts with no job. One thread calls it.
 */
public final class ViewInputRecorder {
  private static final Logger logger = LoggerFactory.getLogger(ViewInputRecorder.class);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The interval between attempts at a view that is unreadable. */
  private static final int POLLS_PER_RETRY = 60;

  private record ViewVersion(TableName name, long version) {}

  private final LeaderContext context;
  private Set<ViewVersion> completeViews = Set.of();
  private Set<ViewVersion> unreadableViews = Set.of();

  public ViewInputRecorder(LeaderContext context) {
    this.context = context;
  }

  /** Returns when the epoch ends. An import can add such views at any time. */
  public void runUntilInterrupted() {
    CatalogSnapshot checkedCatalog = CatalogSnapshot.EMPTY;
    try {
      for (long pollCount = 1; ; pollCount++) {
        CatalogSnapshot catalog = context.state().getCatalog().getSnapshot();
        boolean isRetry = pollCount % POLLS_PER_RETRY == 0;
        if (isRetry || !catalog.equals(checkedCatalog)) {
          recordViews(catalog, isRetry);
          checkedCatalog = catalog;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException | LeadershipLostException _) {
      // The next leader starts again.
    }
  }

  private void recordViews(CatalogSnapshot catalog, boolean isRetry) {
    Set<ViewVersion> complete = new HashSet<>();
    Set<ViewVersion> unreadable = new HashSet<>();
    for (CatalogEntry entry : catalog.listEntries()) {
      if (entry.getKind() == CatalogEntry.Kind.VIEW
          || entry.getKind() == CatalogEntry.Kind.MATERIALIZED_VIEW) {
        ViewVersion view = new ViewVersion(TableName.ofEntry(entry), entry.getVersion());
        boolean isComplete =
            completeViews.contains(view)
                || ((isRetry || !unreadableViews.contains(view))
                    && tryRecordView(entry, catalog, !unreadableViews.contains(view)));
        (isComplete ? complete : unreadable).add(view);
      }
    }
    completeViews = complete;
    unreadableViews = unreadable;
  }

  private boolean tryRecordView(CatalogEntry entry, CatalogSnapshot catalog, boolean logsFailure) {
    TableName name = TableName.ofEntry(entry);
    try {
      if (entry.getUpgradedViewInputsCount() > 0
          || CatalogEntries.readPublicDefinition(entry).getView().getInputsCount() > 0) {
        return true;
      }
      List<ViewInput> inputs =
          ScriptPlanner.listViewInputs(
              entry,
              new Catalog(
                  catalog,
                  context.blobs().getKey(),
                  Optional.of(WarehouseLocation.resolveWarehouse(context))),
              context.connectorContext());
      if (!inputs.isEmpty()) {
        CatalogEntry.Builder update =
            CatalogEntries.createEntry(name, entry.getKind())
                .setVersion(entry.getVersion())
                .addAllUpgradedViewInputs(inputs);
        context
            .log()
            .appendRecord(
                LogRecord.newBuilder()
                    .setCatalogMaintenance(
                        CatalogMaintenance.newBuilder().addUpgradedViews(update)));
        logger.info("Recorded the columns of the inputs of view {}", name);
      }
      return true;
    } catch (LeadershipLostException e) {
      throw e;
    } catch (RuntimeException e) {
      if (logsFailure) {
        logger.warn(
            "Cannot record the columns of the inputs of view {}; retrying: {}",
            name,
            e.getMessage());
      }
      return false;
    }
  }
}
