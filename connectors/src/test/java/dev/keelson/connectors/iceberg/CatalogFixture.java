package dev.keelson.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.ExternalCatalog;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/**
 * Defines tables in the schema {@code db} of a catalog as the planner does, and changes them as
 * another engine does.
 */
record CatalogFixture(TestTables tables, Map<String, String> options) {
  static final String SCHEMA_NAME = "db";

  CatalogFixture(TestTables tables, URI uri) {
    this(tables, Map.of("type", "iceberg", "uri", uri.toString()));
  }

  ExternalCatalog openCatalog() {
    return new ConnectorRegistry(tables.getContext())
        .openCatalog(Connectors.defineCatalog("lake", options));
  }

  /** Returns the definition of a sink that creates a table with a new name. */
  TableDefinition stageTable(TableDefinition declaration) {
    var _ = openCatalog().createSchema(SCHEMA_NAME, Optional.empty());
    return addWriteFormat(
        openCatalog()
            .defineTable(SCHEMA_NAME, "t" + UUID.randomUUID(), declaration, Optional.empty()));
  }

  /** Returns the definition of a sink that writes an existing table without rows. */
  TableDefinition createTable(TableDefinition declaration) {
    TableDefinition staged = stageTable(declaration);
    try (SinkCommitter committer =
        tables.createSink(staged, Mode.CREATE).createCommitter(new FencingToken("creator", 1))) {
      committer.publishCommit(new SinkCommit("creator", 1, false, List.of()));
    }
    return staged.toBuilder()
        .putAllOptions(
            openCatalog()
                .findTable(SCHEMA_NAME, RestTable.decodeTarget(staged).getName())
                .orElseThrow()
                .getOptionsMap())
        .build();
  }

  private TableDefinition addWriteFormat(TableDefinition table) {
    return table.toBuilder()
        .setWriteFormat(tables.createSink(table, Mode.CREATE).resolveWriteFormat())
        .build();
  }

  RestTable openTable(TableDefinition table) {
    return RestTable.parseOptions(table, new TableOptions(table, tables.getContext()));
  }

  TableMetadata loadTable(TableDefinition table) {
    return openTable(table).loadTable().orElseThrow();
  }

  void commitOutsideChange(
      TableDefinition table, BiConsumer<TableMetadata, TableMetadata.Builder> editor) {
    TableMetadata base = loadTable(table);
    TableMetadata.Builder changed = TableMetadata.buildFrom(base);
    editor.accept(base, changed);
    assertThat(
            openTable(table)
                .tryCommit(new UpdateTableRequest(List.of(), changed.build().changes())))
        .isPresent();
  }

  void expireSnapshots(TableDefinition table) {
    commitOutsideChange(
        table,
        (base, changed) ->
            changed.removeSnapshots(
                base.snapshots().stream()
                    .filter(snapshot -> !snapshot.equals(base.currentSnapshot()))
                    .toList()));
  }
}
