package dev.keelson.connectors.table;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.FileTableSource;
import dev.keelson.connectors.file.manifest.ManifestStore;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.history.TimeTravel;
import dev.keelson.connectors.table.metadata.SnapshotListing;
import dev.keelson.connectors.table.metadata.TableFileList;
import dev.keelson.connectors.table.migration.FileGroupReader;
import dev.keelson.connectors.table.read.RowIdSource;
import dev.keelson.connectors.table.read.TableFileReader;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.read.VersionedSource;
import dev.keelson.storage.ObjectUris;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Reads the version of a table that is the latest when the job first reads its log. */
final class SnapshotSource implements TableSource.Correctable, VersionedSource {
  private final ConnectorContext context;
  private final TableFormat format;
  private final Supplier<SnapshotListing> listing;
  private final FileTableSource dataFiles;
  private final boolean hasRowIds;
  private final boolean hasFixedVersion;

  private final Set<String> warnings = new ConcurrentSkipListSet<>();
  private final TableSource.Bounded files;

  SnapshotSource(ConnectorContext context, TableFormat format, TableDefinition table) {

    hasRowIds = table.getHasRowIds();
    hasFixedVersion = table.getVersion().hasNumber();
    List<Field> declaredColumns =
        TypeCodec.decodeFields(table.getColumnsList())
            .subList(0, table.getColumnsCount() - (hasRowIds ? RowIds.COLUMNS.size() : 0));
    this.context = context;

    this.format = format;
    listing =
        Suppliers.memoize(
            () -> SnapshotListing.createListing(format, resolveSnapshot(table), declaredColumns));
    dataFiles =
        new FileTableSource(
            declaredColumns,
            format.getFileFormat(),
            listing::get,
            Optional.of(
                new ManifestStore(
                    context, entries -> TableFileList.resolveFiles(format, entries))));
    // A stream job reads all parts in readSplit.
    dataFiles.allowParts();
    files = addRequestedRowIds(dataFiles);
  }

  private TableSource.Bounded addRequestedRowIds(TableSource.Bounded source) {
    return hasRowIds ? new RowIdSource(format.getStore(), source) : source;
  }

  private TableSnapshot resolveSnapshot(TableDefinition table) {
    TableSnapshot latest = resolveLatestSnapshot();
    if (!table.hasVersion() || !latest.exists()) {
      return latest;
    }
    return context
        .inputVersions()
        .resolveOnce(
            TableSnapshot.class,
            List.of(ObjectUris.resolveCanonicalUri(getTableUri()), table.getVersion()),
            () -> new TimeTravel(format, latest).loadVersion(table.getVersion(), context));
  }

  /** Returns whether the definition selects a version, so that no later commit changes the rows. */
  boolean hasFixedVersion() {
    return hasFixedVersion;
  }

  TableSnapshot resolveLatestSnapshot() {
    return context
        .inputVersions()
        .resolveOnce(
            TableSnapshot.class,
            ObjectUris.resolveCanonicalUri(getTableUri()),
            () -> {
              TableLog log = format.openLog(context::createMemoryReservation);
              TableSnapshot snapshot = log.refreshSnapshot();
              log.verifyCommits();
              return snapshot;
            });
  }

  String getTableUri() {
    return format.getTableUri();
  }

  TableSnapshot getSnapshot() {
    return listing.get().snapshot();
  }

  @Override
  public String readVersion() {
    // A table that is created again repeats its version numbers, but has another id.
    return getSnapshot().getVersion() + " " + getSnapshot().getTableId();
  }

  @Override
  public List<Field> getColumns() {
    return files.getColumns();
  }

  @Override
  public List<Field> getStoredColumns() {
    return listing.get().columns();
  }

  @Override
  public List<String> getPartitionColumnNames() {
    return getSnapshot().getSchema().partitionColumnNames();
  }

  @Override
  public long getVersionNumber() {
    return getSnapshot().getVersion();
  }

  @Override
  public List<String> getKeyColumnNames() {
    return getSnapshot().getMetadata().getPrimaryKey();
  }

  @Override
  public List<Split> listSplits(int[] columns, List<Expression> conditions) {
    context.pins().beginRead(ObjectUris.resolveCanonicalUri(getTableUri()));
    warnings.addAll(
        format
            .getPartitionValueCheck()
            .checkTable(
                getSnapshot(), Arrays.stream(columns).mapToObj(getColumns()::get).toList()));
    return files.listSplits(columns, conditions);
  }

  @Override
  public List<Split> listParts(ByteString split, int start, int end, int[] columns) {
    return files.listParts(split, start, end, columns);
  }

  @Override
  public List<String> listWarnings() {
    return List.copyOf(Sets.union(warnings, Set.copyOf(dataFiles.listWarnings())));
  }

  @Override
  public Predicate<ByteString> createSplitFilter(List<Expression> conditions) {
    Predicate<ByteString> fileFilter = files.createSplitFilter(conditions);
    return split -> parseSplit(split).getIsFileGroup() || fileFilter.test(ignoreVersion(split));
  }

  @Override
  public OptionalDouble estimateRangeFraction(int column, long min, long max) {
    return files.estimateRangeFraction(column, min, max);
  }

  @Override
  public OptionalLong estimateDistinctCount(int column) {
    return files.estimateDistinctCount(column);
  }

  @Override
  public boolean hasMostlyDistinctValues(int column) {
    return files.hasMostlyDistinctValues(column);
  }

  @Override
  public SplitReader openSplits(List<ByteString> splits, int[] columns, MemoryReservation memory) {
    // Either all splits of a scan are groups, or none is.
    if (splits.isEmpty() || !parseSplit(splits.getFirst()).getIsFileGroup()) {
      return files.openSplits(
          Lists.transform(splits, SnapshotSource::ignoreVersion), columns, memory);
    }
    FileGroupReader reader =
        new FileGroupReader(context.objectStore(), this::openFiles, Ints.asList(columns), memory);
    Iterator<ByteString> remainingSplits = splits.iterator();
    return output -> reader.readGroup(parseSplit(ignoreVersion(remainingSplits.next())), output);
  }

  @Override
  public void readSplit(ByteString split, int[] columns, BatchConsumer output) {
    if (parseSplit(split).hasManifest()) {
      int partCount = parseSplit(split).getManifest().getPartCount();
      for (int index = 0; index < partCount; index++) {
        listParts(split, index, index + 1, columns)
            .forEach(part -> readSplit(part.descriptor(), columns, output));
      }
      return;
    }
    try (MemoryReservation memory = context.createMemoryReservation();
        SplitReader reader = openSplits(List.of(split), columns, memory)) {
      reader.readNextSplit(output);
    }
  }

  private TableSource.Bounded openFiles(List<FileSplit> selectedFiles) {
    return addRequestedRowIds(
        new TableFileReader(format, dataFiles.getColumns()).openFiles(selectedFiles));
  }

  /** Data files and file lists are never rewritten, but a restored copy has another version. */
  private static ByteString ignoreVersion(ByteString descriptor) {
    FileSplit split = parseSplit(descriptor);
    return split.toBuilder()
        .setVersion(DataFile.ofSplit(split).object().ignoreVersion().version())
        .build()
        .toByteString();
  }

  private static FileSplit parseSplit(ByteString split) {
    return Messages.parseMessage(FileSplit.parser(), split);
  }
}
