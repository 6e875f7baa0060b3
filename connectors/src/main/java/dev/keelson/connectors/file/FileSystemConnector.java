package dev.keelson.connectors.file;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.manifest.ManifestStore;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.DirectoryListing;
import dev.keelson.connectors.file.metadata.OutputDirectory;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.monitor.MonitoredDirectory;
import dev.keelson.connectors.file.monitor.MonitoredPath;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.csv.CsvFormat;
import dev.keelson.formats.json.JsonLinesFormat;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.LinkTargets;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Plain files: one file, or a directory tree with Hive-style partitions. */
public final class FileSystemConnector implements Connector {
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
            TableCapability.HAS_UNVERSIONED_FILES);
    if (Set.of("csv", "json").contains(table.getOptionsOrDefault("format", ""))) {
      capabilities.add(TableCapability.HAS_TEXT_VALUES);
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
        "source.on-repeated-text",
        "source.deleted-file-retention",
        "csv.date-order",
        "csv.decimal-separator",
        "csv.skip-lines");
  }

  @Override
  public boolean mayHoldSecret(String key) {
    return false;
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    ObjectStore store = context.objectStore();
    String uri = options.getPathUri();
    FileFormat format = createFormat(table, options, store);
    if (options.findPositiveDuration(MonitoredPath.INTERVAL_OPTION).isPresent()) {
      if (!(format instanceof JsonLinesFormat json)) {
        throw options.createValueError("format", "json, because 'source.monitor-interval' is set");
      }
      MonitoredPath path = MonitoredPath.parseOptions(options, store, json.getFiles());
      options.rejectUnknownOptions();
      return new MonitoredDirectory(path, TableColumns.getDeclaredColumns(table));
    }
    options.rejectUnknownOptions();
    return new FileTableSource(
        TypeCodec.decodeFields(table.getColumnsList()),
        format,
        () -> new DirectoryListing(store, context.inputVersions(), uri, format),
        Optional.of(
            new ManifestStore(context, files -> Lists.transform(files, DataFile::ofSplit))));
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    TableDefinition table = sink.getTable();
    TableOptions options = new TableOptions(table, context);
    String uri = options.getPathUri();
    FileFormat format = createFormat(table, options, context.objectStore());
    options.rejectUnknownOptions();
    if (!ObjectUris.isFileUri(uri) || sink.getMode() == SinkDefinition.Mode.UPSERT) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Table %s: a plain directory takes no upserts and appears atomically only on file://; use 'connector' = 'delta' for %s"
              .formatted(table.getName(), uri));
    }
    TableLayout layout = TableLayout.createLayout(table);
    format.validateWritableColumns(layout.getStoredColumns());
    return new DirectorySink(
        new OutputDirectory(context.objectStore(), uri, format, layout), context.storageUri());
  }

  @Override
  public void validateSubmittedSink(SinkDefinition sink) {
    JsonLinesFormat.validateWrittenOptions(sink.getTable());
  }

  @Override
  public List<String> resolveReadIdentities(TableDefinition table, ConnectorContext context) {
    List<String> identities = new ArrayList<>(resolveWrittenIdentities(table, context));
    identities.addAll(LinkTargets.listTargetUris(new TableOptions(table, context).getPathUri()));
    return identities;
  }

  private static FileFormat createFormat(
      TableDefinition table, TableOptions options, ObjectStore store) {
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
      default -> ParquetFormat.createFormat(store, options);
    };
  }
}
