package dev.keelson.master.catalog;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.CatalogStore;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.catalog.Warehouse;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.log.CatalogDependency;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.plan.BoundedView;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableRefresh;
import dev.keelson.spi.option.ResumeOptions;
import dev.keelson.spi.option.StreamOptions;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the inputs of a running stream job whose names in the catalog have been given to other
 * tables. The job would go on reading the former ones, and miss the rows of the new ones. A name
 * that no longer exists has no rows to miss. One thread at a time calls it.
 */
public final class CatalogInputs {
  /** Whether the job may decide a checkpoint. */
  public sealed interface CheckResult {}

  public record Current() implements CheckResult {}

  /** The decision must wait, and be checked again. */
  public record Changing() implements CheckResult {}

  /** The job must end with {@code failure} instead. */
  public record Replaced(Failure failure) implements CheckResult {}

  private final LeaderContext context;
  private final String jobId;
  private final Map<String, TableDefinition> tablesByName = new HashMap<>();
  private final Map<String, BoundedView> viewsByName = new HashMap<>();
  // The sources that update and delete their rows, so that no other table can continue them.
  private final Set<String> changingSourceNames = new HashSet<>();
  private Optional<CatalogTransaction> successorTransaction = Optional.empty();
  private CatalogSnapshot checkedCatalog = CatalogSnapshot.EMPTY;

  public CatalogInputs(LeaderContext context, String jobId, StreamPlan plan) {
    this.context = context;
    this.jobId = jobId;
    for (Stage stage : plan.getStagesList()) {
      for (PlanNode node : stage.getFragment().getNodesList()) {
        TableDefinition table =
            node.hasScan() ? node.getScan().getTable() : node.getStream().getSource().getTable();
        boolean followsChanges =
            node.hasScan()
                ? TableRefresh.isRefreshed(table) || !plan.getSettings().getIgnoresTableChanges()
                : node.getStream().hasSource() && !table.getIsFinite();
        if ((node.hasJoin() && !plan.getSettings().getIgnoresTableChanges())
            || TableRefresh.isRefreshed(table)) {
          // Such a view stands for a joined table. A view of the stream is a part of the query.
          viewsByName.putAll(plan.getSettings().getBoundedViewsMap());
        }
        if (followsChanges && !table.hasVersion()) {
          tablesByName.put(table.getName(), table);
          if (node.getStream().hasSource()
              && (Connectors.hasCapability(table, TableCapability.KEYED_CHANGES)
                  || Connectors.hasCapability(table, TableCapability.HAS_HISTORY))) {
            changingSourceNames.add(table.getName());
          }
        }
      }
    }
  }

  /**
   * Lets the job of a materialized view decide checkpoints while {@code transaction}, that of a
   * successor with the same results, is still valid.
   */
  public void acceptSuccessor(CatalogTransaction transaction) {
    successorTransaction = Optional.of(transaction);
  }

  /** Must precede each decision. The checkpoint has no event of a commit that this does not see. */
  public CheckResult checkInputs() {
    CatalogStore store = context.state().getCatalog();
    // A script publishes its rows before its changes of the catalog apply.
    CatalogSnapshot decided = store.getDecidedSnapshot();
    JobRecord job = context.state().getJobs().findJob(jobId).orElse(null);
    if (job == null || decided.equals(checkedCatalog)) {
      return new Current();
    }
    CatalogDependencies meanings = new CatalogDependencies(decided, context.blobs().getKey());
    List<CatalogDependency> dependencies = job.getSubmission().getCatalogDependenciesList();
    if (!meanings.areUnchanged(job.getSubmission())) {
      if (ViewJobs.isContinuation(job)) {
        // ViewMaintainer replaces or ends the job.
        return successorTransaction.filter(each -> store.findConflict(each).isEmpty()).isPresent()
            ? new Current()
            : new Changing();
      }
      if (findReplacedName(dependencies, decided).isPresent()) {
        return findReplacedName(dependencies, store.getSnapshot())
            .<CheckResult>map(name -> new Replaced(createFailure(job, name)))
            .orElseGet(Changing::new);
      }
    }
    checkedCatalog = decided;
    return new Current();
  }

  /** The script that fills a view may itself change the view's inputs when it succeeds. */
  private Optional<TableName> findReplacedName(
      List<CatalogDependency> dependencies, CatalogSnapshot catalog) {
    Set<TableName> ownNames = context.state().getCatalog().getChangedNames(jobId);
    return dependencies.stream()
        .flatMap(dependency -> findReplacement(dependency, catalog).stream())
        .map(TableName::ofEntry)
        .filter(name -> !ownNames.contains(name))
        .findFirst();
  }

  private Failure createFailure(JobRecord job, TableName name) {
    return FailureCodec.createFailure(
        ErrorCode.INPUT_CHANGED,
        "The name %s now refers to another table than the job reads. %s"
            .formatted(
                name,
                job.getSubmission().hasViewJob() ? "Run the statement again" : formatAdvice(name)));
  }

  private String formatAdvice(TableName name) {
    return changingSourceNames.contains(name.toString())
        ? "The job's results have the rows of the former table, so start a new job. If that table has only moved or got further topics, or once it has its name again, resume the job"
        : "Resume the job to read that table; for a table in '%s', add -D %s=true"
            .formatted(StreamOptions.SNAPSHOT_TABLES, ResumeOptions.RELOAD_TABLES);
  }

  private Optional<CatalogEntry> findReplacement(
      CatalogDependency dependency, CatalogSnapshot catalog) {
    TableName name = new TableName(dependency.getSchemaName(), dependency.getTableName());
    TableDefinition table = tablesByName.get(name.toString());
    BoundedView view = viewsByName.get(name.toString());
    return catalog
        .findEntry(name)
        .filter(
            entry ->
                table != null
                    ? !refersToTable(entry, table)
                    : view != null && !refersToView(entry, view));
  }

  private boolean refersToTable(CatalogEntry entry, TableDefinition table) {
    if (Warehouse.isManaged(entry)) {
      return Warehouse.findDirectoryName(Connectors.getPath(table))
          .equals(Optional.of(entry.getDirectoryName()));
    }
    return CatalogEntries.hasTable(entry)
        && findDefinition(entry)
            .filter(definition -> Connectors.hasSameLocation(definition.getTable(), table))
            .isPresent();
  }

  private boolean refersToView(CatalogEntry entry, BoundedView view) {
    return findDefinition(entry)
        .map(CatalogDefinition::getView)
        .filter(
            current ->
                current.getSql().equals(view.getSql())
                    && current.getDefaultSchemaName().equals(view.getDefaultSchemaName()))
        .isPresent();
  }

  private Optional<CatalogDefinition> findDefinition(CatalogEntry entry) {
    EncryptionKey key = context.blobs().getKey();
    return entry.getSecrets().isEmpty() || key.hasKey(entry.getKeyId())
        ? Optional.of(CatalogEntries.readDefinition(entry, key))
        : Optional.empty();
  }
}
