package dev.keelson.spi;

import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;

/** A table to write. Tasks stage rows with writers, and only a committer makes them visible. */
public interface TableSink {
  /** Returns a name, free of secrets, that is equal for all definitions of the same table. */
  String getTableIdentity();

  /**
   * Creates a writer on a worker.
   *
   * @param writerName unique within the job, also across attempts and epochs; safe in a file name
   */
  SinkWriter createWriter(String jobId, String writerName);

  SinkCommitter createCommitter(FencingToken token);
}
