package dev.keelson.connectors.iceberg.metadata;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.DeletionVectorWriter;
import dev.keelson.connectors.table.format.FormatTerms;
import dev.keelson.connectors.table.format.LogWriter;
import dev.keelson.connectors.table.format.PartitionValueCheck;
import dev.keelson.connectors.table.format.RetentionPolicy;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.format.TableHistory;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStore;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * An Iceberg table of format version 2 or 3, which Keelson reads but does not write. No connector
 * offers it yet; journal/table-formats.md lists what catalogs, streams and writes need.
 */
public final class IcebergFormat implements TableFormat {
  private static final FormatTerms TERMS =
      new FormatTerms(
          "Iceberg",
          "",
          "history.expire.max-snapshot-age-ms",
          "history.expire.max-snapshot-age-ms");

  /** Finds a table's current metadata, as a catalog does. Only planning calls it. Thread-safe. */
  @FunctionalInterface
  public interface TableLoader {
    /** Returns nothing if the table does not exist. */
    Optional<org.apache.iceberg.TableMetadata> loadTable();
  }

  private final ConnectorContext context;
  private final String tableUri;
  private final ObjectStore store;
  private final ParquetFormat fileFormat;
  private final TableLoader loader;

  /** {@code store} has the credentials for the table's files. */
  public IcebergFormat(
      ConnectorContext context, TableOptions options, ObjectStore store, TableLoader loader) {
    this.context = context;
    this.store = store;
    this.loader = loader;
    tableUri = options.getPathUri();
    fileFormat = ParquetFormat.createFormat(store, options);
  }

  Optional<org.apache.iceberg.TableMetadata> loadTable() {
    return loader.loadTable();
  }

  @Override
  public FormatTerms getTerms() {
    return TERMS;
  }

  @Override
  public String getTableUri() {
    return tableUri;
  }

  @Override
  public String getMetadataDirectoryUri() {
    return tableUri + "/metadata";
  }

  @Override
  public ObjectStore getStore() {
    return store;
  }

  @Override
  public ParquetFormat getFileFormat() {
    return fileFormat;
  }

  @Override
  public TableLog openLog(Supplier<MemoryReservation> reservations) {
    return new IcebergLog(this, reservations);
  }

  @Override
  public TableHistory getHistory() {
    return new IcebergHistory(this, context::createMemoryReservation);
  }

  @Override
  public PartitionValueCheck getPartitionValueCheck() {
    return PartitionValueCheck.NONE;
  }

  @Override
  public boolean allowsEmptyPartitionValues() {
    return true;
  }

  @Override
  public LogWriter createLogWriter(TableLog log) {
    throw IcebergErrors.createWriteError(tableUri);
  }

  @Override
  public RetentionPolicy resolveRetention(TableSnapshot snapshot) {
    throw IcebergErrors.createWriteError(tableUri);
  }

  @Override
  public PartitionedWriter createFileWriter(
      TableWriteFormat writeFormat, TableLayout layout, String directoryUri, String writerName) {
    throw IcebergErrors.createWriteError(tableUri);
  }

  @Override
  public DeletionVectorWriter createVectorWriter(String directoryUri) {
    throw IcebergErrors.createWriteError(tableUri);
  }

  @Override
  public Predicate<String> createTableFileFilter(TableSnapshot snapshot) {
    throw IcebergErrors.createWriteError(tableUri);
  }
}
