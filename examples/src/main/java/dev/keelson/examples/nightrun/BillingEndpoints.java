package dev.keelson.examples.nightrun;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.examples.galvor.DepotTotal;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** The source and the sink of a billing stream. Each producer and the reader has its own thread. */
public interface BillingEndpoints {
  /** Returns the stream job that connects the source to the sink. */
  SubmitJobRequest createRequest(Duration checkpointInterval);

  /** Returns the time between two calls of {@link #appendEvents}. */
  Duration getAppendInterval();

  /** Returns the time between two calls of {@link #readVisibleEventCount}. */
  Duration getReadInterval();

  /** Returns whether the job ignores retransmitted events. */
  default boolean isDeduplicated() {
    return false;
  }

  default int getProducerCount() {
    return 1;
  }

  void appendEvents(int producerIndex, List<byte[]> events) throws Exception;

  /** Returns the sum of {@code scan_count} in the sink's committed view. */
  long readVisibleEventCount() throws Exception;

  Set<DepotTotal> readTotals() throws Exception;
}
