package dev.keelson.spi;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * The installed connectors, and what they declare about table definitions. No method performs I/O.
 * A table with an unknown connector has no capability and no location; {@link #getConnector}
 * refuses it.
 */
public final class Connectors {
  // The thread's context class loader may be that of a job, whose JARs must not add a connector.
  private static final ImmutableMap<String, Connector> CONNECTORS_BY_NAME =
      Maps.uniqueIndex(
          ServiceLoader.load(Connector.class, Connector.class.getClassLoader()),
          Connector::getName);

  private static final String CATALOG_TYPE = "type";

  private Connectors() {}

  public static List<Connector> listConnectors() {
    return CONNECTORS_BY_NAME.values().asList();
  }

  /** Returns the connector that the {@code connector} option of {@code table} selects. */
  public static Connector getConnector(TableDefinition table) {
    return findConnector(table)
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INVALID_OPTION,
                    "Option 'connector' of table %s is '%s'; expected one of %s"
                        .formatted(
                            table.getName(),
                            getConnectorName(table),
                            CONNECTORS_BY_NAME.keySet())));
  }

  public static boolean hasCapability(TableDefinition table, TableCapability capability) {
    return findConnector(table)
        .filter(connector -> connector.getCapabilities(table).contains(capability))
        .isPresent();
  }

  /** Returns the options that address the stored table, with their variables unresolved. */
  public static Map<String, String> getLocation(TableDefinition table) {
    Map<String, String> location = new LinkedHashMap<>();
    for (String key : findConnector(table).map(Connector::getLocationKeys).orElse(List.of())) {
      if (table.containsOptions(key)) {
        location.put(key, table.getOptionsOrThrow(key));
      }
    }
    return location;
  }

  /** Returns the {@code connector} option, and the location options that hold no secret. */
  public static Map<String, String> getPublicLocation(TableDefinition table) {
    Map<String, String> options = getLocation(table);
    options.keySet().removeIf(key -> mayHoldSecret(table, key));
    options.put(TableOptions.CONNECTOR, getConnectorName(table));
    return options;
  }

  /** See {@link Connector#isSameLocation}. */
  public static boolean hasSameLocation(TableDefinition table, TableDefinition other) {
    Map<String, String> location = getLocation(table);
    return location.keySet().equals(getLocation(other).keySet())
        && location.entrySet().stream()
            .allMatch(
                option ->
                    getConnector(table)
                        .isSameLocation(
                            option.getKey(),
                            option.getValue(),
                            other.getOptionsOrThrow(option.getKey())));
  }

  /** See {@link Connector#isMetadataUri}. */
  public static boolean isMetadataUri(String uri) {
    return listConnectors().stream().anyMatch(connector -> connector.isMetadataUri(uri));
  }

  /** Returns whether {@code table} is stored under a path or a storage URI. */
  public static boolean hasPath(TableDefinition table) {
    return table.containsOptions(TableOptions.PATH);
  }

  /** Returns the declared path of {@code table}, or the empty string. */
  public static String getPath(TableDefinition table) {
    return table.getOptionsOrDefault(TableOptions.PATH, "");
  }

  /** Returns whether the value of the table option {@code key} is a path or a storage URI. */
  public static boolean isPathOption(String key) {
    return key.equals(TableOptions.PATH);
  }

  /** Returns whether the meaning of {@code location} depends on the client's working directory. */
  public static boolean isRelativePath(String location) {
    return !location.isEmpty()
        && !location.startsWith(TableOptions.VARIABLE_PREFIX)
        && !ObjectUris.isAbsolute(location);
  }

  /** Returns {@code table} with relative paths resolved against the client's working directory. */
  public static TableDefinition resolvePaths(TableDefinition table, Path workingDirectory) {
    String path = getPath(table);
    if (path.isEmpty() || path.startsWith(TableOptions.VARIABLE_PREFIX)) {
      return table;
    }
    return table.toBuilder()
        .putOptions(TableOptions.PATH, ObjectUris.resolveUri(path, workingDirectory))
        .build();
  }

  /** Converts the options of CREATE CATALOG, whose {@code type} selects the connector. */
  public static TableDefinition defineCatalog(String name, Map<String, String> options) {
    String type = options.getOrDefault(CATALOG_TYPE, "");
    TableDefinition catalog =
        TableDefinition.newBuilder()
            .setName(name)
            .putAllOptions(options)
            .removeOptions(CATALOG_TYPE)
            .putOptions(TableOptions.CONNECTOR, type)
            .build();
    if (options.containsKey(TableOptions.CONNECTOR)
        || !hasCapability(catalog, TableCapability.HAS_CATALOG)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' of catalog %s is '%s'; expected one of %s, and no option '%s'"
              .formatted(
                  CATALOG_TYPE,
                  name,
                  type,
                  Maps.filterValues(
                          CONNECTORS_BY_NAME,
                          connector ->
                              connector
                                  .getCapabilities(catalog)
                                  .contains(TableCapability.HAS_CATALOG))
                      .keySet(),
                  TableOptions.CONNECTOR));
    }
    return catalog;
  }

  public static boolean hasConnector(TableDefinition table) {
    return table.containsOptions(TableOptions.CONNECTOR);
  }

  /** See {@link Connector#mayHoldSecret}. */
  public static boolean mayHoldSecret(TableDefinition table, String key) {
    return !key.equals(TableOptions.CONNECTOR)
        && findConnector(table)
            .map(connector -> connector.mayHoldSecret(key))
            .orElse(hasConnector(table));
  }

  /**
   * Returns {@code table}, which has no connector, in the format of the catalog's managed tables.
   */
  public static TableDefinition locateManagedTable(TableDefinition table, String uri) {
    return table.toBuilder()
        .putOptions(TableOptions.CONNECTOR, "delta")
        .putOptions(TableOptions.PATH, uri)
        .build();
  }

  /** Returns {@code table} with the options that read the JSON lines at {@code uri}. */
  public static TableDefinition locateJsonFile(TableDefinition table, String uri) {
    return table.toBuilder()
        .clearOptions()
        .putOptions(TableOptions.CONNECTOR, "filesystem")
        .putOptions("format", "json")
        .putOptions(TableOptions.PATH, uri)
        .build();
  }

  private static Optional<Connector> findConnector(TableDefinition table) {
    return Optional.ofNullable(CONNECTORS_BY_NAME.get(getConnectorName(table)));
  }

  /** Returns the declared name for messages. Decide by {@link #hasCapability} instead. */
  public static String getConnectorName(TableDefinition table) {
    return table.getOptionsOrDefault(TableOptions.CONNECTOR, "");
  }

  /** Returns the options of a managed table whose single rows often change. */
  public static Map<String, String> getManagedUpsertOptions() {
    return Map.of("delta.enableDeletionVectors", "true");
  }
}
