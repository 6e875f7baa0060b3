package dev.keelson.connectors.file;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.manifest.ManifestStore;
import dev.keelson.connectors.file.metadata.ConditionFilter;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.DurationUnits;
import dev.keelson.connectors.file.metadata.FileListing;
import dev.keelson.connectors.file.metadata.FileSample;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.metadata.SplitPlanner;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.SchemaUnion;
import dev.keelson.formats.ValueRange;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.Delivery;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.FieldPath;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.spi.read.RowFilter;
import dev.keelson.spi.read.ScanConsumer;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A bounded table of files in one format. Partition columns come from the files' locations. */
public final class FileTableSource implements TableSource.Bounded {
  private final List<Field> declaredColumns;
  private final FileFormat format;
  private final Supplier<FileListing> listing;
  private final Supplier<List<Field>> inferredColumns;
  private final Supplier<List<DataFile>> sampledFiles;
  private final ReaderWarnings inferenceWarnings = new ReaderWarnings();
  private final Optional<ManifestStore> manifests;

  /** Equal scans get equal splits, so that the optimizer can share them. */
  private final Map<List<Object>, Split> manifestSplitsByScan = new HashMap<>();

  private boolean requiresCompleteSchema;
  private boolean isSelectedByStar;
  private boolean allowsParts;
  private boolean ignoresMissingFiles;
  private @Nullable MalformedRecordHandler skippedRecordHandler;

  /** Calls {@code listing} at most once, which pins the table's version. */
  public FileTableSource(
      List<Field> declaredColumns, FileFormat format, Supplier<FileListing> listing) {
    this(declaredColumns, format, listing, Optional.empty());
  }

  public FileTableSource(
      List<Field> declaredColumns,
      FileFormat format,
      Supplier<FileListing> listing,
      Optional<ManifestStore> manifests) {
    this.manifests = manifests;
    this.declaredColumns = declaredColumns;
    this.format = format;
    this.listing = Suppliers.memoize(listing::get);
    this.sampledFiles = Suppliers.memoize(() -> this.listing.get().sampleFiles(3));
    this.inferredColumns = Suppliers.memoize(this::inferColumns);
  }

  private List<Field> inferColumns() {
    List<Field> columns = new ArrayList<>();
    inferenceWarnings.runTask(() -> columns.addAll(listing.get().inferColumns()));
    return columns;
  }

  @Override
  public Optional<Delivery> findDelivery(
      List<Expression> conditions, Predicate<IntFunction<Optional<Column>>> fileFilter) {
    return listing
        .get()
        .findDelivery(() -> !ignoresMissingFiles && !hasFile(conditions, fileFilter));
  }

  @Override
  public Optional<String> findEmptyExport(List<Expression> conditions) {
    return ignoresMissingFiles
        ? Optional.empty()
        : listing.get().findEmptyExport(new ConditionFilter(getColumns(), conditions));
  }

  private boolean hasFile(
      List<Expression> conditions, Predicate<IntFunction<Optional<Column>>> fileFilter) {
    AtomicBoolean hasMatch = new AtomicBoolean();
    listing
        .get()
        .forEachFile(
            new ConditionFilter(getColumns(), conditions),
            file -> {
              List<PartitionValue> values = file.getPartitionValuesList();
              // An empty file may be an upload that has not yet sent its first byte.
              if (!hasMatch.get()
                  && file.getLength() > 0
                  && fileFilter.test(
                      index -> PartitionPaths.findConstant(values, getColumns().get(index)))) {
                hasMatch.set(true);
              }
            });
    return hasMatch.get();
  }

  @Override
  public void checkStorableColumns() {
    List<String> warnings = inferenceWarnings.listMessages();
    if (!warnings.isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "A job that writes a table needs a certain header. %s, or declare the columns"
              .formatted(warnings.getFirst()));
    }
  }

  @Override
  public List<String> listWarnings() {
    List<String> warnings = new ArrayList<>(listing.get().listWarnings());
    warnings.addAll(inferenceWarnings.listMessages());
    return warnings;
  }

  @Override
  public List<Field> getColumns() {
    return declaredColumns.isEmpty() ? inferredColumns.get() : declaredColumns;
  }

  @Override
  public void requireCompleteSchema() {
    requiresCompleteSchema = true;
  }

  @Override
  public void recordStar() {
    isSelectedByStar = true;
  }

  void ignoreMissingFiles() {
    ignoresMissingFiles = true;
  }

  /** Makes every read omit the records in which any column is malformed. */
  void skipMalformedRecords(String tableName) {
    String warning =
        "Table %s has malformed records, which go to the dead-letter table".formatted(tableName);
    skippedRecordHandler = (_, _, _, _) -> ReaderWarnings.reportWarning(warning);
  }

  @Override
  public void allowParts() {
    allowsParts = manifests.filter(ManifestStore::canWrite).isPresent();
  }

  @Override
  public List<Split> listSplits(int[] columns, List<Expression> conditions) {
    if (!declaredColumns.isEmpty()) {
      listing.get().validateColumns(selectColumns(columns));
    }
    SplitPlanner planner = createPlanner(columns, conditions);
    FileSample sample = new FileSample();
    List<FileSplit> plannedFiles = new ArrayList<>();
    listing
        .get()
        .forEachFile(
            planner.filter(),
            file -> {
              sample.addFile(file);
              if (!needsManifest(sample)) {
                plannedFiles.add(file);
              }
            });
    if (needsManifest(sample)) {
      return List.of(
          manifestSplitsByScan.computeIfAbsent(
              List.of(ImmutableIntArray.copyOf(columns), conditions),
              _ ->
                  manifests
                      .orElseThrow()
                      .writeManifest(
                          output -> listing.get().forEachFile(planner.filter(), output),
                          sample,
                          planner,
                          createTemplate(columns, listing.get().resolveFiles(sample.listFiles())),
                          conditions)));
    }
    List<DataFile> files = listing.get().resolveFiles(plannedFiles);
    if (declaredColumns.isEmpty()) {
      verifyLetterCase(files, columns);
    }
    FileSplit template = createTemplate(columns, files);
    List<List<FileRange>> ranges = planner.listRanges(files);
    List<Split> splits = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      DataFile file = files.get(index);
      ranges.get(index).forEach(range -> splits.add(file.createSplit(range, template)));
    }
    return splits;
  }

  private boolean needsManifest(FileSample sample) {
    return allowsParts
        && (sample.getFileCount() > ManifestStore.MAX_PLANNED_FILE_COUNT
            || sample.getByteCount() > ManifestStore.MAX_PLANNED_BYTES);
  }

  @Override
  public List<Split> listParts(ByteString descriptor, int start, int end, int[] columns) {
    FileSplit manifest = Messages.parseMessage(FileSplit.parser(), descriptor);
    List<Expression> conditions =
        Messages.parseMessages(Expression.parser(), manifest.getManifest().getConditionsList());
    return manifests
        .orElseThrow()
        .listParts(
            manifest,
            start,
            end,
            createPlanner(columns, conditions),
            files -> {
              if (manifest.getIsSchemaInferred()) {
                verifyLetterCase(files, columns);
              }
            });
  }

  private SplitPlanner createPlanner(int[] columns, List<Expression> conditions) {
    return new SplitPlanner(
        format,
        new ConditionFilter(getColumns(), conditions),
        (file, filter) -> listRanges(file, columns, filter));
  }

  /** Returns the fields that all splits of a scan share. {@code files} are all or a sample. */
  private FileSplit createTemplate(int[] columns, List<DataFile> files) {
    boolean isSampled = declaredColumns.isEmpty() && listing.get().isSchemaSampled();
    boolean readsAllColumns = columns.length == getColumns().size();
    FileSplit.Builder templateBuilder =
        FileSplit.newBuilder()
            .setIsSchemaInferred(declaredColumns.isEmpty())
            .setIsSchemaUnverified(isSampled && (requiresCompleteSchema || readsAllColumns))
            .setSelectsAllColumns(
                declaredColumns.isEmpty()
                    && (requiresCompleteSchema || (readsAllColumns && isSelectedByStar)))
            .setHasUnverifiedFields(
                isSampled
                    && Arrays.stream(columns)
                        .anyMatch(index -> !getColumns().get(index).type().fields().isEmpty()));

    if (listing.get().mayMixUnits()) {
      templateBuilder.setExpectedUnits(
          DurationUnits.sampleUnits(format, files, selectColumns(columns)));
    }
    return templateBuilder.build();
  }

  @Override
  public void readSplit(ByteString descriptor, int[] columns, BatchConsumer output) {
    try (SplitReader reader = openSplits(List.of(descriptor), columns, new FixedReservation())) {
      reader.readNextSplit(output);
    }
  }

  @Override
  public SplitReader openSplits(
      List<ByteString> descriptors, int[] columns, MemoryReservation memory) {
    if (skippedRecordHandler == null) {
      return openReader(descriptors, columns, memory, Optional.empty());
    }
    SplitReader reader = openAllColumns(descriptors, memory, skippedRecordHandler);
    return new SplitReader() {
      @Override
      public void readNextSplit(BatchConsumer output) {
        reader.readNextSplit(batch -> output.addBatch(batch.selectColumns(columns)));
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  /** Parses all columns, so that all scans of a job agree on which records are malformed. */
  SplitReader openAllColumns(
      List<ByteString> descriptors, MemoryReservation memory, MalformedRecordHandler handler) {
    return openReader(
        descriptors,
        IntStream.range(0, getColumns().size()).toArray(),
        memory,
        Optional.of(handler));
  }

  private SplitReader openReader(
      List<ByteString> descriptors,
      int[] columns,
      MemoryReservation memory,
      Optional<MalformedRecordHandler> handler) {
    List<FileSplit> splits = Messages.parseMessages(FileSplit.parser(), descriptors);
    // All files of a scan have the field ids of one version of their table.
    FileFormat readFormat =
        splits.isEmpty() ? format : DataFile.ofSplit(splits.getFirst()).adaptFormat(format);
    SplitReader storedRows =
        readFormat.openReader(
            splits.stream().map(split -> createRead(split, columns, handler)).toList(), memory);
    Iterator<FileSplit> remainingSplits = splits.iterator();
    return new SplitReader() {
      private @Nullable ObjectMetadata verifiedFile;

      @Override
      public void readNextSplit(BatchConsumer output) {
        FileSplit split = remainingSplits.next();
        if (split.getIsSchemaUnverified() || split.getHasUnverifiedFields()) {
          verifySchema(split, columns);
        }
        List<PartitionValue> partitionValues = split.getPartitionValuesList();
        List<Optional<Column>> constants =
            Arrays.stream(columns)
                .mapToObj(
                    index -> PartitionPaths.findConstant(partitionValues, getColumns().get(index)))
                .toList();
        Set<FieldPath> unreadFields = ScanConsumer.getUnreadFields(output);
        storedRows.readNextSplit(
            partitionValues.isEmpty() && unreadFields.isEmpty()
                ? output
                : createStoredRowConsumer(
                    ScanConsumer.fromConsumer(output),
                    constants,
                    renameColumns(unreadFields, split)));
        ObjectMetadata file = DataFile.ofSplit(split).object();
        if (split.hasExpectedUnits() && !file.equals(verifiedFile)) {
          // The read has cached the file's metadata.
          DurationUnits.verifyUnits(format, file, selectColumns(columns), split.getExpectedUnits());
          verifiedFile = file;
        }
      }

      @Override
      public void close() {
        storedRows.close();
      }
    };
  }

  /** Keeps a query from omitting a column or a field that none of the sampled files has. */
  private void verifySchema(FileSplit split, int[] columns) {
    List<String> names = Lists.transform(getColumns(), Field::name);
    List<Field> storedColumns = format.readNamedColumns(DataFile.ofSplit(split).object());
    List<Field> merged = SchemaUnion.mergeColumns(getColumns(), storedColumns);
    Optional<String> missingName =
        split.getIsSchemaUnverified() && merged.size() > names.size()
            ? Optional.of(merged.get(names.size()).name())
            : Arrays.stream(columns)
                .mapToObj(index -> findAddedField(getColumns().get(index), merged.get(index)))
                .flatMap(Optional::stream)
                .findFirst();
    if (missingName.isPresent()) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "File %s has the column %s, which the files sampled for the table's columns lack; declare the columns"
              .formatted(split.getUri(), missingName.get()));
    }
  }

  /** Returns the path of a field that {@code merged} has after those of {@code field}. */
  private static Optional<String> findAddedField(Field field, Field merged) {
    List<Field> fields = field.type().fields();
    List<Field> mergedFields = merged.type().fields();
    return IntStream.range(0, mergedFields.size())
        .mapToObj(
            index ->
                index < fields.size()
                    ? findAddedField(fields.get(index), mergedFields.get(index))
                    : Optional.of(mergedFields.get(index).name()))
        .flatMap(Optional::stream)
        .findFirst()
        .map(path -> field.name() + "." + path);
  }

  /** Keeps a column from being read from the field of another one that differs in letter case. */
  private void verifyLetterCase(List<DataFile> files, int[] columns) {
    List<String> names = Lists.transform(getColumns(), Field::name);
    List<String> similarNames =
        Arrays.stream(columns)
            .mapToObj(names::get)
            .filter(name -> SchemaUnion.hasOtherSpelling(names, name))
            .toList();
    if (similarNames.isEmpty()) {
      return;
    }
    ParallelRequests.runInParallel(
        files,
        file -> {
          List<String> storedNames =
              Lists.transform(format.readNamedColumns(file.object()), Field::name);
          for (String name : similarNames) {
            if (!storedNames.contains(name) && SchemaUnion.hasOtherSpelling(storedNames, name)) {
              throw new KeelsonException(
                  ErrorCode.SCHEMA_MISMATCH,
                  "Column %s is ambiguous: the table has several columns of that name in different letter case, and file %s has only some of them; read such files as separate tables"
                      .formatted(name, file.object().uri()));
            }
          }
        });
  }

  private FileRead createRead(
      FileSplit split, int[] columns, Optional<MalformedRecordHandler> handler) {
    DataFile file = DataFile.ofSplit(split);
    return new FileRead(
        file.object(),
        split.getStart(),
        split.getEnd(),
        selectStoredColumns(columns, file),
        file.deletionVector(),
        split.getIsSchemaInferred(),
        split.getSelectsAllColumns(),
        handler);
  }

  @Override
  public Predicate<ByteString> createSplitFilter(List<Expression> conditions) {
    RangeFilter filter = new ConditionFilter(getColumns(), conditions);
    return descriptor -> {
      FileSplit split = Messages.parseMessage(FileSplit.parser(), descriptor);
      DataFile file = DataFile.ofSplit(split);
      return PartitionPaths.canMatch(file.partitionValues(), filter)
          && file.adaptFormat(format)
              .canMatch(file.object(), split.getStart(), split.getEnd(), adaptFilter(filter, file));
    };
  }

  /** Assumes evenly spread values within each row group of a sample of the files. */
  @Override
  public OptionalDouble estimateRangeFraction(int columnIndex, long min, long max) {
    Field column = getColumns().get(columnIndex);
    DoubleStream.Builder fractions = DoubleStream.builder();
    for (DataFile file :
        column.type().isFloatingPoint() ? List.<DataFile>of() : sampledFiles.get()) {
      for (ValueRange range : file.adaptFormat(format).readValueRanges(file.object(), column)) {
        if (range.bounds() instanceof LongColumn bounds) {
          double overlap =
              (double) Math.min(max, bounds.getLong(1))
                  - (double) Math.max(min, bounds.getLong(0))
                  + 1;
          fractions.add(overlap / ((double) bounds.getLong(1) - (double) bounds.getLong(0) + 1));
        }
      }
    }
    return fractions.build().filter(fraction -> fraction > 0).average();
  }

  /** Returns the width of the range of an integer or date column in a sample of the files. */
  @Override
  public OptionalLong estimateDistinctCount(int columnIndex) {
    Field column = getColumns().get(columnIndex);
    if (IntegerTypes.getBitWidth(column.type()) == 0 && column.type().kind() != TypeKind.DATE) {
      return OptionalLong.empty();
    }
    LongSummaryStatistics values = new LongSummaryStatistics();
    for (DataFile file : sampledFiles.get()) {
      for (ValueRange range :
          file.adaptFormat(format)
              .readValueRanges(file.object(), file.columnMapping().renameColumn(column))) {
        if (range.bounds() instanceof LongColumn bounds) {
          values.accept(bounds.getLong(0));
          values.accept(bounds.getLong(1));
        } else if (range.mayHaveValues()) {
          return OptionalLong.empty();
        }
      }
    }
    long width = values.getMax() - values.getMin() + 1;
    return values.getCount() > 0 && width > 0 ? OptionalLong.of(width) : OptionalLong.empty();
  }

  @Override
  public boolean hasMostlyDistinctValues(int columnIndex) {
    Field column = getColumns().get(columnIndex);
    return column.type().getLayout() == ColumnLayout.BYTES
        && sampledFiles.get().stream()
            .allMatch(
                file ->
                    file.adaptFormat(format)
                        .hasMostlyDistinctValues(
                            file.object(), file.columnMapping().renameColumn(column)));
  }

  private List<FileRange> listRanges(DataFile file, int[] columns, RangeFilter filter) {
    return file.adaptFormat(format)
        .listRanges(file.object(), selectStoredColumns(columns, file), adaptFilter(filter, file));
  }

  private static RangeFilter adaptFilter(RangeFilter filter, DataFile file) {
    // A partition value overrides a stored column of the same name, and so its statistics.
    return ranges ->
        filter.canMatch(
            column ->
                PartitionPaths.findConstant(file.partitionValues(), column)
                    .map(ValueRange::ofConstant)
                    .orElseGet(() -> ranges.apply(file.columnMapping().renameColumn(column))));
  }

  private List<Field> selectColumns(int[] columns) {
    return Arrays.stream(columns).mapToObj(getColumns()::get).toList();
  }

  private List<Field> selectStoredColumns(int[] columns, DataFile file) {
    return Arrays.stream(columns)
        .mapToObj(getColumns()::get)
        .filter(column -> PartitionPaths.findConstant(file.partitionValues(), column).isEmpty())
        .map(file.columnMapping()::renameColumn)
        .toList();
  }

  /** Returns a consumer of the columns that are not {@code constants}, with their filters. */
  private static ScanConsumer createStoredRowConsumer(
      ScanConsumer output, List<Optional<Column>> constants, Set<FieldPath> unreadFields) {
    List<Integer> storedIndexes =
        IntStream.range(0, constants.size())
            .filter(index -> constants.get(index).isEmpty())
            .boxed()
            .toList();
    List<RowFilter> filters = new ArrayList<>();
    for (RowFilter filter : output.filters()) {
      if (storedIndexes.containsAll(filter.columnIndexes())) {
        filters.add(
            filter.withColumnIndexes(
                filter.columnIndexes().stream().map(storedIndexes::indexOf).toList()));
      }
    }
    return new ScanConsumer(
        batch -> output.addBatch(addConstants(batch, constants)),
        output.retainsBatches(),
        filters,
        output.droppedRowListener(),
        unreadFields);
  }

  /** Returns {@code fields} with the names that their columns have in the file of {@code split}. */
  private Set<FieldPath> renameColumns(Set<FieldPath> fields, FileSplit split) {
    if (fields.isEmpty()) {
      return fields;
    }
    DataFile file = DataFile.ofSplit(split);
    Set<FieldPath> renamed = new HashSet<>();
    for (Field column : getColumns()) {
      fields.stream()
          .filter(field -> field.columnName().equals(column.name()))
          .map(
              field ->
                  new FieldPath(
                      file.columnMapping().renameColumn(column).name(), field.fieldIndexes()))
          .forEach(renamed::add);
    }
    return renamed;
  }

  private static RowBatch addConstants(RowBatch batch, List<Optional<Column>> constants) {
    Iterator<Column> storedColumns = batch.getColumns().iterator();
    Column[] columns = new Column[constants.size()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] =
          constants
              .get(index)
              .map(value -> RowBatches.repeatRow(value, 0, batch.getRowCount()))
              .orElseGet(storedColumns::next);
    }
    return new RowBatch(batch.getRowCount(), columns);
  }
}
