package dev.keelson.master.access;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.Privilege;
import dev.keelson.protocol.plan.ReadTable;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.spi.option.ResumeOptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Records and checks the privileges of a stream job, including that of a materialized view.
 *
 * <p>Invariant: they cover the id of every table that the job reads, writes or has retained.
 */
public final class JobPrivileges {
  private JobPrivileges() {}

  /**
   * The read tables are recorded for every user, because a successor's user can have fewer roles.
   */
  public static void addPrivileges(CatalogTransaction transaction, Submission.Builder submission) {
    submission.addAllReadTables(transaction.getReadTablesList()).setHasRecordedTables(true);
    if (!Users.isRestricted(submission.getUser())) {
      return;
    }
    submission.putAllRequiredPrivileges(transaction.getRequiredPrivilegesMap());
    submission
        .getReadTablesList()
        .forEach(table -> submission.putPrivilegesByTableId(table.getTableId(), Privilege.SELECT));
    transaction
        .getWrittenTableIdsList()
        .forEach(tableId -> submission.putPrivilegesByTableId(tableId, Privilege.MODIFY));
    if (submission.hasViewJob()) {
      submission.putPrivilegesByTableId(submission.getViewJob().getTableId(), Privilege.MODIFY);
    }
  }

  /**
   * Adds the tables whose rows {@code plan} keeps from {@code predecessor}, although their names
   * now refer to other tables.
   */
  public static void addRetainedTables(
      Submission predecessor, JobPlan plan, Submission.Builder submission) {
    // A view is filled again if the location of an input has changed.
    if (submission.hasViewJob() || !predecessor.getHasRetainedTables()) {
      return;
    }
    Set<String> retainedNames =
        StateDescriber.describePlan(plan.getStream()).getScansList().stream()
            .filter(StateDescription.Scan::getIsRetained)
            .map(StateDescription.Scan::getTableName)
            .collect(Collectors.toSet());
    Set<Long> currentIds =
        plan.getCatalogTransaction().getReadTablesList().stream()
            .map(ReadTable::getTableId)
            .collect(Collectors.toSet());
    listReadTables(predecessor).stream()
        .filter(table -> !currentIds.contains(table.getTableId()))
        .filter(
            table ->
                table.getName().isEmpty()
                    ? !retainedNames.isEmpty()
                    : retainedNames.contains(table.getName()))
        .forEach(submission::addReadTables);
  }

  private static List<ReadTable> listReadTables(Submission submission) {
    return submission.getHasRecordedTables()
        ? submission.getReadTablesList()
        : submission.getPrivilegesByTableIdMap().entrySet().stream()
            .filter(entry -> entry.getValue() == Privilege.SELECT)
            .map(entry -> ReadTable.newBuilder().setTableId(entry.getKey()).build())
            .toList();
  }

  /** Throws ACCESS_DENIED unless {@code catalog} gives the job's user all that the job needs. */
  public static void checkPrivileges(Submission submission, CatalogSnapshot catalog) {
    if (!Users.isRestricted(submission.getUser())) {
      return;
    }
    Map<Long, Privilege> unchecked = new HashMap<>(submission.getPrivilegesByTableIdMap());
    Set<String> usedSchemaNames = new HashSet<>();
    // A RENAME may have moved a table to another schema.
    for (CatalogEntry entry : catalog.listEntries()) {
      if (unchecked.remove(entry.getTableId()) instanceof Privilege privilege) {
        checkTablePrivilege(submission, catalog, entry, privilege);
        usedSchemaNames.add(entry.getSchemaName());
      }
    }
    submission.getCatalogDependenciesList().stream()
        .flatMap(
            name ->
                catalog
                    .findEntry(new TableName(name.getSchemaName(), name.getTableName()))
                    .stream())
        .filter(entry -> entry.getKind() == CatalogEntry.Kind.VIEW)
        .forEach(view -> usedSchemaNames.add(view.getSchemaName()));
    // The tables of an external catalog have no entries, and DROP CATALOG deletes its grants.
    submission.getRequiredPrivilegesMap().keySet().stream()
        .filter(
            name ->
                name.contains(".")
                    && catalog
                        .findEntry(TableName.ofSchema(name))
                        .filter(entry -> entry.getKind() == CatalogEntry.Kind.SCHEMA)
                        .isEmpty())
        .forEach(usedSchemaNames::add);
    // Such a job ends by itself, and the tables that its script creates have no entries until then.
    boolean isViewRefresh =
        submission.hasViewJob() && !submission.getViewJob().hasFreshnessMillis();
    submission
        .getRequiredPrivilegesMap()
        .forEach(
            (schemaName, privilege) -> {
              if (usedSchemaNames.contains(schemaName)
                  || isViewRefresh
                  || !submission.getHasRecordedTables()) {
                Users.checkPrivilege(
                    submission.getUser(), schemaName, catalog.listGrants(schemaName), privilege);
              }
            });
    // ViewMaintainer cancels the job of a dropped view.
    boolean isViewDropped =
        submission.hasViewJob() && unchecked.containsKey(submission.getViewJob().getTableId());
    if (!unchecked.isEmpty() && !isViewRefresh && !isViewDropped) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED,
          "A table of the job has been dropped, so no grant of user '%s' applies to it%s"
              .formatted(
                  submission.getUser().getName(), describeReload(submission, unchecked.keySet())));
    }
  }

  private static void checkTablePrivilege(
      Submission submission, CatalogSnapshot catalog, CatalogEntry table, Privilege privilege) {
    String schemaName = table.getSchemaName();
    try {
      Users.checkPrivilege(
          submission.getUser(), schemaName, catalog.listGrants(schemaName), privilege);
    } catch (KeelsonException e) {
      throw new KeelsonException(
          e.getErrorCode(),
          e.getMessage() + describeReload(submission, Set.of(table.getTableId())),
          e);
    }
  }

  /** Returns advice if one of {@code tableIds} is retained under the name of another read table. */
  private static String describeReload(Submission submission, Set<Long> tableIds) {
    List<ReadTable> tables = submission.getReadTablesList();
    boolean isRetained =
        submission.hasResumedCommit()
            && tables.stream()
                .filter(table -> tableIds.contains(table.getTableId()))
                .anyMatch(
                    table ->
                        table.getName().isEmpty()
                            || tables.stream()
                                .anyMatch(
                                    other ->
                                        other.getName().equals(table.getName())
                                            && other.getTableId() != table.getTableId()));
    return isRetained
        ? ". The checkpoint has the rows of a table whose name now refers to another. To read that one, start a new job, or resume with '%s' = 'true' if the join allows a reload"
            .formatted(ResumeOptions.RELOAD_TABLES.key())
        : "";
  }
}
