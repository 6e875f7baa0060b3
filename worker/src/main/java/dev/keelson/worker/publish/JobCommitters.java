package dev.keelson.worker.publish;

import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The committers of one job's sinks, created on first use. One thread uses an instance. */
final class JobCommitters implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(JobCommitters.class);

  private final ConnectorRegistry connectors;
  private final FencingToken token;
  private final Map<Integer, SinkCommitter> committers = new HashMap<>();
  private final BitSet fencedSinks = new BitSet();

  JobCommitters(ConnectorRegistry connectors, FencingToken token) {
    this.connectors = connectors;
    this.token = token;
  }

  SinkCommitter getCommitter(PublishRequest request, int sinkIndex) {
    return committers.computeIfAbsent(
        sinkIndex, _ -> connectors.createSink(request.getSinks(sinkIndex)).createCommitter(token));
  }

  /** Returns the committer once its table rejects the writes of earlier publishers. */
  SinkCommitter getFencedCommitter(PublishRequest request, int sinkIndex) {
    SinkCommitter committer = getCommitter(request, sinkIndex);
    if (!fencedSinks.get(sinkIndex)) {
      committer.fenceTable();
      fencedSinks.set(sinkIndex);
    }
    return committer;
  }

  @Override
  public void close() {
    for (SinkCommitter committer : committers.values()) {

      try {
        committer.close();
      } catch (RuntimeException e) {
        logger.warn("Cannot close a committer", e);
      }
    }
  }
}
