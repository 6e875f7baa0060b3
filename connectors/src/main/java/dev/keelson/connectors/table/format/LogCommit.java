package dev.keelson.connectors.table.format;

import dev.keelson.spi.publish.SinkCommit;
import java.util.function.Consumer;

/**
 * The change that one version has made, by any engine. It can have millions of entries, so each
 * method may read them from storage again.
 *
 * <p>A commit that deletes some rows of a file, by whatever means the format has, removes the
 * {@link TableFile} with its former deletes and adds it with the new ones.
 */
public interface LogCommit {
  long getVersion();

  /** Returns -1 if the table did not exist before, or the format no longer knows that version. */
  long getParentVersion();

  /** Distinguishes the commit from that with the same version in a table that was created again. */
  String computeDigest();

  CommitSummary summarize();

  /** Emits the files that the commit adds and removes. */
  void forEachEntry(Consumer<FileEntry> output);

  /** Emits the commit's files of the change data feed. */
  void forEachChangeFile(Consumer<TableFile> output);

  /** Returns whether the commit sets the marker of the owner of {@code commit}. */
  boolean hasMarker(SinkCommit commit);

  /** Returns this commit without its buffered content, for a caller that retains many. */
  LogCommit withoutBuffer();
}
