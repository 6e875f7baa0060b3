package dev.keelson.connectors.file;

import dev.keelson.connectors.file.metadata.OutputDirectory;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.publish.DirectoryCommitter;
import dev.keelson.connectors.file.publish.DirectoryFence;
import dev.keelson.connectors.file.publish.PublicationRecords;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectUris;

/**
 * Writes a new directory of plain files, which appears by one rename. A rename cannot add to or
 * replace a directory that has files, and object stores have none, so those cases are refused.
 */
record DirectorySink(OutputDirectory target, String storageUri) implements TableSink {
  @Override
  public String getTableIdentity() {
    return target.uri();
  }

  @Override
  public String resolveCanonicalIdentity() {
    return ObjectUris.resolveCanonicalUri(target.uri());
  }

  @Override
  public boolean allowsNestedTables() {
    return false;
  }

  @Override
  public PublicationOrder getPublicationOrder() {
    return PublicationOrder.FIRST;
  }

  @Override
  public SinkWriter createWriter(String jobId, String writerName) {
    PartitionedWriter writer =
        new PartitionedWriter(
            target.store(),
            target.format(),
            target.layout(),
            target.getAttemptsUri(jobId),
            writerName,
            PartitionPaths::formatDirectories);
    target.singleFileName().ifPresent(_ -> writer.removeFileSizeLimit());
    return writer;
  }

  @Override
  public SinkCommitter createCommitter(FencingToken token) {
    return new DirectoryCommitter(
        target,
        new DirectoryFence(target, token),
        new PublicationRecords(target.store(), storageUri, target.uri()));
  }
}
