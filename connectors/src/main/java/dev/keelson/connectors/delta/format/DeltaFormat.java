package dev.keelson.connectors.delta.format;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.schema.ZonelessPartitionTimes;
import dev.keelson.connectors.delta.write.DeltaFileWriters;
import dev.keelson.connectors.delta.write.DeltaVectorWriter;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.DeletionVectorWriter;
import dev.keelson.connectors.table.format.FormatTerms;
import dev.keelson.connectors.table.format.LogWriter;
import dev.keelson.connectors.table.format.ParquetTableFormat;
import dev.keelson.connectors.table.format.PartitionValueCheck;
import dev.keelson.connectors.table.format.RetentionPolicy;
import dev.keelson.connectors.table.format.TableHistory;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A Delta Lake table with the options of one declaration. */
public final class DeltaFormat extends ParquetTableFormat {
  private static final FormatTerms TERMS =
      new FormatTerms(
          "Delta",
          DeltaMetadata.APPEND_ONLY,
          "deletedFileRetentionDuration",
          "delta.logRetentionDuration");

  private final ConnectorContext context;

  private final DeltaRetention retention;
  private final ZonelessPartitionTimes zonelessTimes;
  private final DeltaLogFiles logFiles;

  private DeltaFormat(ConnectorContext context, TableOptions options) {
    super(TERMS, context.objectStore(), options);
    this.context = context;
    retention = DeltaRetention.parseOptions(options);
    zonelessTimes = ZonelessPartitionTimes.parseOptions(options);
    logFiles = DeltaLogFiles.ofTable(context.objectStore(), getTableUri());
  }

  public static DeltaFormat parseOptions(ConnectorContext context, TableOptions options) {
    return new DeltaFormat(context, options);
  }

  public DeltaRetention getRetention() {
    return retention;
  }

  @Override
  public String getMetadataDirectoryUri() {
    return logFiles.logUri();
  }

  @Override
  public TableLog openLog(Supplier<MemoryReservation> reservations) {
    return new DeltaTableLog(
        this, new DeltaLog(context.withMemory(reservations), getFileFormat(), getTableUri()));
  }

  @Override
  public TableHistory getHistory() {
    return new DeltaTableHistory(getTableUri(), logFiles);
  }

  @Override
  public LogWriter createLogWriter(TableLog log) {
    return new DeltaChangeWriter(this, ((DeltaTableLog) log).getDeltaLog());
  }

  @Override
  public RetentionPolicy resolveRetention(TableSnapshot snapshot) {
    return retention.resolvePolicy(((DeltaTableSnapshot) snapshot).getState());
  }

  @Override
  public PartitionValueCheck getPartitionValueCheck() {
    return zonelessTimes;
  }

  @Override
  public boolean allowsEmptyPartitionValues() {
    return false;
  }

  @Override
  public PartitionedWriter createFileWriter(
      TableWriteFormat writeFormat, TableLayout layout, String directoryUri, String writerName) {
    return DeltaFileWriters.createWriter(this, writeFormat, layout, directoryUri, writerName);
  }

  @Override
  public DeletionVectorWriter createVectorWriter(String directoryUri) {
    return new DeltaVectorWriter(getStore(), directoryUri);
  }

  @Override
  public Predicate<String> createTableFileFilter(TableSnapshot snapshot) {
    return new DeltaFileFilter(
        this, ((DeltaTableSnapshot) snapshot).getState().getTableMetadata().mapsColumns());
  }
}
