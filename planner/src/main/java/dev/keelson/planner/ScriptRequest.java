package dev.keelson.planner;

import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.spi.function.SqlVersions;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A script as a client submits it.
 *
 * @param jobId names the directory in storage to which the script's JARs are copied
 * @param definitions the client's {@code -D} arguments: job options and values of {@code ${key}}
 * @param baseDirectory the absolute path against which relative paths are resolved
 * @param resumedOperatorIds the operators in the checkpoint that the job resumes, if any
 * @param resumedSourceIds the sources that have positions in that checkpoint
 * @param resumesUnchangedScript whether the job resumes one that had the same script
 * @param sqlVersion one of {@link SqlVersions}: that of the resumed job, or the current one
 * @param columnsByTable the tables whose splits another plan reads. A table without a column list
 *     gets these columns, unless there are none.
 * @param conditionsByTable the only conjuncts that may prune those tables, as of {@code
 *     StateDescriber.nameColumns}
 */
public record ScriptRequest(
    String jobId,
    String script,
    Map<String, String> definitions,
    String baseDirectory,
    long submissionTimeMicros,
    List<String> resumedOperatorIds,
    List<String> resumedSourceIds,
    boolean resumesUnchangedScript,
    int sqlVersion,
    Map<String, List<FieldDescriptor>> columnsByTable,
    Map<String, Set<Expression>> conditionsByTable) {
  /** Creates a request whose tables have their declared or current columns. */
  public ScriptRequest(
      String jobId,
      String script,
      Map<String, String> definitions,
      String baseDirectory,
      long submissionTimeMicros,
      List<String> resumedOperatorIds,
      List<String> resumedSourceIds,
      boolean resumesUnchangedScript,
      int sqlVersion) {
    this(
        jobId,
        script,
        definitions,
        baseDirectory,
        submissionTimeMicros,
        resumedOperatorIds,
        resumedSourceIds,
        resumesUnchangedScript,
        sqlVersion,
        Map.of(),
        Map.of());
  }

  /** Creates a request that resumes no job. */
  public ScriptRequest(
      String jobId,
      String script,
      Map<String, String> definitions,
      String baseDirectory,
      long submissionTimeMicros) {
    this(
        jobId,
        script,
        definitions,
        baseDirectory,
        submissionTimeMicros,
        List.of(),
        List.of(),
        false,
        SqlVersions.CURRENT);
  }

  public ScriptRequest {
    definitions = Map.copyOf(definitions);
  }

  public ScriptRequest withKeptTables(
      Map<String, List<FieldDescriptor>> columns, Map<String, Set<Expression>> conditions) {
    return new ScriptRequest(
        jobId,
        script,
        definitions,
        baseDirectory,
        submissionTimeMicros,
        resumedOperatorIds,
        resumedSourceIds,
        resumesUnchangedScript,
        sqlVersion,
        columns,
        conditions);
  }

  /** Omits the script and the definitions, which may contain secrets. */
  @Override
  public String toString() {
    return "ScriptRequest[baseDirectory=" + baseDirectory + "]";
  }
}
