package dev.keelson.connectors.file.metadata;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.spi.InputVersions;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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
  private final List<String> warnings;

  private record ListedObjects(String directoryUri, List<ObjectMetadata> objects) {
    /** Returns the objects under {@code uri}, which is any path of the same directory. */
    List<ObjectMetadata> resolveObjects(String uri) {
      return uri.equals(directoryUri)
          ? objects
          : objects.stream()
              .map(
                  object ->
                      new ObjectMetadata(
                          uri + "/" + getRelativePath(directoryUri, object),
                          object.length(),
                          object.version()))
              .toList();
    }
  }

  public DirectoryListing(
      ObjectStore store, InputVersions versions, String uri, FileFormat format) {
    this.uri = uri;
    this.format = format;
    List<ObjectMetadata> objects =
        versions
            .resolveOnce(
                ListedObjects.class,
                ObjectUris.resolveCanonicalUri(uri),
                () -> new ListedObjects(uri, store.listObjects(uri)))
            .resolveObjects(uri);
    if (!objects.isEmpty()) {
      TableFormats.rejectContainedTables(uri, objects);
      TableFormats.rejectEnclosingTable(store, uri);
    }
    warnings =
        objects.stream()
            .filter(
                object -> isUnfinishedCopy(object) && !isHiddenPath(getRelativePath(uri, object)))
            .limit(1)
            .map(
                object ->
                    "Files whose names mark an unfinished copy are skipped, such as "
                        + object.uri())
            .toList();
    files =
        objects.isEmpty()
            ? listSingleFile(store, uri)
            : new SparkCommitLog(store, uri)
                .selectCommittedFiles(objects).stream()
                    // Hadoop tools leave empty objects for buckets without rows and for
                    // directories.
                    .filter(object -> object.length() > 0 && isDataFile(uri, object))
                    .map(object -> checkFileName(store, object))
                    .map(
                        object ->
                            new DataFile(
                                object,
                                PartitionPaths.parseDirectories(getRelativePath(uri, object))))
                    .toList();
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

  private static boolean isUnfinishedCopy(ObjectMetadata object) {
    return UNFINISHED_COPY_SUFFIXES.stream().anyMatch(object.uri()::endsWith);
  }

  @Override
  public boolean mayMixUnits() {
    return true;
  }

  @Override
  public List<String> listWarnings() {
    return warnings;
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
    for (String name : listPartitionColumns()) {
      if (columns.stream().noneMatch(column -> column.name().equalsIgnoreCase(name))) {
        columns.add(new Field(name, inferPartitionType(name)));
      }
    }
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
    List<String> partitionColumns = listPartitionColumns();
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

  private List<String> listPartitionColumns() {
    return files.stream()
        .flatMap(file -> file.partitionValues().stream())
        .map(PartitionValue::getColumn)
        .distinct()
        .toList();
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

  private static List<DataFile> listSingleFile(ObjectStore store, String uri) {
    Optional<ObjectMetadata> file = store.getMetadata(uri);
    if (file.isEmpty()) {
      checkEmptyDirectory(uri);
    }
    return file.stream().map(object -> new DataFile(object, List.of())).toList();
  }

  private DataType inferPartitionType(String column) {
    List<String> texts =
        files.stream()
            .flatMap(file -> file.partitionValues().stream())
            .filter(value -> value.getColumn().equals(column) && value.hasText())
            .map(PartitionValue::getText)
            .toList();
    if (texts.stream().allMatch(CANONICAL_INTEGER.asMatchPredicate())) {
      return DataType.BIGINT;
    }
    return texts.stream().allMatch(DATE.asMatchPredicate()) ? DataType.DATE : DataType.VARCHAR;
  }
}
