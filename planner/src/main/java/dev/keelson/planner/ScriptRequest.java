package dev.keelson.planner;

import dev.keelson.planner.catalog.Catalog;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A script as a client submits it.
 *
 * @param jobId names the directory in storage to which the script's JARs are copied
 * @param resume is present if the job resumes another
 */
public record ScriptRequest(
    String jobId,
    String script,
    Session session,
    long submissionTimeMicros,
    Optional<ResumeContext> resume,
    Catalog catalog) {

  /** Creates a request that resumes no job and has an empty catalog. */
  public ScriptRequest(
      String jobId,
      String script,
      Map<String, String> options,
      String baseDirectory,
      long submissionTimeMicros) {
    this(
        jobId,
        script,
        new Session(options, baseDirectory),
        submissionTimeMicros,
        Optional.empty(),
        Catalog.EMPTY);
  }

  public ScriptRequest withResume(ResumeContext context) {
    return new ScriptRequest(
        jobId, script, session, submissionTimeMicros, Optional.of(context), catalog);
  }

  public ScriptRequest withCatalog(Catalog newCatalog) {
    return new ScriptRequest(jobId, script, session, submissionTimeMicros, resume, newCatalog);
  }

  /** Returns whether the job resumes one that had the same script. */
  public boolean resumesUnchangedScript() {
    return resume.filter(ResumeContext::isScriptUnchanged).isPresent();
  }

  /**
   * Returns whether the job resumes one that had the same statements, whose changes of the catalog
   * and of tables have therefore taken effect. The entries that they use may have changed since.
   */
  public boolean resumesSameText() {
    return resume.filter(ResumeContext::hasSameText).isPresent();
  }

  public PlanningRules getRules() {
    return resume.map(ResumeContext::rules).orElse(PlanningRules.CURRENT);
  }

  /** Returns the table's entry in {@link ResumeContext#columnsByTable}. */
  public Optional<List<FieldDescriptor>> findKeptColumns(String tableName) {
    return resume.map(context -> context.columnsByTable().get(tableName));
  }

  /** Returns the table's entry in {@link ResumeContext#sinkColumnsByTable}. */
  public Optional<List<FieldDescriptor>> findResumedSinkColumns(String tableName) {
    return resume.map(context -> context.sinkColumnsByTable().get(tableName));
  }

  /** Returns {@code table} with {@link #findKeptColumns}, unless it declares columns. */
  public TableDefinition addKeptColumns(TableDefinition table) {
    return table.getColumnsCount() > 0
        ? table
        : table.toBuilder()
            .addAllColumns(findKeptColumns(table.getName()).orElse(List.of()))
            .build();
  }

  /** Omits the script, which may contain secrets. */
  @Override
  public String toString() {
    return "ScriptRequest[session=" + session + "]";
  }
}
