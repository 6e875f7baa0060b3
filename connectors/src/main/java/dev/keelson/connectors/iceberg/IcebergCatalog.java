package dev.keelson.connectors.iceberg;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.iceberg.metadata.IcebergErrors;
import dev.keelson.connectors.iceberg.metadata.IcebergSchemas;
import dev.keelson.connectors.iceberg.metadata.MetadataFiles;
import dev.keelson.connectors.iceberg.rest.LoadedTable;
import dev.keelson.connectors.iceberg.rest.RestCatalog;
import dev.keelson.connectors.iceberg.rest.VendedStores;
import dev.keelson.protocol.connector.IcebergTarget;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ExternalCatalog;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Resolves SQL names in a REST catalog. A schema is a namespace, whose levels are joined by dots.
 *
 * @param catalog has the catalog's name and options
 * @param jobId that of the job which is being planned
 */
record IcebergCatalog(TableDefinition catalog, RestCatalog server, String jobId)
    implements ExternalCatalog {
  private static final String CREATOR_PROPERTY = "keelson.created-by-job";

  private record NamedTable(TableIdentifier name, LoadedTable table) {}

  @Override
  public void checkConnection() {
    server.checkConnection();
  }

  @Override
  public List<String> listSchemas() {
    return normalizeNames(
        Lists.transform(server.listNamespaces(Namespace.empty()), Namespace::toString));
  }

  @Override
  public boolean hasSchema(String schemaName) {
    return findNamespace(schemaName).isPresent();
  }

  @Override
  public List<String> listTables(String schemaName) {
    return normalizeNames(findNamespace(schemaName).map(server::listTables).orElse(List.of()));
  }

  private static List<String> normalizeNames(List<String> names) {
    return names.stream().map(name -> name.toLowerCase(Locale.ROOT)).distinct().sorted().toList();
  }

  private static Namespace parseNamespace(String schemaName) {
    List<String> levels = Splitter.on('.').splitToList(schemaName);
    levels.forEach(IcebergCatalog::checkName);
    return Namespace.of(levels.toArray(String[]::new));
  }

  /** A server or a proxy could read such a name as a part of the URL's path, or as two levels. */
  private static void checkName(String name) {
    if (!name.matches("(?!\\.+$)[^\\p{Cc}/\\\\]+")) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The name '%s' is invalid in an Iceberg catalog; expected no slash, no control character and not only dots"
              .formatted(name));
    }
  }

  private Optional<Namespace> findNamespace(String schemaName) {
    return Optional.of(resolveNamespace(schemaName))
        .filter(namespace -> server.loadNamespace(namespace).isPresent());
  }

  /**
   * Returns the catalog's spelling of a namespace, which need not exist. SQL names ignore case, but
   * the catalog's do not. A level that no listing has stays in lower case.
   */
  private Namespace resolveNamespace(String schemaName) {
    List<String> levels = new ArrayList<>();
    for (String level : parseNamespace(schemaName).levels()) {
      Namespace parent = Namespace.of(levels.toArray(String[]::new));
      levels.add(level);
      String lowerCaseName = String.join(".", levels).toLowerCase(Locale.ROOT);
      selectName(listIfPermitted(() -> server.listNamespaces(parent)), lowerCaseName)
          .ifPresent(found -> levels.set(levels.size() - 1, found.level(found.length() - 1)));
    }
    return Namespace.of(levels.toArray(String[]::new));
  }

  /** A catalog can forbid a listing and still permit loading its elements. */
  private static <T> List<T> listIfPermitted(Supplier<List<T>> listing) {
    try {
      return listing.get();
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      return List.of();
    }
  }

  private <T> Optional<T> selectName(List<T> names, String lowerCaseName) {
    List<T> matches =
        names.stream()
            .filter(name -> name.toString().toLowerCase(Locale.ROOT).equals(lowerCaseName))
            .toList();
    if (matches.size() > 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The name %s is ambiguous, because catalog %s has %s"
              .formatted(lowerCaseName, catalog.getName(), matches));
    }
    return matches.stream().findFirst();
  }

  private Namespace getNamespace(String schemaName) {
    return findNamespace(schemaName)
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INVALID_SQL,
                    "Schema '%s.%s' not found".formatted(catalog.getName(), schemaName)));
  }

  private Optional<NamedTable> loadTable(String schemaName, String tableName) {
    checkName(tableName);
    Namespace namespace = resolveNamespace(schemaName);
    TableIdentifier name =
        TableIdentifier.of(
            namespace,
            selectName(listIfPermitted(() -> server.listTables(namespace)), tableName)
                .orElse(tableName));
    return server.loadTable(name).map(table -> new NamedTable(name, table));
  }

  @Override
  public Optional<TableDefinition> findTable(String schemaName, String tableName) {
    return loadTable(schemaName, tableName)
        .map(found -> locateTable(found, IcebergTarget.newBuilder()));
  }

  /**
   * The path is the table's identity and the directory of the files that Keelson writes. It has the
   * table's id, because a renamed table shares its location with a later table of its former name.
   */
  private TableDefinition locateTable(NamedTable named, IcebergTarget.Builder target) {
    TableMetadata metadata = named.table().metadata();
    String name = (catalog.getName() + "." + named.name()).toLowerCase(Locale.ROOT);
    if (metadata.uuid() == null) {
      throw IcebergErrors.createFeatureError(name, "format version 1");
    }
    String path =
        MetadataFiles.resolveUri(MetadataFiles.getDataLocation(metadata)) + "/" + metadata.uuid();
    if (path.contains(TableOptions.VARIABLE_PREFIX) || !path.matches("(?s)(s3|file)://.*")) {
      throw IcebergErrors.createFeatureError(
          name,
          "location %s; expected a plain s3:// or file:// URI".formatted(metadata.location()));
    }
    target
        .addAllNamespace(List.of(named.name().namespace().levels()))
        .setName(named.name().name())
        .setUuid(metadata.uuid())
        .setMetadataDirectoryUri(
            MetadataFiles.resolveUri(MetadataFiles.getMetadataLocation(metadata)));
    if (!ObjectUris.isFileUri(path)) {
      VendedStores.describeAccess(named.table(), target);
    }
    return RestTable.putTarget(
            catalog.toBuilder().setName(name).putOptions(TableOptions.PATH, path), target)
        .build();
  }

  @Override
  public Optional<TableDefinition> describeTable(String schemaName, String tableName) {
    return loadTable(schemaName, tableName)
        .map(
            found ->
                new IcebergSchemas(catalog.getName() + "." + found.name())
                    .describeTable(found.table().metadata()));
  }

  @Override
  public TableDefinition defineTable(
      String schemaName,
      String tableName,
      TableDefinition declaration,
      Optional<TableDefinition> replacedTable) {
    checkName(tableName);
    IcebergSchemas schemas = new IcebergSchemas(declaration.getName());
    schemas.checkProperties(declaration.getOptionsMap());
    PartitionSpec spec = schemas.defineSpec(declaration);
    TableDefinition located;
    if (replacedTable.isPresent()) {
      located =
          RestTable.putTarget(
                  replacedTable.get().toBuilder(),
                  RestTable.decodeTarget(replacedTable.get()).toBuilder()
                      .putAllDeclaredProperties(declaration.getOptionsMap()))
              .build();
    } else {
      TableIdentifier name = TableIdentifier.of(getNamespace(schemaName), tableName);
      LoadedTable staged =
          server.stageTable(name, spec, declaration.getOptionsMap(), Optional.empty());
      located =
          locateTable(
              new NamedTable(name, staged),
              IcebergTarget.newBuilder()
                  .putAllDeclaredProperties(declaration.getOptionsMap())
                  .setStagedMetadata(TableMetadataParser.toJson(staged.metadata())));
    }
    return declaration.toBuilder()
        .clearOptions()
        .clearColumns()
        .mergeFrom(located)
        .addAllColumns(schemas.encodeColumns(spec.schema()))
        .build();
  }

  @Override
  public boolean createSchema(String schemaName, Optional<String> comment) {
    Optional<Namespace> existing = findNamespace(schemaName);
    if (existing.isPresent()) {
      return server
          .loadNamespace(existing.get())
          .filter(properties -> jobId.equals(properties.path(CREATOR_PROPERTY).textValue()))
          .isPresent();
    }
    Map<String, String> properties = new HashMap<>(Map.of(CREATOR_PROPERTY, jobId));
    comment.ifPresent(text -> properties.put("comment", text));
    return server.createNamespace(parseNamespace(schemaName), properties);
  }

  @Override
  public TableDefinition defineSchemaDrop(String schemaName) {
    return RestTable.putTarget(
            catalog.toBuilder().setName(catalog.getName() + "." + schemaName),
            IcebergTarget.newBuilder()
                .addAllNamespace(List.of(getNamespace(schemaName).levels()))
                .setIsDropped(true))
        .build();
  }

  @Override
  public TableDefinition defineTableDrop(TableDefinition table) {
    return RestTable.putTarget(
            table.toBuilder(), RestTable.decodeTarget(table).toBuilder().setIsDropped(true))
        .build();
  }

  @Override
  public TableDefinition defineRename(TableDefinition table, String schemaName, String tableName) {
    checkName(tableName);
    return RestTable.putTarget(
            table.toBuilder(),
            RestTable.decodeTarget(table).toBuilder()
                .addAllNewNamespace(List.of(getNamespace(schemaName).levels()))
                .setNewName(tableName))
        .build();
  }
}
