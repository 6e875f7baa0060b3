package dev.keelson.worker.shuffle;

import com.google.protobuf.Parser;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.shuffle.FetchRequest;
import dev.keelson.protocol.shuffle.FetchResponse;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One persistent connection to one incarnation of a worker, and the reads in flight on it. A peer
 * that fails is replaced, not reconnected. Its I/O thread assembles the answers; everything else
 * belongs to the event loop.
 */
final class Peer implements FrameHandler<FetchResponse> {
  private static final Logger logger = LoggerFactory.getLogger(Peer.class);

  /** Called on the event loop. */
  interface Listener {
    /** Handles the end of a read. {@code answer} is null if the connection failed. */
    void handleAnswer(Peer peer, ExchangeInput input, SliceRead read, @Nullable SliceData answer);

    void handleStorageFailure(ExchangeInput input, KeelsonException failure);
  }

  private final WorkerDescriptor worker;
  private final boolean isOnSameHost;
  private final Executor eventLoop;
  private final Listener listener;
  private final Map<Long, PendingRead> pendingReads = new ConcurrentHashMap<>();
  private final FetchRequest.Builder unsentRequest = FetchRequest.newBuilder();
  private @Nullable CompletableFuture<Connection> attempt;
  private @Nullable Connection connection;
  private long readCount;
  private boolean hasFailed;
  private int silentTickCount;
  private volatile boolean hasReceivedFrame;

  Peer(WorkerDescriptor worker, Executor eventLoop, Listener listener) {
    this.worker = worker;
    this.isOnSameHost = Files.isRegularFile(Path.of(worker.getHostMarkerPath()));
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  WorkerDescriptor getWorker() {
    return worker;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  boolean isConnected() {
    return connection != null && !hasFailed;
  }

  boolean hasPendingReads() {
    return !pendingReads.isEmpty();
  }

  /** Returns whether a read is pending that the peer answers without asking other workers. */
  boolean hasDirectReads() {
    return pendingReads.values().stream()
        .anyMatch(read -> !read.slice.hasProxyRange() && read.slice.getRelaySourceIdsCount() == 0);
  }

  /** Returns for how many ticks reads have been pending without a frame. */
  int getSilentTickCount() {
    return silentTickCount;
  }

  void handleTick() {
    boolean isSilent = !hasReceivedFrame && !pendingReads.isEmpty();
    hasReceivedFrame = false;
    silentTickCount = isSilent ? silentTickCount + 1 : 0;
  }

  void connect(Transport transport) {
    attempt =
        transport.connect(NodeAddress.parse(worker.getDataAddress()), ConnectionKind.SHUFFLE, this);
    var _ = attempt.whenCompleteAsync(this::handleConnectResult, eventLoop);
  }

  private void handleConnectResult(@Nullable Connection opened, @Nullable Throwable failure) {
    connection = opened;
    if (opened == null || hasFailed) {
      failPeer(String.valueOf(failure));
    } else if (unsentRequest.getMaxPayloadBytes() > 0) {
      sendRequest(unsentRequest.getMaxPayloadBytes());
    }
  }

  /** Adds a read to the next request and returns its id. */
  long addRead(ExchangeInput input, SliceRead read) {
    long readId = ++readCount;
    pendingReads.put(readId, new PendingRead(readId, input, read));
    unsentRequest.addReads(
        read.toBuilder()
            .setReadId(readId)
            .setAcceptsFileRanges(isOnSameHost && read.getAcceptsFileRanges()));
    return readId;
  }

  void cancelRead(long readId) {
    if (pendingReads.remove(readId) != null) {
      unsentRequest.addCancelledReadIds(readId);
    }
  }

  /** Sends the reads and cancellations since the previous request, as soon as it is connected. */
  void sendRequest(int maxPayloadBytes) {
    unsentRequest.setMaxPayloadBytes(maxPayloadBytes);
    if (connection != null) {
      connection.send(unsentRequest.build());
      unsentRequest.clear();
    }
  }

  /** Closes the connection and ends every pending read without an answer. */
  void failPeer(String reason) {
    if (!hasFailed && !pendingReads.isEmpty()) {
      logger.debug("Cannot fetch from worker {}: {}", worker.getWorkerId(), reason);
    }
    hasFailed = true;
    if (attempt != null) {
      attempt.cancel(false);
    }
    if (connection != null) {
      connection.close();
    }
    List<PendingRead> reads = List.copyOf(pendingReads.values());
    pendingReads.clear();
    reads.forEach(read -> listener.handleAnswer(this, read.input, read.slice, null));
  }

  @Override
  public Parser<FetchResponse> getHeaderParser() {
    return FetchResponse.parser();
  }

  @Override
  public void handleFrame(Connection source, FetchResponse response, ByteBuf payload) {
    hasReceivedFrame = true;
    List<PendingRead> answeredReads = new ArrayList<>();
    for (FetchResponse.Part part : response.getPartsList()) {
      PendingRead read = pendingReads.get(part.getReadId());
      ByteBuf content = payload.readSlice(part.getPayloadBytes());
      if (read == null) {
        continue;
      }
      try {
        if (read.addPart(part, content)) {
          answeredReads.add(read);
        }
      } catch (KeelsonException e) {
        eventLoop.execute(() -> listener.handleStorageFailure(read.input, e));
      }
    }
    if (!answeredReads.isEmpty()) {
      eventLoop.execute(() -> answeredReads.forEach(this::finishRead));
    }
  }

  private void finishRead(PendingRead read) {
    if (pendingReads.remove(read.readId) != null) {
      listener.handleAnswer(this, read.input, read.slice, read.answer);
    }
  }

  @Override
  public void handleClose(Connection source, @Nullable Throwable cause) {
    eventLoop.execute(() -> failPeer("the connection was closed: " + cause));
  }

  /** A read whose answer the I/O thread is assembling. */
  private static final class PendingRead {
    final long readId;
    final ExchangeInput input;
    final SliceRead slice;
    final SliceData answer = new SliceData();

    PendingRead(long readId, ExchangeInput input, SliceRead slice) {
      this.slice = slice;
      this.readId = readId;
      this.input = input;
    }

    /** Returns whether the answer is now complete. */
    boolean addPart(FetchResponse.Part part, ByteBuf content) {
      answer.readGroups(part);
      answer.addChunk(input.chunkStore.storeBytes(content, part.getPayloadBytes()));
      for (FetchResponse.FileRange range : part.getFileRangesList()) {
        answer.addChunk(
            new Chunk.InPeerFile(range.getPath(), range.getPosition(), range.getLength()));
      }
      return answer.isComplete();
    }
  }
}
