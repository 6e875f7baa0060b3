package dev.keelson.master.savepoint;

import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.log.Submission;

/** Has a publisher execute a request that commits nothing. */
public interface WorkerCaller {
  /** Blocks, and throws the request's failure. {@code submission} has the request's sinks. */
  PublishResponse callWorker(Submission submission, PublishRequest request);
}
