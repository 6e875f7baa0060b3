package dev.keelson.planner.catalog;

import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.planner.write.LocalTables;
import dev.keelson.protocol.plan.JobPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Runs scripts in this process, and keeps the catalog between them. */
final class LocalCatalog {
  private final Path directory;
  private CatalogSnapshot snapshot = CatalogSnapshot.EMPTY;

  LocalCatalog(Path directory) {
    this.directory = directory;
  }

  CatalogSnapshot getSnapshot() {
    return snapshot;
  }

  JobPlan planScript(String script) {
    return ScriptPlanner.planScript(
        new ScriptRequest("job", script, Map.of(), directory.toString(), 0)
            .withCatalog(new Catalog(snapshot, SecretCipher.NONE)),
        LocalJobRunner.createContext(directory));
  }

  /** Returns the rows of the last result. */
  List<String> runScript(String script) {
    LocalJobRunner.JobResult job = LocalJobRunner.runPlan(planScript(script), directory);
    new LocalTables(directory).commitJob(job);
    snapshot = snapshot.applyChanges(job.plan().getCatalogTransaction().getChangesList());
    return job.results().getOrDefault(job.plan().getResultsCount() - 1, List.of()).stream()
        .map(LocalTables::formatRow)
        .toList();
  }
}
