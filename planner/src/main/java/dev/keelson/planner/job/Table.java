package dev.keelson.planner.job;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.ConnectorRegistry;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableSource;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A declared table. Its source is created on first use, and then pins one version. */
final class Table implements Relation {
  private final Token name;
  private final TableDefinition definition;
  private final ConnectorRegistry connectors;
  private final Map<LogicalNode, TableSource> scanSources;
  private @Nullable TableSource source;
  private @Nullable List<Field> columns;
  private boolean isUsed;

  /** Creates a table that records the source of each of its scans in {@code scanSources}. */
  Table(
      Token name,
      TableDefinition definition,
      ConnectorRegistry connectors,
      Map<LogicalNode, TableSource> scanSources) {
    this.name = name;
    this.definition = definition;
    this.connectors = connectors;
    this.scanSources = scanSources;
  }

  Token getName() {
    return name;
  }

  @Override
  public List<Field> getColumns() {
    if (columns == null) {
      columns = name.reportErrors(() -> getSource().getColumns());
    }
    return columns;
  }

  /** Each reference has its own scan, with its own columns and splits. */
  @Override
  public LogicalNode getNode() {
    ScanNode.Builder scan =
        ScanNode.newBuilder()
            .setTable(withColumns(definition, getColumns()))
            .addAllColumns(Nodes.listRange(0, getColumns().size()));
    LogicalNode node =
        LogicalNode.create(
            PlanNode.newBuilder().setScan(scan),
            TypeCodec.encodeTypes(getColumns().stream().map(Field::type).toList()));
    scanSources.put(node, getSource());
    return node.setName(name.value());
  }

  private TableSource getSource() {
    isUsed = true;
    if (source == null) {
      source = connectors.createSource(definition);
    }
    return source;
  }

  /**
   * Returns the definition for an INSERT. Without declared columns it has those of the existing
   * table, or none if the table does not exist yet.
   */
  TableDefinition getSinkDefinition() {
    isUsed = true;
    if (definition.getColumnsCount() > 0) {
      return definition;
    }
    try {
      return withColumns(definition, getColumns());
    } catch (KeelsonException e) {
      if (e.getErrorCode() == ErrorCode.PATH_NOT_FOUND) {
        return definition;
      }
      throw e;
    }
  }

  /** Refuses the options of a table that no query uses, unless they suit a source or a sink. */
  void validateIfUnused() {
    if (isUsed) {
      return;
    }
    try {
      name.reportErrors(this::getSource);
    } catch (KeelsonException sourceError) {
      try {
        connectors.createSink(SinkDefinition.newBuilder().setTable(definition).build());
      } catch (KeelsonException sinkError) {
        sourceError.addSuppressed(sinkError);
        throw sourceError;
      }
    }
  }

  static TableDefinition withColumns(TableDefinition table, List<Field> columns) {
    return table.toBuilder().clearColumns().addAllColumns(TypeCodec.encodeFields(columns)).build();
  }
}
