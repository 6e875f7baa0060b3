package dev.keelson.systemtests;

import com.google.protobuf.Parser;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.protocol.control.JobRetention;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.WorkerMessage;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Takes the port of a killed leader and never learns of its successor. It answers every message of
 * a worker with that leader's epoch, and orders the deletion of a live job's outputs.
 */
final class StaleLeader implements FrameHandler<WorkerMessage>, AutoCloseable {
  private final Transport transport;
  private final long epoch;
  private final String jobId;
  private final Map<String, Integer> heartbeatCounts = new ConcurrentHashMap<>();
  private final Set<String> registeredWorkerIds = ConcurrentHashMap.newKeySet();

  StaleLeader(LocalCluster cluster, String nodeId, long epoch, String jobId) throws IOException {
    this.epoch = epoch;
    this.jobId = jobId;
    transport =
        new Transport(
            new ClusterCredentials(
                cluster.getCredentials().readClusterId(), cluster.getCredentials().readNodeToken()),
            nodeId,
            "stale-leader",
            1);
    transport.listen(
        NodeAddress.createLoopback(cluster.getNode(nodeId).port()),
        Map.of(ConnectionKind.CONTROL, _ -> this, ConnectionKind.HEARTBEAT, _ -> this));
  }

  int getHeartbeatCount(String workerId) {
    return heartbeatCounts.getOrDefault(workerId, 0);
  }

  Set<String> getRegisteredWorkerIds() {
    return registeredWorkerIds;
  }

  @Override
  public Parser<WorkerMessage> getHeaderParser() {
    return WorkerMessage.parser();
  }

  @Override
  public void handleFrame(Connection source, WorkerMessage message, ByteBuf payload) {
    MasterMessage.Builder reply = MasterMessage.newBuilder().setEpoch(epoch);
    if (message.hasHeartbeat()) {
      source.send(reply.setHeartbeat(message.getHeartbeat()).build());
      heartbeatCounts.merge(source.getPeerId(), 1, Integer::sum);
    } else {
      registeredWorkerIds.add(source.getPeerId());
    }
    source.send(reply.setJobRetention(JobRetention.newBuilder().addEndedJobIds(jobId)).build());
  }

  @Override
  public void close() {
    transport.close();
  }
}
