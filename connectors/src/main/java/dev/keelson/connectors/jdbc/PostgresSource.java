package dev.keelson.connectors.jdbc;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.SourceTable;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.connectors.jdbc.read.CopyDirectory;
import dev.keelson.connectors.jdbc.read.MeasuredScales;
import dev.keelson.connectors.jdbc.read.PostgresCopier;
import dev.keelson.connectors.jdbc.read.TableFingerprint;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.csv.CsvFormat;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.TableCopySplit;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.TableCopy;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableIdentities;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.read.TableCopier;
import dev.keelson.spi.read.VersionedSource;
import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A PostgreSQL table or view. The planner reads only its catalog entry and estimates. Tasks read a
 * copy, because the table may change at any time and a repeated task must read the same rows.
 */
final class PostgresSource implements TableSource.Copied, VersionedSource {
  /** How COPY writes CSV. */
  private static final TableDefinition COPY_FORMAT =
      TableDefinition.newBuilder()
          .putOptions("csv.header", "true")
          .putOptions("csv.skip-lines", "0")
          .putOptions("csv.decimal-separator", ".")
          .putOptions("csv.field-delimiter", ",")
          .putOptions("csv.escape-character", "\"")
          .putOptions("csv.skip-initial-space", "false")
          .putOptions("csv.allow-quoted-nulls", "false")
          .putOptions("csv.skip-empty-records", "false")
          .build();

  private static final long SPLIT_BYTES = 4 << 20;
  private static final int MAX_SPLIT_COUNT = 10_000;

  private final ConnectorContext context;
  private final PostgresDatabase database;
  private final String tableName;
  private String snapshotGroup = "";
  private final List<Field> declaredColumns;
  private final String copyName = UUID.randomUUID().toString();
  private final Set<String> identities = new HashSet<>();
  private final Set<String> trackedTableNames = new TreeSet<>();
  // The identity of the database, if the view calls a function that may read any of its tables.
  private Optional<String> functionDatabase = Optional.empty();
  private @Nullable List<Field> inferredColumns;

  PostgresSource(
      ConnectorContext context,
      PostgresDatabase database,
      String tableName,
      List<Field> declaredColumns) {
    this.context = context;
    this.database = database;
    this.tableName = tableName;
    this.declaredColumns = declaredColumns;
  }

  @Override
  public List<Field> getColumns() {
    if (!declaredColumns.isEmpty()) {
      return declaredColumns;
    }
    if (inferredColumns == null) {
      SourceTable catalog =
          runQuery(session -> SourceTable.readCatalog(session, database, tableName));
      inferredColumns =
          context.plannedJobId().isEmpty()
              ? catalog.columns()
              : locateScales(getCopyUri()).applyScales(catalog.columns());
    }
    return inferredColumns;
  }

  @Override
  public List<Split> listSplits(int[] columns, List<Expression> conditions) {
    List<Field> selectedColumns = selectColumns(columns);
    identities.add(database.describeTable(tableName));
    List<String> functionIdentities = new ArrayList<>();
    SourceTable.SizeEstimate size =
        runQuery(
            session -> {
              SourceTable table = SourceTable.readCatalog(session, database, tableName);
              identities.addAll(table.name().listOverlapIdentities(session));
              if (table.name().callsFunction(session)) {
                functionDatabase = Optional.of(TableName.readDatabaseIdentity(session));
                functionIdentities.addAll(TableName.listAllIdentities(session));
              }
              snapshotGroup = PostgresCopier.readSnapshotGroup(session);
              return table.estimateSize(session, selectedColumns);
            });
    identities.forEach(context.pins()::beginRead);
    // Pins of all tables of a large database would exceed the size of the submission's log record.
    functionIdentities.forEach(context.pins()::beginCopiedRead);
    int splitCount = Math.clamp(Math.ceilDiv(size.byteCount(), SPLIT_BYTES), 1, MAX_SPLIT_COUNT);
    TableCopySplit.Builder split =
        TableCopySplit.newBuilder().setDirectoryUri(getCopyUri()).setSplitCount(splitCount);
    return IntStream.range(0, splitCount)
        .mapToObj(
            index ->
                new Split(
                    split.setSplitIndex(index).build().toByteString(),
                    Math.ceilDiv(size.rowCount(), splitCount),
                    Math.ceilDiv(size.byteCount(), splitCount),
                    database.describeTable(tableName)))
        .toList();
  }

  /**
   * If this source's scans read {@code table}, makes the copy record its fingerprint, and returns
   * the scan with its URI.
   */
  Optional<ReadSet.Scan> trackTable(
      TableName table, List<String> tableIdentities, String databaseIdentity) {
    if (!TableIdentities.haveOverlap(identities, tableIdentities)
        && !functionDatabase.equals(Optional.of(databaseIdentity))) {
      return Optional.empty();
    }
    trackedTableNames.add(table.getQualifiedName());
    return Optional.of(
        ReadSet.Scan.newBuilder()
            .setIsAssumed(!TableIdentities.haveOverlap(identities, tableIdentities))
            .setFingerprintUri(
                new CopyDirectory(context.objectStore(), getCopyUri())
                    .locateFingerprint(table.getQualifiedName())
                    .uri())
            .build());
  }

  @Override
  public String readVersion() {
    return runQuery(
        session ->
            TableFingerprint.computeFingerprint(
                session,
                "(%s)"
                    .formatted(
                        SourceTable.readCatalog(session, database, tableName)
                            .createTextQuery(getColumns()))));
  }

  @Override
  public TableCopy describeCopy() {
    return TableCopy.newBuilder()
        .setUri(getCopyUri())
        .setSnapshotGroup(snapshotGroup)
        .setHasInferredColumns(declaredColumns.isEmpty())
        .addAllTrackedTableNames(trackedTableNames)
        .build();
  }

  @Override
  public TableCopier createCopier(TableCopy copy) {
    return new PostgresCopier(
        database,
        tableName,
        selectColumns(Ints.toArray(copy.getColumnsList())),
        copy.getTrackedTableNamesList(),
        new CopyDirectory(context.objectStore(), copy.getUri()),
        copy.getHasInferredColumns() ? Optional.of(locateScales(copy.getUri())) : Optional.empty());
  }

  private MeasuredScales locateScales(String copyUri) {
    return MeasuredScales.locateScales(
        new CopyDirectory(context.objectStore(), copyUri), database.describeTable(tableName));
  }

  private String getCopyUri() {
    return context.getJobDirectory(context.plannedJobId().orElseThrow()) + "/snapshots/" + copyName;
  }

  @Override
  public void readSplit(ByteString descriptor, int[] columns, BatchConsumer output) {
    readFiles(descriptor, columns, new FixedReservation(), output);
  }

  @Override
  public SplitReader openSplits(List<ByteString> splits, int[] columns, MemoryReservation memory) {
    Iterator<ByteString> remainingSplits = splits.iterator();
    return output -> readFiles(remainingSplits.next(), columns, memory, output);
  }

  private void readFiles(
      ByteString descriptor, int[] columns, MemoryReservation memory, BatchConsumer output) {
    TableCopySplit split = Messages.parseMessage(TableCopySplit.parser(), descriptor);
    List<Field> fields =
        selectColumns(columns).stream()
            .map(column -> new Field(SourceTable.getHeaderName(column), column.type()))
            .toList();
    List<FileRead> reads = new ArrayList<>();
    if (split.getDirectoryUri().isEmpty()) {
      // In a plan that the first release stored, the descriptor is a range of the only file.
      FileSplit range = Messages.parseMessage(FileSplit.parser(), descriptor);
      ObjectMetadata file =
          new ObjectMetadata(range.getUri(), range.getLength(), range.getVersion());
      reads.add(new FileRead(file, range.getStart(), range.getEnd(), fields, Optional.empty()));
    } else {
      new CopyDirectory(context.objectStore(), split.getDirectoryUri())
          .listFiles(split.getSplitIndex(), split.getSplitCount())
          .forEach(
              file -> reads.add(new FileRead(file, 0, file.length(), fields, Optional.empty())));
    }
    CsvFormat format =
        new CsvFormat(context.objectStore(), new TableOptions(COPY_FORMAT, context), fields);
    try (SplitReader reader = format.openReader(reads, memory)) {
      reads.forEach(_ -> reader.readNextSplit(output));
    }
  }

  private List<Field> selectColumns(int[] columns) {
    return Arrays.stream(columns).mapToObj(getColumns()::get).toList();
  }

  private <T> T runQuery(PostgresDatabase.Query<T> query) {
    return database.runQuery("read " + database.describeTable(tableName), query);
  }
}
