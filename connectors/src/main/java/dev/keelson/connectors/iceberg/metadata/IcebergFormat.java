package dev.keelson.connectors.iceberg.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.iceberg.write.IcebergFileWriters;
import dev.keelson.connectors.iceberg.write.PuffinVectorWriter;
import dev.keelson.connectors.table.format.DeletionVectorWriter;
import dev.keelson.connectors.table.format.FormatTerms;
import dev.keelson.connectors.table.format.LogWriter;
import dev.keelson.connectors.table.format.ParquetTableFormat;
import dev.keelson.connectors.table.format.PartitionValueCheck;
import dev.keelson.connectors.table.format.RetentionPolicy;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableHistory;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/**
 * An Iceberg table of format version 2 or 3. Its URI is only the directory of the files that
 * Keelson writes. Keelson deletes no file that a snapshot has had, because the catalog owns the
 * table.
 */
public final class IcebergFormat extends ParquetTableFormat {
  private static final FormatTerms TERMS =
      new FormatTerms(
          "Iceberg", "", TableProperties.MAX_SNAPSHOT_AGE_MS, TableProperties.MAX_SNAPSHOT_AGE_MS);

  /** A copy can have the rows of an earlier specification, so its writer derives the partition. */
  private static final PartitionValueCheck DERIVED_PARTITIONS =
      new PartitionValueCheck() {
        /** Keelson compacts no file, because in format version 3 the rows would lose their ids. */
        @Override
        public Predicate<TableFile> createAmbiguityFilter(
            dev.keelson.connectors.table.format.TableMetadata metadata) {
          return _ -> true;
        }

        @Override
        public boolean keepsValuesInCopy(List<FileSplit> originals) {
          return false;
        }
      };

  private final ConnectorContext context;
  private final CatalogTable table;

  /**
   * The last sequence number before the latest request of this instance whose outcome is unknown.
   */
  private volatile long pendingSequenceNumber = -1;

  /** {@code store} has the credentials for the table's files. */
  public IcebergFormat(
      ConnectorContext context, TableOptions options, ObjectStore store, CatalogTable table) {
    super(TERMS, store, options);
    this.context = context;
    this.table = table;
  }

  CatalogTable getCatalogTable() {
    return table;
  }

  String getTableName() {
    return table.getName();
  }

  Optional<TableMetadata> loadTable() {
    return table.loadTable();
  }

  /** Returns the metadata from which a commit creates the absent table. */
  TableMetadata getStagedTable() {
    return table
        .findStagedTable()
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.SINK_CONFLICT,
                    getDisplayName() + " has been dropped or renamed since the job's submission"));
  }

  void recordPendingWrite(TableMetadata base) {
    pendingSequenceNumber = base.lastSequenceNumber();
  }

  /** Any later snapshot makes the catalog refuse a pending request. */
  boolean mayHavePendingWrite(TableMetadata current) {
    return current.lastSequenceNumber() <= pendingSequenceNumber;
  }

  @Override
  public String getDisplayName() {
    return "Iceberg table " + table.getName();
  }

  @Override
  public String getMetadataDirectoryUri() {
    return table.getMetadataDirectoryUri();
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
    return DERIVED_PARTITIONS;
  }

  @Override
  public boolean allowsEmptyPartitionValues() {
    return true;
  }

  @Override
  public LogWriter createLogWriter(TableLog log) {
    return new IcebergLogWriter(this, (IcebergLog) log);
  }

  @Override
  public RetentionPolicy resolveRetention(TableSnapshot snapshot) {
    return new RetentionPolicy(
        Optional.empty(), Optional.empty(), Optional.empty(), Duration.ZERO, false, false);
  }

  @Override
  public PartitionedWriter createFileWriter(
      TableWriteFormat writeFormat, TableLayout layout, String directoryUri, String writerName) {
    return IcebergFileWriters.createWriter(
        this, writeFormat, layout.columns(), directoryUri, writerName);
  }

  @Override
  public DeletionVectorWriter createVectorWriter(String directoryUri) {
    return new PuffinVectorWriter(getStore(), directoryUri);
  }

  @Override
  public Predicate<String> createTableFileFilter(TableSnapshot snapshot) {
    throw IcebergErrors.createWriteError(getTableName(), "VACUUM");
  }
}
