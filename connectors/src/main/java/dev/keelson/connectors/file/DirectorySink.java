package dev.keelson.connectors.file;

import dev.keelson.formats.FileFormat;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;

/**
 * Writes a new directory of plain files, which appears by one rename. A rename cannot add to or
 * replace a directory that has files, and object stores have none, so those cases are refused.
 */
record DirectorySink(ObjectStore store, String uri, FileFormat format, TableLayout layout)
    implements TableSink {
  @Override
  public String getTableIdentity() {
    return uri;
  }

  @Override
  public SinkWriter createWriter(String jobId, String writerName) {
    return new PartitionedWriter(store, format, layout, getAttemptsUri(jobId), writerName, _ -> {});
  }

  @Override
  public SinkCommitter createCommitter(FencingToken token) {
    return new DirectoryCommitter(this, new DirectoryFence(this, token));
  }

  /** Returns a hidden sibling of the output directory, which is on the same file system. */
  String getStagingUri(String jobId) {
    return getSiblingUri("job-" + jobId);
  }

  /** Returns the directory of the {@link DirectoryFence}. */
  String getEpochsUri() {
    return getSiblingUri("epochs-v1");
  }

  String getAttemptsUri(String jobId) {
    return getStagingUri(jobId) + "/attempts";
  }

  private String getSiblingUri(String suffix) {
    return "%s/.%s.%s".formatted(ObjectUris.getParentUri(uri), ObjectUris.getFileName(uri), suffix);
  }
}
