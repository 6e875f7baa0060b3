package dev.keelson.connectors.file.metadata;

import dev.keelson.formats.text.TextFiles;
import dev.keelson.spi.DataLossPolicy;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;

/** The location of a monitored directory, and the interval between its listings. */
public record MonitoredPath(
    ObjectStore store,
    String uri,
    TextFiles files,
    Duration interval,
    DataLossPolicy dataLossPolicy,
    RepeatedTextPolicy repeatedTextPolicy) {
  /**
   * Returns the metadata for reading {@code file}, whose writer may append to plain text meanwhile.
   */
  public ObjectMetadata getReadableVersion(ObjectMetadata file) {
    return files.isSplittable(file) ? file.allowAppends() : file;
  }
}
