package dev.keelson.connectors.file.metadata;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.spi.Delivery;
import dev.keelson.spi.InputVersions;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** The data files at a path, which is one file or a directory tree with Hive-style partitions. */
public final class DirectoryListing implements FileListing {
  private static final int MAX_SCHEMA_FILE_COUNT = 32;
  private static final int MAX_SEARCHED_FILE_COUNT = 1024;
  private static final Pattern CANONICAL_INTEGER = Pattern.compile("0|-?[1-9]\\d{0,17}");
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  /** Dask names its finished files {@code 0.part} and so on, so that suffix is not among these. */
  private static final List<String> UNFINISHED_COPY_SUFFIXES =
      List.of(
          "._COPYING_", ".tmp", ".inprogress", ".partial", ".filepart", ".crdownload", ".gstmp");

  private final String uri;
  private final FileFormat format;
  private final List<DataFile> files;
  private final List<DataFile> emptyFiles;
  private final Predicate<String> isFinishedDirectory;
  private final Optional<String> unfinishedCopyUri;

  private final Supplier<Map<String, DataType>> partitionTypes =
      Suppliers.memoize(this::inferPartitionTypes);

  public DirectoryListing(
      ObjectStore store,
      InputVersions versions,
      String uri,
      FileFormat format,
      MetadataColumns metadataColumns,
      List<String> partitionColumnNames,
      boolean skipsUncommittedFiles) {
    this.uri = uri;
    this.format = format;
    PathPattern pattern = PathPattern.findPattern(store, uri).orElse(null);
    DirectoryContents contents =
        pattern == null
            ? versions.resolveOnce(
                DirectoryContents.class,
                ObjectUris.resolveCanonicalUri(uri),
                () -> new DirectoryContents(store, uri))
            : versions.resolveOnce(
                DirectoryContents.class,
                pattern.resolveCanonicalKey(),
                () -> new DirectoryContents(store, pattern));
    if (!skipsUncommittedFiles && contents.findUncommittedFile().isPresent()) {
      throw contents.findUncommittedFile().get().createError();
    }
    unfinishedCopyUri = contents.findUnfinishedCopyUri();
    if (unfinishedCopyUri.isPresent() && !contents.hasDataFiles()) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND,
          "Path %s has no data file, but the unfinished copy %s; wait for its upload, or delete it"
              .formatted(uri, unfinishedCopyUri.get()));
    }
    if (pattern != null && !contents.hasObjects()) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND,
          "Path %s does not exist, and no file matches it".formatted(uri));
    }
    String directoryUri = pattern == null ? uri : pattern.getDirectoryUri();
    files =
        Lists.transform(
            contents.hasObjects()
                ? listPartitionedFiles(
                    contents.resolveFiles(directoryUri), directoryUri, partitionColumnNames)
                : listSingleFile(store, uri, partitionColumnNames),
            metadataColumns::addValues);
    emptyFiles =
        Lists.transform(
            listPartitionedFiles(
                contents.resolveEmptyFiles(directoryUri), directoryUri, partitionColumnNames),
            metadataColumns::addValues);
    // The listing of a pattern or of a single file has no markers.
    boolean listsMarkers = pattern == null && contents.hasObjects();
    String rootUri =
        pattern == null && !listsMarkers && !files.isEmpty()
            ? ObjectUris.getParentUri(uri)
            : directoryUri;
    Map<String, Boolean> hasMarkerByUri = new ConcurrentHashMap<>();
    isFinishedDirectory =
        ancestorUri ->
            ancestorUri.startsWith(rootUri)
                && (listsMarkers
                    ? contents.isFinishedDirectory(ancestorUri.substring(rootUri.length()))
                    : hasMarkerByUri.computeIfAbsent(
                        ancestorUri, _ -> hasSuccessMarker(store, ancestorUri)));
  }

  private static boolean hasSuccessMarker(ObjectStore store, String directoryUri) {
    try {
      return store.getMetadata(EmptyExports.getMarkerUri(directoryUri)).isPresent();
    } catch (KeelsonException e) {
      // The credentials may cover only the file itself.
      if (e.getErrorCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public Optional<String> findEmptyExport(RangeFilter filter) {
    if (files.isEmpty() && emptyFiles.isEmpty()) {
      return isFinishedDirectory.test(uri) ? Optional.empty() : Optional.of(uri);
    }
    EmptyExports exports = new EmptyExports(format, isFinishedDirectory);
    for (DataFile file : Iterables.concat(files, emptyFiles)) {
      if (PartitionPaths.canMatch(file.partitionValues(), filter)) {
        exports.addFile(file.object());
      }
    }
    return exports.findEmptyFile();
  }

  private static List<DataFile> listPartitionedFiles(
      List<ObjectMetadata> objects, String uri, List<String> partitionColumnNames) {
    List<PartitionValue> ancestorValues =
        PartitionPaths.parseAncestors(uri + "/", partitionColumnNames);
    return Lists.transform(
        objects,
        object ->
            new DataFile(
                object,
                PartitionPaths.parseFileValues(getRelativePath(uri, object), ancestorValues)));
  }

  public static boolean isDataFile(String directoryUri, ObjectMetadata object) {
    return !isUnfinishedCopy(object) && !isHiddenPath(getRelativePath(directoryUri, object));
  }

  /** Returns whether a name starts with a dot or an underscore, as {@code _SUCCESS} does. */
  static boolean isHiddenPath(String relativePath) {
    return Splitter.on('/')
        .splitToStream(relativePath)
        .anyMatch(name -> name.startsWith(".") || (name.startsWith("_") && !name.contains("=")));
  }

  static boolean isUnfinishedCopy(ObjectMetadata object) {
    return findFinalName(object.uri()).isPresent();
  }

  /** Returns {@code name} without its suffix, if that marks an unfinished copy. */
  static Optional<String> findFinalName(String name) {
    return UNFINISHED_COPY_SUFFIXES.stream()
        .filter(name::endsWith)
        .findFirst()
        .map(suffix -> name.substring(0, name.length() - suffix.length()));
  }

  @Override
  public boolean mayMixUnits() {
    return true;
  }

  @Override
  public List<String> listWarnings() {
    return unfinishedCopyUri.stream()
        .map(copyUri -> "Files whose names mark an unfinished copy are skipped, such as " + copyUri)
        .toList();
  }

  @Override
  public Optional<Delivery> findDelivery(BooleanSupplier isMissingFiles) {
    return Optional.of(new Delivery(uri, isMissingFiles.getAsBoolean(), unfinishedCopyUri));
  }

  /** Returns {@code file}, unless its name has bytes that the listing could not decode. */
  public static ObjectMetadata checkFileName(ObjectStore store, ObjectMetadata file) {
    if (file.uri().indexOf('\uFFFD') >= 0
        && ObjectUris.isFileUri(file.uri())
        && store.getMetadata(file.uri()).isEmpty()) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "Cannot read %s: its name is not valid UTF-8; rename the file".formatted(file.uri()));
    }
    return file;
  }

  public static String getRelativePath(String directoryUri, ObjectMetadata object) {
    return object.uri().substring(directoryUri.length() + 1);
  }

  /** Throws unless {@code uri}, below which there is no object, is an empty directory. */
  public static void checkEmptyDirectory(String uri) {
    if (!ObjectUris.isFileUri(uri) || !Files.isDirectory(ObjectUris.toPath(uri))) {
      throw new KeelsonException(ErrorCode.PATH_NOT_FOUND, "Path %s does not exist".formatted(uri));
    }
  }

  @Override
  public List<Field> inferColumns() {
    if (files.isEmpty()) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND,
          "Directory %s has no data file to infer the columns from".formatted(uri));
    }
    List<Field> columns =
        new ArrayList<>(
            format.inferColumns(
                Lists.transform(sampleFiles(MAX_SCHEMA_FILE_COUNT), DataFile::object)));
    if (columns.isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The table at %s needs a column list, because no sampled file has a column"
              .formatted(uri));
    }
    partitionTypes
        .get()
        .forEach(
            (name, type) -> {
              if (columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(name))) {
                columns.add(new Field(name, type));
              }
            });
    return columns;
  }

  @Override
  public boolean isSchemaSampled() {
    return files.size() > MAX_SCHEMA_FILE_COUNT;
  }

  /** A column that only some files lack was added later. One that all lack is misspelled. */
  @Override
  public void validateColumns(List<Field> columns) {
    List<DataFile> sample = sampleFiles(MAX_SEARCHED_FILE_COUNT).reversed();
    Set<String> partitionColumns = partitionTypes.get().keySet();
    for (Field column : columns) {
      if (!sample.isEmpty()
          && partitionColumns.stream().noneMatch(column.name()::equalsIgnoreCase)
          && sample.stream().allMatch(file -> format.lacksColumn(file.object(), column))) {
        ObjectMetadata file = sample.getFirst().object();
        throw new KeelsonException(
            ErrorCode.SCHEMA_MISMATCH,
            "None of %d files has the declared column %s; %s has only %s"
                .formatted(
                    sample.size(),
                    column.type().fields().isEmpty()
                        ? column.name()
                        : column.name() + " with a field of " + column.type(),
                    file.uri(),
                    Lists.transform(format.inferColumns(List.of(file)), Field::name)));
      }
    }
  }

  @Override
  public void forEachFile(RangeFilter filter, Consumer<FileSplit> output) {
    for (DataFile file : files) {
      if (PartitionPaths.canMatch(file.partitionValues(), filter)) {
        output.accept(file.encodeFile(FileSplit.getDefaultInstance()).build());
      }
    }
  }

  @Override
  public List<DataFile> sampleFiles(int count) {
    return FileListing.selectSample(files, count);
  }

  private static List<DataFile> listSingleFile(
      ObjectStore store, String uri, List<String> partitionColumnNames) {
    Optional<ObjectMetadata> file = store.getMetadata(uri);
    if (file.isEmpty()) {
      checkEmptyDirectory(uri);
    }
    return file.stream()
        .map(
            object ->
                new DataFile(
                    object,
                    PartitionPaths.parseFileValues(
                        "", PartitionPaths.parseAncestors(uri, partitionColumnNames))))
        .toList();
  }

  private Map<String, DataType> inferPartitionTypes() {
    SetMultimap<String, DataType> valueTypes = HashMultimap.create();
    Set<String> names = new LinkedHashSet<>();
    List<PartitionValue> previousValues = List.of();
    for (DataFile file : files) {
      if (!file.partitionValues().equals(previousValues)) {
        previousValues = file.partitionValues();
        previousValues.forEach(value -> names.add(value.getColumn()));
        previousValues.stream()
            .filter(PartitionValue::hasText)
            .forEach(value -> valueTypes.put(value.getColumn(), inferValueType(value.getText())));
      }
    }
    return Maps.toMap(
        names,
        name ->
            valueTypes.get(name).size() > 1
                ? DataType.VARCHAR
                : valueTypes.get(name).stream().findFirst().orElse(DataType.BIGINT));
  }

  private static DataType inferValueType(String text) {
    if (CANONICAL_INTEGER.matcher(text).matches()) {
      return DataType.BIGINT;
    }
    return DATE.matcher(text).matches() ? DataType.DATE : DataType.VARCHAR;
  }
}
