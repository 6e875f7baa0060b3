package dev.keelson.connectors.file.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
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

/**
 * The {@code _spark_metadata} log of a directory that a Spark stream writes. The directory can also
 * hold files of failed attempts, whose rows are repeated in committed files. Not thread-safe.
 */
public final class SparkCommitLog {
  static final String DIRECTORY_NAME = "_spark_metadata";

  private static final Pattern LOG_NAME = Pattern.compile("(\\d{1,18})(\\.compact)?");

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final ObjectStore store;
  private final String logPrefix;
  private final Map<ObjectMetadata, List<String>> namesByLogFile = new HashMap<>();

  public SparkCommitLog(ObjectStore store, String directoryUri) {
    this.store = store;
    logPrefix = directoryUri + "/" + DIRECTORY_NAME + "/";
  }

  /**
   * Returns the files of a directory's {@code listing} that are committed, or all if it has no log.
   */
  public List<ObjectMetadata> selectCommittedFiles(List<ObjectMetadata> listing) {
    return createCommitFilter(listing)
        .map(filter -> listing.stream().filter(filter).toList())
        .orElse(listing);
  }

  boolean isLogFile(ObjectMetadata file) {
    return file.uri().startsWith(logPrefix);
  }

  /** Returns a test for committed files if there is a log, whose files {@code listing} includes. */
  Optional<Predicate<ObjectMetadata>> createCommitFilter(List<ObjectMetadata> listing) {
    TreeMap<Long, ObjectMetadata> logFilesByBatch = new TreeMap<>();
    long firstBatch = 0;
    for (ObjectMetadata file : listing) {
      if (isLogFile(file)) {
        Matcher name = LOG_NAME.matcher(file.uri().substring(logPrefix.length()));
        if (name.matches()) {
          long batch = Long.parseLong(name.group(1));
          logFilesByBatch.put(batch, file);
          firstBatch = name.group(2) == null ? firstBatch : Math.max(firstBatch, batch);
        }
      }
    }
    if (logFilesByBatch.isEmpty()
        && !(ObjectUris.isFileUri(logPrefix) && Files.isDirectory(ObjectUris.toPath(logPrefix)))) {
      return Optional.empty();
    }
    Set<ObjectMetadata> logFiles = Set.copyOf(logFilesByBatch.tailMap(firstBatch).values());
    namesByLogFile.keySet().retainAll(logFiles);
    Set<String> committedNames = new HashSet<>();
    logFiles.forEach(
        file -> committedNames.addAll(namesByLogFile.computeIfAbsent(file, this::readFileNames)));
    return Optional.of(file -> committedNames.contains(ObjectUris.getFileName(file.uri())));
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
