package dev.keelson.connectors.file.metadata;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The data files below one directory at one time. */
final class DirectoryContents {
  /** A suffix of editors and download tools after a file extension, as in {@code day2.csv~}. */
  private static final Pattern AMBIGUOUS_NAME =
      Pattern.compile("[^/]\\.\\p{Alpha}\\p{Alnum}*(~|\\.(?:bak|download|old|orig|part))$");

  private final String directoryUri;
  private final Predicate<String> isRequestedSuffix;
  private final List<ObjectMetadata> files;
  private final SortedMap<String, ObjectMetadata> emptyFilesByUri = new TreeMap<>();
  private final Set<String> finishedDirectoryUris = new HashSet<>();
  private boolean hasObjects;
  private Optional<String> unfinishedCopyUri = Optional.empty();
  private Optional<UncommittedFile> uncommittedFile = Optional.empty();

  DirectoryContents(ObjectStore store, String directoryUri) {
    this.directoryUri = directoryUri;
    isRequestedSuffix = _ -> false;
    SparkCommitLog sparkLog = new SparkCommitLog(store, directoryUri);
    List<ObjectMetadata> logFiles = new ArrayList<>();
    List<ObjectMetadata> allFiles =
        listDataFiles(
            store,
            object -> {
              if (sparkLog.findOutputUri(object).isPresent()) {
                logFiles.add(object);
              }
              return true;
            });
    if (hasObjects) {
      TableFormats.rejectEnclosingTable(store, directoryUri);
    }
    // Only a listing that starts after a commit is sure to have all of its files.
    files =
        sparkLog
            .createCommitFilter(logFiles, this::omitUncommittedFile)
            .map(filter -> listDataFiles(store, filter))
            .orElse(allFiles);
  }

  /** Has only the files that {@code pattern} selects. */
  DirectoryContents(ObjectStore store, PathPattern pattern) {
    directoryUri = pattern.getDirectoryUri();
    isRequestedSuffix = pattern::endsWith;
    Map<String, TableFormats.TableRoot> rootsByUri = new HashMap<>();
    CompressedObjectList.Builder dataFiles = new CompressedObjectList.Builder(directoryUri);
    SparkCommitLog sparkLog = new SparkCommitLog(store, directoryUri);
    Predicate<ObjectMetadata> isCommitted =
        sparkLog.createEnclosingFilter(this::omitUncommittedFile);
    pattern.visitCandidates(
        store,
        object -> {
          TableFormats.findTableRoot(directoryUri, object)
              .or(() -> sparkLog.findOutputUri(object).map(DirectoryContents::describeSparkOutput))
              .ifPresent(root -> rootsByUri.put(root.uri(), root));
          if (isHidden(object)) {
            return;
          }
          if (pattern.selectsObject(object)) {
            addObject(store, object, isCommitted, dataFiles);
          } else if (pattern.selectsDownload(object)) {
            addUnfinishedCopy(object);
          }
        });
    files = dataFiles.buildList();
    if (!rootsByUri.isEmpty()) {
      files.forEach(file -> rejectTableFile(file.uri(), rootsByUri));
    }
    TableFormats.rejectEnclosingTable(store, directoryUri);
  }

  private static TableFormats.TableRoot describeSparkOutput(String uri) {
    return new TableFormats.TableRoot(
        uri,
        "the output of a Spark stream, which may have uncommitted files; read it without a wildcard");
  }

  private void rejectTableFile(String fileUri, Map<String, TableFormats.TableRoot> rootsByUri) {
    for (int end = directoryUri.length(); end >= 0; end = fileUri.indexOf('/', end + 1)) {
      if (rootsByUri.get(fileUri.substring(0, end)) instanceof TableFormats.TableRoot root) {
        throw root.createError();
      }
    }
  }

  private List<ObjectMetadata> listDataFiles(ObjectStore store, Predicate<ObjectMetadata> filter) {
    CompressedObjectList.Builder dataFiles = new CompressedObjectList.Builder(directoryUri);
    store.visitObjectsInParallel(
        directoryUri, object -> addObject(store, object, filter, dataFiles));
    return dataFiles.buildList();
  }

  private void addObject(
      ObjectStore store,
      ObjectMetadata object,
      Predicate<ObjectMetadata> filter,
      CompressedObjectList.Builder dataFiles) {
    hasObjects = true;
    TableFormats.rejectContainedTables(directoryUri, List.of(object));
    if (DirectoryListing.isUnfinishedCopy(object) && !isHidden(object)) {
      addUnfinishedCopy(object);
    }
    // Hadoop tools leave empty objects for buckets without rows and for directories.
    if (!filter.test(object) || !DirectoryListing.isDataFile(directoryUri, object)) {
      EmptyExports.findFinishedDirectory(object).ifPresent(finishedDirectoryUris::add);
    } else if (object.length() == 0) {
      emptyFilesByUri.put(object.uri(), object);
    } else {
      rejectAmbiguousName(object.uri());
      dataFiles.addObject(DirectoryListing.checkFileName(store, object));
    }
  }

  private boolean isHidden(ObjectMetadata object) {
    return DirectoryListing.isHiddenPath(DirectoryListing.getRelativePath(directoryUri, object));
  }

  private void addUnfinishedCopy(ObjectMetadata object) {
    if (unfinishedCopyUri.filter(first -> first.compareTo(object.uri()) < 0).isEmpty()) {
      unfinishedCopyUri = Optional.of(object.uri());
    }
  }

  private boolean omitUncommittedFile(UncommittedFile file) {
    uncommittedFile = uncommittedFile.or(() -> Optional.of(file));
    return false;
  }

  private void rejectAmbiguousName(String uri) {
    Matcher name = AMBIGUOUS_NAME.matcher(uri).region(uri.lastIndexOf('/'), uri.length());
    if (name.find() && !isRequestedSuffix.test(name.group(1))) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "File %s may be a backup or an unfinished download, because its name ends with '%s'; delete or rename it, or select the data files by a pattern such as '**/*.csv'"
              .formatted(uri, name.group(1)));
    }
  }

  /** Returns whether the directory has any object, also one that is no data file. */
  boolean hasObjects() {
    return hasObjects;
  }

  boolean hasDataFiles() {
    return !files.isEmpty();
  }

  Optional<String> findUnfinishedCopyUri() {
    return unfinishedCopyUri;
  }

  /** Returns one of the omitted files that may be a batch job's. */
  Optional<UncommittedFile> findUncommittedFile() {
    return uncommittedFile;
  }

  /** Returns a view of the files below {@code uri}, which is any path of the same directory. */
  List<ObjectMetadata> resolveFiles(String uri) {
    return resolveObjects(uri, files);
  }

  /** Like {@link #resolveFiles}, for the files of 0 bytes, which that omits. */
  List<ObjectMetadata> resolveEmptyFiles(String uri) {
    return resolveObjects(uri, List.copyOf(emptyFilesByUri.values()));
  }

  /**
   * Returns whether the listing has a success marker at {@code relativePath}, which is empty or
   * starts with a slash.
   */
  boolean isFinishedDirectory(String relativePath) {
    return finishedDirectoryUris.contains(directoryUri + relativePath);
  }

  private List<ObjectMetadata> resolveObjects(String uri, List<ObjectMetadata> objects) {
    return uri.equals(directoryUri)
        ? objects
        : Lists.transform(
            objects,
            file ->
                new ObjectMetadata(
                    uri + "/" + DirectoryListing.getRelativePath(directoryUri, file),
                    file.length(),
                    file.version()));
  }
}
