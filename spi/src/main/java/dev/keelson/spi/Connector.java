package dev.keelson.spi;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.storage.ObjectUris;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Gives access to one kind of table. Both factory methods validate the table's options, refuse
 * unknown ones, and perform no I/O.
 *
 * <p>A connector is registered in {@code META-INF/services/dev.keelson.spi.Connector} on the nodes'
 * class path. One instance serves all jobs and threads.
 */
public interface Connector {
  /** Returns the value of the {@code connector} option that selects this connector. */
  String getName();

  /** Returns the capabilities of {@code table}, without I/O and without validating its options. */
  Set<TableCapability> getCapabilities(TableDefinition table);

  /** Returns the keys of the options that address a stored table. */
  default List<String> getLocationKeys() {
    return List.of(TableOptions.PATH);
  }

  /**
   * Returns, without I/O, whether two values of location option {@code key} address the same table.
   * They can differ in how a client connects, as in a password.
   */
  default boolean isSameLocation(String key, String value, String otherValue) {
    return value.equals(otherValue);
  }

  /**
   * Returns whether the option {@code key} with {@code value} can change the rows of an unbounded
   * table that a job continues to read from its positions.
   */
  default boolean affectsStreamRows(String key, String value) {
    return true;
  }

  /**
   * Returns, without I/O, a text that differs between two declarations with equal options if they
   * can give the column {@code columnName} other values. It is empty for a field that is read by
   * name.
   */
  default String describeColumnOrigin(TableDefinition table, String columnName) {
    return "";
  }

  /**
   * Returns the names of the {@code ${env:NAME}} references in {@code value}, the value of location
   * option {@code key}, that cannot stay secret. A table's location is part of its identity in the
   * master log, and of checkpoints, dead letters and error messages.
   */
  default List<String> listDisclosedVariables(
      String key, String value, Map<String, String> environment) {
    return TableOptions.VARIABLE.matcher(value).results().map(match -> match.group(1)).toList();
  }

  /**
   * Returns the keys of the options that an error of a stream job can ask for. A script that
   * changes only these resumes as an unchanged script.
   */
  default List<String> getRecoveryKeys() {
    return List.of();
  }

  /** Returns whether {@code uri} names table metadata, which planning reads also for a sink. */
  default boolean isMetadataUri(String uri) {
    return false;
  }

  /** Returns whether the catalog must encrypt and hide the value of the option {@code key}. */
  default boolean mayHoldSecret(String key) {
    return true;
  }

  /** Returns, without I/O, the storage of {@code table} if that determines its schema. */
  default Optional<StoredTable> findStoredTable(TableDefinition table, ConnectorContext context) {
    return Optional.empty();
  }

  /**
   * Returns, without I/O, the offset of the next record at a stream reader's {@code position}, if
   * it has one.
   */
  default OptionalLong findOffset(ByteString position) {
    return OptionalLong.empty();
  }

  /**
   * Returns the definition by which a materialized view reads the rows of {@code table} and all
   * their later changes, or {@code table} if it has none.
   */
  default TableDefinition defineStream(TableDefinition table) {
    return table;
  }

  /**
   * Returns whether a later job starts at later positions of the unbounded {@code table}, although
   * the table keeps its records.
   */
  default boolean hasMovingStart(TableDefinition table, ConnectorContext context) {
    return false;
  }

  /**
   * Returns, without I/O, whether the location options of {@code table}, which has no secret ones,
   * select the stream partition {@code partitionName}.
   */
  default boolean includesPartition(
      TableDefinition table, String partitionName, ConnectorContext context) {
    return false;
  }

  /**
   * For a table with a moving start, returns the positions of the first remaining records of a job
   * that has started at {@code firstPositions}. Any other partition starts at its beginning. This
   * may ask the server.
   */
  default Map<String, ByteString> repeatStartPositions(
      TableDefinition table, Map<String, ByteString> firstPositions, ConnectorContext context) {
    return firstPositions;
  }

  /**
   * Returns the start positions of the partitions that an edit of the options of the unbounded
   * {@code table} adds to a resumed job. This may ask the server.
   *
   * @param formerTable the definition with which the job has reached {@code positions}, if known
   */
  default Map<String, ByteString> resolveAddedPositions(
      TableDefinition table,
      Optional<TableDefinition> formerTable,
      Map<String, ByteString> positions,
      ConnectorContext context) {
    return Map.of();
  }

  /**
   * Returns whether an upsert into {@code table} can overwrite a stored value, other than NULL, of
   * {@code column}. Without {@link TableCapability#STORES_SCHEMA}, every stored row counts. Blocks.
   */
  default boolean hasValues(
      TableDefinition table, FieldDescriptor column, ConnectorContext context) {
    return false;
  }

  /**
   * Returns, without I/O, the catalog with the name and the options of {@code catalog}, if the
   * connector has catalogs.
   */
  default Optional<ExternalCatalog> openCatalog(TableDefinition catalog, ConnectorContext context) {
    return Optional.empty();
  }

  TableSource createSource(TableDefinition table, ConnectorContext context);

  TableSink createSink(SinkDefinition sink, ConnectorContext context);

  /**
   * Refuses an option that {@code sink} accepts but would not obey. Only a submission calls this,
   * so a running job with such an option continues.
   */
  default void validateSubmittedSink(SinkDefinition sink) {}

  /** Like {@link #validateSubmittedSink}, for a table that is read. */
  default void validateSubmittedSource(TableDefinition table) {}

  /**
   * Returns {@link TableSink#resolveWrittenIdentities} for a table that is written. This may ask
   * the server. The default suits tables that have a path, or store nothing.
   */
  default List<String> resolveWrittenIdentities(TableDefinition table, ConnectorContext context) {
    return table.containsOptions(TableOptions.PATH)
        ? List.of(ObjectUris.resolveCanonicalUri(new TableOptions(table, context).getPathUri()))
        : List.of();
  }

  /** Returns the identities of all tables whose rows a read of {@code table} can depend on. */
  default List<String> resolveReadIdentities(TableDefinition table, ConnectorContext context) {
    return resolveWrittenIdentities(table, context);
  }

  /**
   * Returns whether a read of {@code table} omits {@code identity}, although that is a part of a
   * read identity.
   */
  default boolean excludesIdentity(
      TableDefinition table, ConnectorContext context, String identity) {
    return false;
  }

  /**
   * Throws if the unbounded {@code table} would find the output of {@code writtenTable}, although
   * its options do not name that table. This may ask the server.
   */
  default void rejectDiscoveredSink(
      TableDefinition table, TableDefinition writtenTable, ConnectorContext context) {}
}
