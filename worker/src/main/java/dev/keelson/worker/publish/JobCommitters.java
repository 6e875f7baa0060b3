package dev.keelson.worker.publish;

import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The committers of one job's sinks, created on first use. Threads may use different sinks. */
final class JobCommitters implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(JobCommitters.class);

  private final ConnectorRegistry connectors;
  private final FencingToken token;
  private final Map<Integer, SinkCommitter> committers = new HashMap<>();
  private final Set<Integer> fencedSinkIndexes = ConcurrentHashMap.newKeySet();

  JobCommitters(ConnectorRegistry connectors, FencingToken token) {
    this.connectors = connectors;
    this.token = token;
  }

  synchronized SinkCommitter getCommitter(PublishRequest request, int sinkIndex) {
    return committers.computeIfAbsent(
        sinkIndex, _ -> connectors.createSink(request.getSinks(sinkIndex)).createCommitter(token));
  }

  /** Returns the committer once its table rejects the writes of earlier publishers. */
  SinkCommitter getFencedCommitter(PublishRequest request, int sinkIndex) {
    SinkCommitter committer = getCommitter(request, sinkIndex);
    if (!fencedSinkIndexes.contains(sinkIndex)) {
      committer.fenceTable();
      fencedSinkIndexes.add(sinkIndex);
    }
    return committer;
  }

  @Override
  public synchronized void close() {
    for (SinkCommitter committer : committers.values()) {

      try {
        committer.close();
      } catch (RuntimeException e) {
        logger.warn("Cannot close a committer", e);
      }
    }
  }
}
