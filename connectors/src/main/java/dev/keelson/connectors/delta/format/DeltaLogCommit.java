package dev.keelson.connectors.delta.format;

import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.CommitSummarizer;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.publish.DeltaTransactions;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.LogCommit;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.spi.publish.SinkCommit;
import java.util.function.Consumer;

/** Presents a {@link CommitFile}, which was last modified at {@code modificationMillis}. */
record DeltaLogCommit(String tableUri, long version, CommitFile file, long modificationMillis)
    implements LogCommit {
  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public long getParentVersion() {
    return version - 1;
  }

  @Override
  public String computeDigest() {
    return file.computeDigest();
  }

  @Override
  public CommitSummary summarize() {
    return CommitSummarizer.summarizeCommit(file, modificationMillis);
  }

  @Override
  public void forEachEntry(Consumer<FileEntry> output) {
    file.forEachEntry(entry -> FileAction.parseEntry(tableUri, entry).ifPresent(output));
  }

  @Override
  public void forEachChangeFile(Consumer<TableFile> output) {
    file.forEachEntry(entry -> FileAction.parseChangeFile(tableUri, entry).ifPresent(output));
  }

  @Override
  public boolean hasMarker(SinkCommit commit) {
    return file.hasEntry(entry -> DeltaTransactions.isMarkerEntry(entry, commit));
  }

  @Override
  public LogCommit withoutBuffer() {
    return new DeltaLogCommit(tableUri, version, file.withoutHead(), modificationMillis);
  }
}
