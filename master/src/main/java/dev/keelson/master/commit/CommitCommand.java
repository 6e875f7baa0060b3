package dev.keelson.master.commit;

import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.log.LogRecord;
import java.util.Optional;

/** An effect that the {@link CommitCoordinator} asks its caller to perform, in order. */
public sealed interface CommitCommand {
  /** Sends the operation's request; {@link CommitCoordinator#handleResponse} gets the result. */
  record StartOperation(PublisherAssignment publisher, SinkOperation operation)
      implements CommitCommand {}

  /** Tells the worker to close the publisher, if it has a control connection. */
  record ClosePublisher(PublisherAssignment publisher) implements CommitCommand {}

  /** Tells the publisher to send no further write, and to respond at once. */
  record WithdrawRequest(PublisherAssignment publisher) implements CommitCommand {}

  /** Appends to the log; {@link CommitCoordinator#updateJob} gets the effect. */
  record AppendRecord(LogRecord record) implements CommitCommand {}

  /** Reports that all sinks hold the commit, before the log says so. */
  record ReportPublication(String jobId, long checkpointId) implements CommitCommand {}

  /** Lets submissions read the job's tables again, because no commit is partly published. */
  record UnblockReads(String jobId) implements CommitCommand {}

  /** Ends a {@link SinkOperation.Call}. There is no response if no worker was available. */
  record CompleteCall(long callId, Optional<PublishResponse> response) implements CommitCommand {}
}
