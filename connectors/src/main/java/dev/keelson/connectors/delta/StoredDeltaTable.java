package dev.keelson.connectors.delta;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.schema.ColumnProperties;
import dev.keelson.connectors.delta.schema.MetadataEditor;
import dev.keelson.connectors.delta.schema.StoredPrimaryKey;
import dev.keelson.connectors.delta.schema.TablePropertyCheck;
import dev.keelson.protocol.plan.TableCommand;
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
import java.util.stream.Collectors;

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
                ColumnProperties.describeColumns(snapshot.getTableMetadata())
                    .addAllPartitionColumns(snapshot.getPartitionColumnNames())
                    .addAllPrimaryKey(StoredPrimaryKey.getStoredKey(snapshot))
                    .setComment(snapshot.getMetadata().path("description").asText(""))
                    .build());
  }

  @Override
  public Map<String, String> readStoredOptions() {
    return Map.copyOf(
        Maps.filterEntries(
            readSnapshot().getProperties(),
            property -> TablePropertyCheck.isDeclarable(property.getKey(), property.getValue())));
  }

  @Override
  public Map<String, String> readOverriddenOptions() {
    return retention.hasOption()
        ? retention.findLongerProperties(readSnapshot().getTableMetadata())
        : Map.of();
  }

  @Override
  public Set<String> listSupersededOptionKeys() {
    if (declaredProperties.isEmpty() && !retention.hasOption()) {
      return Set.of();
    }
    DeltaSnapshot snapshot = readSnapshot();
    return snapshot.exists()
        ? Sets.union(
            declaredProperties.keySet(), listOutdatedRetentionKeys(snapshot.getTableMetadata()))
        : Set.of();
  }

  /**
   * Returns the keys of the retention options whose property has been extended since their
   * declaration.
   */
  private Set<String> listOutdatedRetentionKeys(DeltaMetadata metadata) {
    return retention.findLongerProperties(metadata).entrySet().stream()
        .filter(property -> !TablePropertyCheck.hasProperty(declaredProperties, property))
        .flatMap(property -> DeltaRetention.findOptionKey(property.getKey()).stream())
        .collect(Collectors.toSet());
  }

  @Override
  public Set<String> listOverridingOptionKeys(TableCommand command) {
    return DeltaRetention.findOptionKey(command.getSetProperty().getKey())
        .map(Set::of)
        .orElse(Set.of());
  }

  @Override
  public boolean hasDeclaredOptions() {
    if (declaredProperties.isEmpty()) {
      return true;
    }
    Map<String, String> properties = readSnapshot().getProperties();
    return declaredProperties.entrySet().stream()
        .allMatch(declared -> TablePropertyCheck.hasProperty(properties, declared));
  }

  @Override
  public void validateStoredOptions() {
    if (!declaredProperties.isEmpty()) {
      TablePropertyCheck.checkDeclaredProperties(declaredProperties, readSnapshot());
    }
  }

  @Override
  public Optional<Duration> readRetention(List<TableCommand> commands) {
    DeltaSnapshot snapshot = readSnapshot();
    DeltaMetadata metadata =
        commands.isEmpty()
            ? snapshot.getTableMetadata()
            : MetadataEditor.applyCommands(snapshot, commands);
    return retention
        .removeOptions(listOutdatedRetentionKeys(metadata))
        .findVacuumRetention(metadata, false);
  }

  private DeltaSnapshot readSnapshot() {
    try (DeltaLog log = logFactory.get()) {
      return log.refreshSnapshot();
    }
  }
}
