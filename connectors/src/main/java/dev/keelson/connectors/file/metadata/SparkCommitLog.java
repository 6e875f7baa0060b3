package dev.keelson.connectors.file.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Maps;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The {@code _spark_metadata} logs of the Spark streams that write a directory: its own, those of
 * its subdirectories, and that of the output of which it is a partition. An output can also hold
 * files of failed attempts, whose rows are repeated in committed files. Not thread-safe.
 */
public final class SparkCommitLog {
  static final String DIRECTORY_NAME = "_spark_metadata";

  private static final String LOG_PATH = "/" + DIRECTORY_NAME + "/";
  private static final Pattern LOG_NAME = Pattern.compile("(\\d{1,18})(\\.compact)?");

  /**
   * A Spark task names its files by its partition, a UUID and a counter. The counter follows a
   * hyphen only if the query has no partition columns.
   */
  private static final Pattern SPARK_FILE_NAME =
      Pattern.compile("part-\\d+-[-\\p{XDigit}]{36}(?<unpartitioned>-c\\d{3})?");

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private record Log(String outputUri, List<ObjectMetadata> files) {}

  private record Output(String uri, Set<String> committedNames, long lastCommitMillis) {}

  private final ObjectStore store;
  private final String directoryUri;
  private final Map<ObjectMetadata, List<String>> namesByLogFile = new HashMap<>();

  public SparkCommitLog(ObjectStore store, String directoryUri) {
    this.store = store;
    this.directoryUri = directoryUri;
  }

  /**
   * Returns the files of a monitored directory's {@code listing}, except for uncommitted ones,
   * which a later listing returns once they are committed.
   *
   * @param isAccepted decides on each file that may also be a batch job's
   */
  public List<ObjectMetadata> selectCommittedFiles(
      List<ObjectMetadata> listing, Predicate<UncommittedFile> isAccepted) {
    return listing.stream().filter(createFilter(readOutputs(listing), isAccepted)).toList();
  }

  /** Returns the output directory whose log has {@code file}, if that is or is below this one. */
  Optional<String> findOutputUri(ObjectMetadata file) {
    int index = file.uri().indexOf(LOG_PATH, directoryUri.length());
    return index < 0 ? Optional.empty() : Optional.of(file.uri().substring(0, index));
  }

  /**
   * Returns a batch scan's test of files, if there is a log. {@code listing} includes the log files
   * below the directory.
   */
  Optional<Predicate<ObjectMetadata>> createCommitFilter(
      List<ObjectMetadata> listing, Predicate<UncommittedFile> isAccepted) {
    return Optional.of(readOutputs(listing))
        .filter(outputs -> !outputs.isEmpty())
        .map(outputs -> createFilter(outputs, isAccepted));
  }

  /** Returns a test that only considers the output of which the directory is a partition. */
  Predicate<ObjectMetadata> createEnclosingFilter(Predicate<UncommittedFile> isAccepted) {
    return createFilter(
        findEnclosingLog().map(log -> Map.of(directoryUri, readOutput(log))).orElse(Map.of()),
        isAccepted);
  }

  private Predicate<ObjectMetadata> createFilter(
      Map<String, Output> outputsByUri, Predicate<UncommittedFile> isAccepted) {
    return file -> {
      Output output = findOmittingOutput(file, outputsByUri).orElse(null);
      return output == null
          || (!output.uri().equals(directoryUri)
              && file.length() > 0
              && DirectoryListing.isDataFile(directoryUri, file)
              && isAccepted.test(
                  new UncommittedFile(
                      file,
                      output.uri(),
                      file.modificationTimeMillis() < output.lastCommitMillis())));
    };
  }

  /** Returns the outputs by the part of the directory that each covers. */
  private Map<String, Output> readOutputs(List<ObjectMetadata> listing) {
    Map<String, List<ObjectMetadata>> filesByOutputUri = new HashMap<>();
    filesByOutputUri.put(directoryUri, new ArrayList<>());
    for (ObjectMetadata file : listing) {
      findOutputUri(file)
          .filter(uri -> !DirectoryListing.isHiddenPath(uri.substring(directoryUri.length())))
          .ifPresent(
              uri -> filesByOutputUri.computeIfAbsent(uri, _ -> new ArrayList<>()).add(file));
    }
    Map<String, Log> logsByUri = new HashMap<>();
    filesByOutputUri.forEach(
        (uri, files) -> findLog(uri, files).ifPresent(log -> logsByUri.put(uri, log)));
    if (!logsByUri.containsKey(directoryUri)) {
      findEnclosingLog().ifPresent(log -> logsByUri.put(directoryUri, log));
    }
    namesByLogFile
        .keySet()
        .retainAll(
            logsByUri.values().stream()
                .flatMap(log -> log.files().stream())
                .collect(Collectors.toSet()));
    return Map.copyOf(Maps.transformValues(logsByUri, this::readOutput));
  }

  /**
   * Returns the nearest output that contains {@code file}, unless it has committed the file. As in
   * Spark, only the directory's own log also excludes the files of other writers.
   */
  private Optional<Output> findOmittingOutput(
      ObjectMetadata file, Map<String, Output> outputsByUri) {
    String uri = file.uri();
    for (int end = uri.lastIndexOf('/');
        end >= directoryUri.length();
        end = uri.lastIndexOf('/', end - 1)) {
      if (outputsByUri.get(uri.substring(0, end)) instanceof Output output) {
        String name = ObjectUris.getFileName(uri);
        boolean isInPartition =
            end < uri.lastIndexOf('/') || !output.uri().equals(uri.substring(0, end));
        boolean isCovered =
            output.uri().equals(directoryUri) || mayBeStreamFile(name, isInPartition);
        return isCovered && !output.committedNames().contains(name)
            ? Optional.of(output)
            : Optional.empty();
      }
    }
    return Optional.empty();
  }

  /** A query without partition columns writes no subdirectory of its output. */
  private static boolean mayBeStreamFile(String name, boolean isInPartition) {
    Matcher matcher = SPARK_FILE_NAME.matcher(name);
    return matcher.lookingAt() && !(isInPartition && matcher.group("unpartitioned") != null);
  }

  private static Optional<Log> findLog(String outputUri, List<ObjectMetadata> logFiles) {
    return Optional.of(new Log(outputUri, selectCurrentLogFiles(logFiles)))
        .filter(log -> !log.files().isEmpty() || hasLocalLog(outputUri));
  }

  /** Before the first commit, the log is an empty directory, which no listing shows. */
  private static boolean hasLocalLog(String outputUri) {
    return ObjectUris.isFileUri(outputUri)
        && Files.isDirectory(ObjectUris.toPath(outputUri + "/" + DIRECTORY_NAME));
  }

  private Optional<Log> findEnclosingLog() {
    for (String uri = ObjectUris.resolveCanonicalUri(directoryUri);
        ObjectUris.getFileName(uri).contains("="); ) {
      uri = uri.substring(0, uri.lastIndexOf('/'));
      try {
        Optional<Log> log = findLog(uri, store.listObjects(uri + "/" + DIRECTORY_NAME));
        if (log.isPresent()) {
          return log;
        }
      } catch (KeelsonException e) {
        // The credentials may cover only the directory itself.
        if (e.getErrorCode() != ErrorCode.ACCESS_DENIED) {
          throw e;
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the last compacted file of one log, and the later ones. */
  private static List<ObjectMetadata> selectCurrentLogFiles(List<ObjectMetadata> files) {
    TreeMap<Long, ObjectMetadata> logFilesByBatch = new TreeMap<>();
    long firstBatch = 0;
    for (ObjectMetadata file : files) {
      Matcher name =
          LOG_NAME.matcher(
              file.uri().substring(file.uri().lastIndexOf(LOG_PATH) + LOG_PATH.length()));
      if (name.matches()) {
        long batch = Long.parseLong(name.group(1));
        logFilesByBatch.put(batch, file);
        firstBatch = name.group(2) == null ? firstBatch : Math.max(firstBatch, batch);
      }
    }
    return List.copyOf(logFilesByBatch.tailMap(firstBatch).values());
  }

  private Output readOutput(Log log) {
    Set<String> names = new HashSet<>();
    log.files()
        .forEach(file -> names.addAll(namesByLogFile.computeIfAbsent(file, this::readFileNames)));
    return new Output(
        log.outputUri(),
        names,
        log.files().isEmpty() ? Long.MIN_VALUE : log.files().getLast().modificationTimeMillis());
  }

  /**
   * A name has a UUID, and unlike the absolute path in the log it survives a move of the directory.
   */
  private List<String> readFileNames(ObjectMetadata logFile) {
    byte[] content =
        store
            .readObject(logFile.uri())
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.SERVICE_UNAVAILABLE,
                        "%s was deleted after it was listed".formatted(logFile.uri())));
    // The first line is the format version.
    return new String(content, UTF_8)
        .lines()
        .skip(1)
        .map(line -> parsePath(line, logFile))
        .map(path -> PartitionPaths.decodePath(ObjectUris.getFileName(path)))
        .toList();
  }

  private static String parsePath(String line, ObjectMetadata logFile) {
    try {
      return MAPPER.readTree(line).path("path").asText();
    } catch (JacksonException e) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "%s has invalid JSON: %s".formatted(logFile.uri(), e.getOriginalMessage()),
          e);
    }
  }
}
