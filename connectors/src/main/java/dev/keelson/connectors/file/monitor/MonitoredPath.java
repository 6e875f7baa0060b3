package dev.keelson.connectors.file.monitor;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.fingerprint.FileIdentities;
import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.connectors.file.metadata.DirectoryListing;
import dev.keelson.connectors.file.metadata.UncommittedFile;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.spi.DataLossPolicy;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;

/** The location and the options of a monitored directory. */
public record MonitoredPath(
    ObjectStore store,
    String uri,
    TextFiles files,
    Duration interval,
    DataLossPolicy dataLossPolicy,
    RepeatedTextPolicy repeatedTextPolicy,
    Optional<Duration> deletedFileRetention,
    boolean skipsUncommittedFiles) {
  public static final String INTERVAL_OPTION = "source.monitor-interval";
  static final String RETENTION_OPTION = "source.deleted-file-retention";

  public static MonitoredPath parseOptions(
      TableOptions options, ObjectStore store, TextFiles files) {
    return new MonitoredPath(
        store,
        options.getPathUri(),
        files,
        options.findPositiveDuration(INTERVAL_OPTION).orElseThrow(),
        DataLossPolicy.parseOption(options),
        RepeatedTextPolicy.parseOption(options),
        options.findPositiveDuration(RETENTION_OPTION),
        UncommittedFile.parseSkipOption(options));
  }

  ListedFile identifyFile(ObjectMetadata file) {
    return new ListedFile(
        DirectoryListing.getRelativePath(uri, file),
        file,
        FileIdentities.readIdentity(file),
        files);
  }

  /**
   * Returns the current version of the file at {@code name}. Throws {@code INPUT_CHANGED} unless
   * that file has {@code identity}.
   */
  ListedFile getCurrentFile(String name, String identity) {
    return store
        .getMetadata(uri + "/" + name)
        .map(this::identifyFile)
        .filter(file -> file.identity().equals(identity))
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INPUT_CHANGED,
                    "%s/%s was moved or replaced after the listing".formatted(uri, name)));
  }
}
