package dev.keelson.connectors.file;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.manifest.ManifestStore;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.DirectoryListing;
import dev.keelson.connectors.file.metadata.MetadataColumns;
import dev.keelson.connectors.file.metadata.OutputDirectory;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.metadata.PathPattern;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.metadata.UncommittedFile;
import dev.keelson.connectors.file.monitor.MonitoredDirectory;
import dev.keelson.connectors.file.monitor.MonitoredPath;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.csv.CsvFormat;
import dev.keelson.formats.json.JsonFormat;
import dev.keelson.formats.json.JsonLinesFormat;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.formats.parquet.PlainFileCheck;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.Delivery;
import dev.keelson.spi.MalformedRecords;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableIdentities;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.LinkTargets;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Plain files: one file, or a directory tree with Hive-style partitions. */
public final class FileSystemConnector implements Connector {
  private static final String FILE_NAME_OPTION = "sink.file-name";

  @Override
  public String getName() {
    return "filesystem";
  }

  @Override
  public Set<TableCapability> getCapabilities(TableDefinition table) {
    Set<TableCapability> capabilities =
        EnumSet.of(
            TableCapability.INFERS_COLUMNS,
            TableCapability.HAS_FILE_SPLITS,
            TableCapability.HAS_METADATA_COLUMNS,
            TableCapability.HAS_UNVERSIONED_FILES);
    if (table.containsOptions(FILE_NAME_OPTION)) {
      capabilities.add(TableCapability.NEEDS_SINGLE_WRITER);
    }
    if (Set.of("csv", "json").contains(table.getOptionsOrDefault("format", ""))) {
      capabilities.add(TableCapability.HAS_TEXT_VALUES);
      capabilities.add(TableCapability.REPORTS_MALFORMED_RECORDS);
    } else if (table.getPartitionColumnsCount() == 0) {
      // Partition directories store neither the types nor the positions of their columns.
      capabilities.add(TableCapability.STORES_SCHEMA);
    }
    return capabilities;
  }

  @Override
  public List<String> getRecoveryKeys() {
    return List.of(
        "scan.on-data-loss",
        UncommittedFile.OPTION,
        PlainFileCheck.ICEBERG_OPTION,
        "source.on-repeated-text",
        "source.deleted-file-retention",
        "csv.date-order",
        "csv.decimal-separator",
        "csv.skip-lines");
  }

  @Override
  public boolean affectsStreamRows(String key, String value) {
    return !key.matches(
        "(sink|parquet)\\..*|source\\.(monitor-interval|deleted-file-retention)|compression|scan\\.on-(missing|iceberg)-files");
  }

  /** PARTITIONED BY decides only about the directories in the table's own path. */
  @Override
  public String describeColumnOrigin(TableDefinition table, String columnName) {
    String path = Connectors.getPath(table);
    boolean mayBeInPath =
        TableOptions.VARIABLE.matcher(path).find()
            || !PartitionPaths.parseAncestors(path + "/", List.of(columnName)).isEmpty();
    return mayBeInPath
            && TableColumns.findName(table.getPartitionColumnsList(), columnName).isPresent()
        ? "directory"
        : "";
  }

  @Override
  public boolean mayHoldSecret(String key) {
    return false;
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    if (table.getMalformedRecordColumnsCount() > 0) {
      return new MalformedRecordSource(
          (FileTableSource) createSource(MalformedRecords.getParsedTable(table), context));
    }
    MetadataColumns metadataColumns = MetadataColumns.parseColumns(table);
    TableOptions options = new TableOptions(table, context);
    ObjectStore store = context.objectStore();
    String uri = options.getPathUri();
    FileFormat format = createFormat(table, options, store);
    var _ = findFileName(table, options, format);
    boolean ignoresMissingFiles = ignoresMissingFiles(options);
    boolean skipsUncommittedFiles = UncommittedFile.parseSkipOption(options);
    if (options.findPositiveDuration(MonitoredPath.INTERVAL_OPTION).isPresent()) {
      MetadataColumns.rejectColumns(table, "monitored");
      if (!(format instanceof JsonLinesFormat json)) {
        throw options.createValueError("format", "json, because 'source.monitor-interval' is set");
      }
      MonitoredPath path = MonitoredPath.parseOptions(options, store, json.getFiles());
      options.rejectUnknownOptions();
      return new MonitoredDirectory(
          path,
          json.getRecordFormat(),
          TableColumns.getDeclaredColumns(table),
          table.getPartitionColumnsList());
    }
    options.rejectUnknownOptions();
    FileTableSource source =
        new FileTableSource(
            TypeCodec.decodeFields(table.getColumnsList()),
            format,
            () ->
                new DirectoryListing(
                    store,
                    context.inputVersions(),
                    uri,
                    format,
                    metadataColumns,
                    table.getPartitionColumnsList(),
                    skipsUncommittedFiles),
            Optional.of(
                new ManifestStore(context, files -> Lists.transform(files, DataFile::ofSplit))));
    if (ignoresMissingFiles) {
      source.ignoreMissingFiles();
    }
    if (table.getSkipsMalformedRecords()) {
      source.skipMalformedRecords(table.getName());
    }
    return source;
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    TableDefinition table = sink.getTable();
    TableOptions options = new TableOptions(table, context);
    String uri = options.getPathUri();
    FileFormat format = createFormat(table, options, context.objectStore());
    Optional<String> fileName = findFileName(table, options, format);
    var _ = ignoresMissingFiles(options);
    var _ = UncommittedFile.parseSkipOption(options);
    options.rejectUnknownOptions();
    MetadataColumns.rejectColumns(table, "written");
    if (!ObjectUris.isFileUri(uri) || sink.getMode() == SinkDefinition.Mode.UPSERT) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Table %s: a plain directory takes no upserts and appears atomically only on file://; use 'connector' = 'delta' for %s"
              .formatted(table.getName(), uri));
    }
    TableLayout layout = TableLayout.createLayout(table);
    format.validateWritableColumns(layout.getStoredColumns());
    return new DirectorySink(
        new OutputDirectory(context.objectStore(), uri, format, layout, fileName),
        context.storageUri());
  }

  @Override
  public void validateSubmittedSink(SinkDefinition sink) {
    JsonFormat.validateWrittenOptions(sink.getTable());
    // The new directory would hide the files that the pattern has matched.
    if (Connectors.getPath(sink.getTable()).contains("*")) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The 'path' of the written table %s has the wildcard *"
              .formatted(sink.getTable().getName()));
    }
  }

  @Override
  public List<String> resolveReadIdentities(TableDefinition table, ConnectorContext context) {
    String uri = new TableOptions(table, context).getPathUri();
    String directoryUri =
        PathPattern.findPattern(context.objectStore(), uri)
            .map(PathPattern::getDirectoryUri)
            .orElse(uri);
    List<String> identities =
        new ArrayList<>(List.of(ObjectUris.resolveCanonicalUri(directoryUri)));
    identities.addAll(LinkTargets.listTargetUris(directoryUri));
    return identities;
  }

  @Override
  public boolean excludesIdentity(
      TableDefinition table, ConnectorContext context, String identity) {
    return PathPattern.findPattern(
            context.objectStore(), new TableOptions(table, context).getPathUri())
        .filter(
            pattern ->
                pattern.excludesDirectory(identity)
                    && !TableIdentities.haveOverlap(
                        LinkTargets.listTargetUris(pattern.getDirectoryUri()), List.of(identity)))
        .isPresent();
  }

  private static boolean ignoresMissingFiles(TableOptions options) {
    return options.getChoice(Delivery.ON_MISSING_FILES, "fail", "ignore").equals("ignore");
  }

  /** A reader of the directory must neither skip the file nor misjudge its compression. */
  private static Optional<String> findFileName(
      TableDefinition table, TableOptions options, FileFormat format) {
    String name = options.findString(FILE_NAME_OPTION).orElse(null);
    if (name == null) {
      return Optional.empty();
    }
    if (table.getPartitionColumnsCount() > 0) {
      throw options.createValueError(FILE_NAME_OPTION, "no such option with PARTITIONED BY");
    }
    if (!name.matches("[^/\\p{Cntrl}]+")
        || name.getBytes(StandardCharsets.UTF_8).length > 200
        || !DirectoryListing.isDataFile("", new ObjectMetadata("/" + name, 0, ""))) {
      throw options.createValueError(
          FILE_NAME_OPTION, "a file name of at most 200 bytes that is not hidden or temporary");
    }
    if (!TextFiles.haveSameCompression(name, format.getFileSuffix())) {
      throw options.createValueError(
          FILE_NAME_OPTION, "a name that ends with " + format.getFileSuffix());
    }
    return Optional.of(name);
  }

  private static FileFormat createFormat(
      TableDefinition declaration, TableOptions options, ObjectStore store) {
    TableDefinition table = MetadataColumns.removeColumns(declaration);
    options.getString("format");
    return switch (options.getChoice("format", "parquet", "csv", "json")) {
      case "csv" ->
          new CsvFormat(
              store,
              options,
              table.getColumnsCount() == 0
                  ? List.of()
                  : TableLayout.createLayout(table).getStoredColumns());
      case "json" ->
          new JsonLinesFormat(store, options, TypeCodec.decodeFields(table.getColumnsList()));
      default ->
          ParquetFormat.createFormat(store, options)
              .withFileCheck(
                  new PlainFileCheck(options, TypeCodec.decodeFields(table.getColumnsList())));
    };
  }
}
