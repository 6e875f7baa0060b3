package dev.keelson.connectors.delta;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.schema.ColumnProperties;
import dev.keelson.connectors.delta.schema.StoredPrimaryKey;
import dev.keelson.connectors.delta.schema.TablePropertyCheck;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.StoredTable;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * A Delta table of the catalog.
 *
 * @param sinkFactory creates the sink that creates the table
 */
record StoredDeltaTable(
    Supplier<DeltaLog> logFactory,
    Supplier<DeltaSink> sinkFactory,
    DeltaRetention retention,
    Map<String, String> declaredProperties)
    implements StoredTable {
  /**
   * All creators of a table share this owner and token, so the commit marker lets only the first
   * one write.
   */
  private static final String CREATOR_ID = "catalog";

  @Override
  public void validateDeclaration() {
    sinkFactory.get().validateCreation();
  }

  @Override
  public void createIfAbsent() {
    if (readSnapshot().exists()) {
      return;
    }
    try (SinkCommitter committer =
        sinkFactory.get().createCommitter(new FencingToken(CREATOR_ID, 0))) {
      committer.publishCommit(new SinkCommit(CREATOR_ID, 1, false, List.of()));
    } catch (KeelsonException e) {
      if (!readSnapshot().exists()) {
        throw e;
      }
    }
  }

  @Override
  public Optional<TableDefinition> readSchema() {
    return Optional.of(readSnapshot())
        .filter(DeltaSnapshot::exists)
        .map(
            snapshot ->
                ColumnProperties.describeColumns(snapshot.getSchema())
                    .addAllPartitionColumns(snapshot.getPartitionColumnNames())
                    .addAllPrimaryKey(StoredPrimaryKey.getStoredKey(snapshot))
                    .setComment(snapshot.getMetadata().path("description").asText(""))
                    .build());
  }

  @Override
  public Set<String> listStoredOptionKeys() {
    return declaredProperties.keySet();
  }

  @Override
  public void validateStoredOptions() {
    if (!declaredProperties.isEmpty()) {
      TablePropertyCheck.checkDeclaredProperties(declaredProperties, readSnapshot());
    }
  }

  @Override
  public Optional<Duration> readRetention() {
    return retention.findVacuumRetention(readSnapshot(), false);
  }

  private DeltaSnapshot readSnapshot() {
    try (DeltaLog log = logFactory.get()) {
      return log.refreshSnapshot();
    }
  }
}
