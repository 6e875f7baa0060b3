package dev.keelson.master.garbage;

import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.JobRecords;
import dev.keelson.planner.catalog.CatalogExport;
import dev.keelson.planner.catalog.Warehouse;
import dev.keelson.protocol.log.CatalogMaintenance;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.plan.DroppedTable;
import dev.keelson.spi.ConnectorContext;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Deletes the directories of dropped managed tables after their retention. One thread calls it. */
record DroppedTableSweeper(
    LeaderContext context, SweepSchedule sweeps, List<Long> sweepDelaysMillis) {
  // Bounds the record that a pass appends.
  private static final int MAX_TABLES_PER_PASS = 5000;

  void sweepTables(CatalogExport.Content catalog, long nowMillis) {
    List<DroppedTable> expiredTables =
        catalog.droppedTables().stream()
            .filter(table -> nowMillis - table.getDropTimeMillis() >= table.getRetentionMillis())
            .toList();
    if (expiredTables.isEmpty()) {
      return;
    }
    Set<String> usedNames = listUsedDirectoryNames();
    Set<String> registeredNames =
        catalog.snapshot().listEntries().stream()
            .flatMap(entry -> Warehouse.findDirectoryName(entry).stream())
            .collect(Collectors.toSet());
    CatalogMaintenance.Builder maintenance = CatalogMaintenance.newBuilder();
    expiredTables.stream()
        .filter(table -> !usedNames.contains(table.getDirectoryName()))
        .limit(MAX_TABLES_PER_PASS)
        // A directory that another entry names is that entry's from now on.
        .filter(
            table ->
                registeredNames.contains(table.getDirectoryName())
                    || advanceSweeps(table, nowMillis))
        .forEach(table -> maintenance.addDeletedDirectoryNames(table.getDirectoryName()));
    if (maintenance.getDeletedDirectoryNamesCount() > 0) {
      context.log().appendRecord(LogRecord.newBuilder().setCatalogMaintenance(maintenance));
    }
  }

  /** Returns the directories that a job can still read or write. */
  private Set<String> listUsedDirectoryNames() {
    return Stream.concat(
            context.pinnedTables().getOldestPinMillisByTable().keySet().stream(),
            context.state().getJobs().listUnfinishedJobs().stream()
                .flatMap(job -> JobRecords.listTableIdentities(job.getSubmission()).stream()))
        .flatMap(uri -> Warehouse.findDirectoryName(uri).stream())
        .collect(Collectors.toSet());
  }

  private boolean advanceSweeps(DroppedTable table, long nowMillis) {
    ConnectorContext storage = context.connectorContext();
    return sweeps.advanceSweeps(
        "dropped table " + table.getDirectoryName(),
        table.getDropTimeMillis() + table.getRetentionMillis(),
        sweepDelaysMillis,
        nowMillis,
        () ->
            storage
                .objectStore()
                .deleteDirectory(
                    new Warehouse(storage.storageUri()).getUri(table.getDirectoryName()),
                    Set.of()));
  }
}
