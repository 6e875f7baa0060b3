package dev.keelson.worker.shuffle;

import dev.keelson.protocol.PushRanges;
import dev.keelson.protocol.control.DirectoryUpdate;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.control.WorkerState;
import dev.keelson.protocol.shuffle.PushFrame;
import dev.keelson.worker.runtime.WorkerServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Sends finished map outputs to the workers that will read their partitions, while the stage's
 * other maps still run. One message carries all that a target has not been sent. Nothing is sent
 * twice, and nothing after the stage ends: readers pull what is missing. Belongs to the event loop.
 */
public final class PushSender {
  private static final int MAX_IN_FLIGHT_COUNT = 8;
  private static final int MAX_MESSAGE_OUTPUT_COUNT = 256;

  /** A message that is unacknowledged for this long stops counting as in flight. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  private final WorkerServices services;
  private final Map<StageKey, StagePush> stages = new LinkedHashMap<>();
  private final Map<String, PushChannel> channels = new HashMap<>();
  private final Map<PushChannel, Long> sendNanosByChannel = new HashMap<>();
  private long pushedBytes;

  public PushSender(WorkerServices services) {
    this.services = services;
    services.eventLoop().scheduleRepeatedly(STALL_TIMEOUT, this::handleTick);
  }

  public long getPushedBytes() {
    return pushedBytes;
  }

  /** Pushes the later outputs of {@code stage} to {@code targetIds}. */
  public void startStage(StageKey stage, List<String> targetIds) {
    StagePush previous = stages.get(stage);
    if (previous == null || !previous.targetIds.equals(targetIds)) {
      stages.put(stage, new StagePush(stage, targetIds, targetIds.indexOf(services.workerId())));
    }
  }

  public void stopStages(Predicate<StageKey> condition) {
    stages.keySet().removeIf(condition);
  }

  public void addOutput(MapOutput output) {
    StagePush stage = stages.get(output.getResult().getAttempt().getStage());
    if (stage != null) {
      stage.addOutput(output);
      sendMessages();
    }
  }

  private void sendMessages() {
    long nowNanos = System.nanoTime();
    sendNanosByChannel.values().removeIf(nanos -> nowNanos - nanos > STALL_TIMEOUT.toNanos());
    for (StagePush stage : stages.values()) {
      for (int count = 0;
          count < stage.targetIds.size() && sendNanosByChannel.size() < MAX_IN_FLIGHT_COUNT;
          count++) {
        // Each worker starts after its own index, so that the senders do not share a target.
        stage.targetIndex = (stage.targetIndex + 1) % stage.targetIds.size();
        if (stage.getUnsentBytes() >= PushRanges.MIN_MESSAGE_BYTES) {
          trySendMessage(stage, nowNanos);
        }
      }
    }
  }

  private void trySendMessage(StagePush stage, long nowNanos) {
    String workerId = stage.targetIds.get(stage.targetIndex);
    DirectoryUpdate.Entry entry = services.workers().findEntry(workerId);
    if (entry == null
        || entry.getState() != WorkerState.ALIVE
        || workerId.equals(services.workerId())) {
      return;
    }
    PushChannel channel =
        channels.compute(
            workerId,
            (_, current) ->
                current == null || current.isClosed()
                    ? new PushChannel(services.dataTransport(), entry.getWorker())
                    : current);
    if (!channel.isIdle()) {
      return;
    }
    SliceData data = new SliceData();
    PushFrame firstFrame = stage.takeMessage(data);
    pushedBytes += data.getByteCount();
    sendNanosByChannel.put(channel, nowNanos);
    var _ =
        channel
            .sendMessage(firstFrame, data.getChunks())
            .thenRunAsync(
                () -> {
                  sendNanosByChannel.remove(channel);
                  sendMessages();
                },
                services.eventLoop());
  }

  /** Also closes the connections to lost workers, which may never close their side. */
  private void handleTick() {
    channels.forEach(
        (workerId, channel) -> {
          DirectoryUpdate.Entry entry = services.workers().findEntry(workerId);
          if (entry == null || entry.getState() == WorkerState.LOST) {
            channel.closeChannel();
          }
        });
    channels.values().removeIf(PushChannel::isClosed);
    sendMessages();
  }

  /** The outputs of one stage, and how many of them each target has been sent. */
  private static final class StagePush {
    final StageKey key;
    final List<String> targetIds;
    int targetIndex;
    private final List<MapOutput> outputs = new ArrayList<>();
    // Element i is the size of the pushable exchanges of the first i outputs.
    private final List<Long> cumulativeBytes = new ArrayList<>(List.of(0L));
    private final int[] sentCounts;

    StagePush(StageKey key, List<String> targetIds, int targetIndex) {
      this.key = key;
      this.targetIds = targetIds;
      this.targetIndex = targetIndex;
      this.sentCounts = new int[targetIds.size()];
    }

    void addOutput(MapOutput output) {
      long byteCount = listSegments(output).stream().mapToLong(Segment::getByteCount).sum();
      outputs.add(output);
      cumulativeBytes.add(cumulativeBytes.getLast() + byteCount);
    }

    /** Estimates the size of the next message to the current target. */
    long getUnsentBytes() {
      return (cumulativeBytes.getLast() - cumulativeBytes.get(sentCounts[targetIndex]))
          / targetIds.size();
    }

    /** Returns the next message to the current target, and adds its bytes to {@code data}. */
    PushFrame takeMessage(SliceData data) {
      PushFrame.Builder frame = PushFrame.newBuilder().setStage(key);
      int start = sentCounts[targetIndex];
      sentCounts[targetIndex] = Math.min(outputs.size(), start + MAX_MESSAGE_OUTPUT_COUNT);
      for (MapOutput output : outputs.subList(start, sentCounts[targetIndex])) {
        Map<Integer, List<Segment>> segmentsByNode = new TreeMap<>();
        for (Segment segment : listSegments(output)) {
          segmentsByNode
              .computeIfAbsent(segment.getNodeIndex(), _ -> new ArrayList<>())
              .add(segment);
        }
        for (List<Segment> segments : segmentsByNode.values()) {
          addRange(segments, frame.addRangesBuilder().setMapIndex(output.getMapIndex()), data);
        }
      }
      return frame.setMessageBytes(data.getByteCount()).build();
    }

    private void addRange(List<Segment> segments, PushFrame.Range.Builder range, SliceData data) {
      int partitionCount = segments.getFirst().getPartitionCount();
      int start = PushRanges.getPartitionStart(targetIndex, targetIds.size(), partitionCount);
      int end = PushRanges.getPartitionStart(targetIndex + 1, targetIds.size(), partitionCount);
      range.setPartitionStart(start);
      for (Segment segment : segments) {
        range.addSegments(segment.describeEntries(start, end));
        segment.appendEntries(start, end, data);
      }
    }

    private List<Segment> listSegments(MapOutput output) {
      return output.getSegments().stream()
          .filter(
              segment -> !segment.isGrouped() && segment.getPartitionCount() >= targetIds.size())
          .toList();
    }
  }
}
