package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.planner.sql.StreamFindings;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.spi.ConnectorRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the statements of a script define. The statement handlers fill it, and the job planners read
 * it.
 */
public final class ScriptAnalysis {
  private final ScriptRequest request;
  private final ConnectorRegistry connectors;
  private final ScriptScope scope;
  private final WritePlanner writes;
  private final TableScans scans = new TableScans();
  private final ScriptOptions options = new ScriptOptions();
  private final StreamFindings streamFindings = new StreamFindings();
  private final List<Table> tables = new ArrayList<>();
  private List<String> jarUris = List.of();
  private @Nullable Token profiledStatement;
  private boolean hasExplain;

  ScriptAnalysis(ScriptRequest request, ConnectorRegistry connectors) {
    this.request = request;
    this.connectors = connectors;
    this.scope = new ScriptScope(scans::readsUnboundedTable, request.getRules());
    this.writes = new WritePlanner(connectors);
  }

  public ScriptRequest getRequest() {
    return request;
  }

  public ConnectorRegistry getConnectors() {
    return connectors;
  }

  public ScriptScope getScope() {
    return scope;
  }

  /** Returns the sinks and results of the job. */
  public WritePlanner getWrites() {
    return writes;
  }

  public TableScans getScans() {
    return scans;
  }

  public ScriptOptions getOptions() {
    return options;
  }

  public StreamFindings getStreamFindings() {
    return streamFindings;
  }

  /** Returns the declared tables, including those whose name a later statement took. */
  public List<Table> getTables() {
    return List.copyOf(tables);
  }

  void addTable(Table table) {
    tables.add(table);
    scope.putRelation(table.getName().value(), table);
  }

  /** Returns the declared table that {@code name} now refers to. */
  public Optional<Table> findTable(String name) {
    return findTable(TableName.createUnqualified(name));
  }

  private Optional<Table> findTable(TableName name) {
    return scope.findRelation(name).filter(Table.class::isInstance).map(Table.class::cast);
  }

  /** Returns the target of a statement that changes a table. */
  Table getTable(Token name) {
    return name.reportErrors(() -> findTable(name.getTableName()))
        .orElseThrow(
            () ->
                name.createError(
                    ErrorCode.INVALID_SQL,
                    "%s is not a table that CREATE TABLE ... WITH has declared"
                        .formatted(name.value())));
  }

  void setJarUris(List<String> uris) {
    jarUris = List.copyOf(uris);
  }

  public JobSettings getSettings() {
    return JobSettings.newBuilder()
        .addAllJarUris(jarUris)
        .putAllOptions(options.getValues())
        .setSubmissionTimeMicros(request.submissionTimeMicros())
        .build();
  }

  /** Returns the position of the script's EXPLAIN ANALYZE. */
  public Optional<Token> getProfiledStatement() {
    return Optional.ofNullable(profiledStatement);
  }

  void setProfiledStatement(Token statement) {
    profiledStatement = statement;
  }

  /** A plain EXPLAIN is a batch job even if its statement would be a stream job. */
  public boolean hasExplain() {
    return hasExplain;
  }

  void markExplained() {
    hasExplain = true;
  }
}
