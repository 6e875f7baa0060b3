package dev.keelson.connectors.file.metadata;

import dev.keelson.formats.FileFormat;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.Optional;

/** A directory of plain files that a job writes, and the hidden directories that stage it. */
public record OutputDirectory(
    ObjectStore store,
    String uri,
    FileFormat format,
    TableLayout layout,
    Optional<String> singleFileName) {
  /** Returns a hidden sibling of the output directory, which is on the same file system. */
  public String getStagingUri(String jobId) {
    return getSiblingUri("job-" + jobId);
  }

  /** Returns the directory of the {@code DirectoryFence}. */
  public String getEpochsUri() {
    return getSiblingUri("epochs-v1");
  }

  public String getAttemptsUri(String jobId) {
    return getStagingUri(jobId) + "/attempts";
  }

  private String getSiblingUri(String suffix) {
    return "%s/.%s.%s".formatted(ObjectUris.getParentUri(uri), ObjectUris.getFileName(uri), suffix);
  }
}
