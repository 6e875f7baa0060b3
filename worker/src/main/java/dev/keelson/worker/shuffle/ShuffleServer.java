package dev.keelson.worker.shuffle;

import com.google.protobuf.Parser;
import dev.keelson.protocol.shuffle.FetchRequest;
import dev.keelson.protocol.shuffle.FetchResponse;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionAcceptor;
import dev.keelson.protocol.transport.FrameHandler;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers other workers' reads on the I/O threads. A connection has one frame in flight, so the
 * clients take turns and a paused client holds one frame at most.
 */
public final class ShuffleServer implements ConnectionAcceptor {
  private static final Logger logger = LoggerFactory.getLogger(ShuffleServer.class);
  private static final int MAX_PAYLOAD_BYTES = 4 << 20;
  private static final int MAX_LISTED_MAP_COUNT = 64 << 10;
  private static final long BACKGROUND_BUDGET_BYTES = 4 << 20;
  private static final long BACKGROUND_RETRY_MILLIS = 2;

  /** For smaller ranges, opening the file costs the reader more than receiving the bytes. */
  private static final long MIN_MEAN_FILE_RANGE_BYTES = 8 << 10;

  private final OutputStore outputs;
  private final BroadcastCache broadcasts;
  private final ShuffleProxy proxy;
  private final Function<SliceRead, RetainedData> runReader;
  private final BackgroundBudget backgroundBudget = new BackgroundBudget(BACKGROUND_BUDGET_BYTES);
  private final AtomicLong servedBytes = new AtomicLong();
  private final UnsentFrames unsentFrames = new UnsentFrames();

  public ShuffleServer(
      OutputStore outputs,
      BroadcastCache broadcasts,
      ShuffleProxy proxy,
      Function<SliceRead, RetainedData> runReader) {
    this.runReader = runReader;
    this.proxy = proxy;
    this.outputs = outputs;
    this.broadcasts = broadcasts;
  }

  public long getServedBytes() {
    return servedBytes.get();
  }

  @Override
  public FrameHandler<?> acceptConnection(Connection connection) {
    return new ClientSession(connection);
  }

  /** A read, and how much of its response has been sent. */
  private static final class PendingResponse {
    final SliceRead read;
    // Null if the answer comes straight from the output files.
    final @Nullable RetainedData preparedData;
    @Nullable ChunkCursor cursor;

    PendingResponse(SliceRead read, @Nullable RetainedData preparedData) {
      this.read = read;
      this.preparedData = preparedData;
    }

    void releaseData() {
      if (preparedData != null) {
        preparedData.releaseData();
      }
    }
  }

  /** One client's unanswered reads. Only the connection's I/O thread accesses it. */
  private final class ClientSession implements FrameHandler<FetchRequest> {
    private final Connection connection;
    private final Deque<PendingResponse> foregroundResponses = new ArrayDeque<>();
    private final Deque<PendingResponse> backgroundResponses = new ArrayDeque<>();
    // The responses that have ended, but whose bytes the frame in flight may still read.
    private final List<PendingResponse> endedResponses = new ArrayList<>();
    private int maxPayloadBytes;
    private int frameBytes;
    private boolean isSending;

    ClientSession(Connection connection) {
      this.connection = connection;
    }

    @Override
    public Parser<FetchRequest> getHeaderParser() {
      return FetchRequest.parser();
    }

    @Override
    public void handleFrame(Connection source, FetchRequest request, ByteBuf payload) {
      maxPayloadBytes = Math.clamp(request.getMaxPayloadBytes(), 1, MAX_PAYLOAD_BYTES);
      for (SliceRead read : request.getReadsList()) {
        if (read.hasProxyRange()) {
          addResponseLater(read, proxy.answerRead(read));
        } else if (read.getRelaySourceIdsCount() > 0) {
          addResponseLater(read, broadcasts.relayBroadcast(read));
        } else if (read.getReadsRuns()) {
          addResponse(new PendingResponse(read, runReader.apply(read)));
        } else {
          addResponse(new PendingResponse(read, null));
        }
      }
      if (request.getCancelledReadIdsCount() > 0) {
        Set<Long> cancelledIds = new HashSet<>(request.getCancelledReadIdsList());
        cancelReads(cancelledIds::contains);
      }
      sendFrame();
    }

    @Override
    public void handleClose(Connection source, @Nullable Throwable cause) {
      cancelReads(_ -> true);
      releaseEndedResponses();
    }

    private void cancelReads(Predicate<Long> isCancelled) {
      for (Deque<PendingResponse> queue : List.of(foregroundResponses, backgroundResponses)) {
        queue.removeIf(
            pending -> isCancelled.test(pending.read.getReadId()) && endedResponses.add(pending));
      }
    }

    private void releaseEndedResponses() {
      endedResponses.forEach(PendingResponse::releaseData);
      endedResponses.clear();
    }

    private void addResponseLater(SliceRead read, CompletableFuture<SliceData> futureData) {
      var _ =
          futureData.thenAcceptAsync(
              data -> {
                addResponse(new PendingResponse(read, new RetainedData(data)));
                sendFrame();
              },
              connection.getExecutor());
    }

    private void addResponse(PendingResponse pending) {
      (pending.read.getIsBackground() ? backgroundResponses : foregroundResponses).add(pending);
    }

    private void sendFrame() {
      if (isSending || !connection.isOpen()) {
        return;
      }
      releaseEndedResponses();
      if (!foregroundResponses.isEmpty()) {
        sendResponses(foregroundResponses);
      } else if (!backgroundResponses.isEmpty()) {
        if (backgroundBudget.tryAcquire(this, maxPayloadBytes, System.nanoTime())) {
          sendResponses(backgroundResponses);
        } else {
          isSending = true;
          var _ =
              connection
                  .getExecutor()
                  .schedule(this::resumeSending, BACKGROUND_RETRY_MILLIS, TimeUnit.MILLISECONDS);
        }
      }
    }

    private void resumeSending() {
      isSending = false;
      sendFrame();
    }

    private void sendResponses(Deque<PendingResponse> queue) {
      isSending = true;
      List<SliceRead> reads = new ArrayList<>();
      try {
        List<Chunk> chunks = new ArrayList<>();
        FetchResponse response = takeParts(queue, reads, chunks);
        connection
            .sendTracked(response, ResponsePayload.createParts(chunks, connection.getAllocator()))
            .addListener(future -> finishFrame(reads, future.cause()));
      } catch (IOException e) {
        finishFrame(reads, e);
        reads.forEach(outputs::deleteCorruptOutputs);
      } catch (RuntimeException | OutOfMemoryError e) {
        finishFrame(reads, e);
      }
    }

    /** Takes one frame's worth of {@code queue}, and adds their reads and bytes to the lists. */
    private FetchResponse takeParts(
        Deque<PendingResponse> queue, List<SliceRead> reads, List<Chunk> chunks) {
      FetchResponse.Builder response = FetchResponse.newBuilder();
      int payloadLimit = Math.min(maxPayloadBytes, unsentFrames.getNextPayloadLimit());
      int remainingBytes = payloadLimit;
      int listedMapCount = 0;
      while (!queue.isEmpty() && remainingBytes > 0 && listedMapCount < MAX_LISTED_MAP_COUNT) {
        PendingResponse pending = queue.getFirst();
        reads.add(pending.read);
        FetchResponse.Part.Builder part = FetchResponse.Part.newBuilder();
        if (pending.cursor == null) {
          SliceData data =
              pending.preparedData != null
                  ? pending.preparedData.data()
                  : outputs.selectData(pending.read);
          data.writeGroups(part);
          listedMapCount += data.getMapCount();
          boolean sendsRanges =
              pending.read.getAcceptsFileRanges()
                  && data.hasOnlyFileRanges(MIN_MEAN_FILE_RANGE_BYTES);
          if (sendsRanges) {
            data.writeFileRanges(part);
          }
          pending.cursor = new ChunkCursor(sendsRanges ? List.of() : data.getChunks());
        }
        int partBytes = (int) pending.cursor.takeBytes(remainingBytes, chunks::add);
        response.addParts(part.setReadId(pending.read.getReadId()).setPayloadBytes(partBytes));
        remainingBytes -= partBytes;
        if (!pending.cursor.hasRemaining()) {
          endedResponses.add(queue.removeFirst());
        }
      }
      frameBytes = payloadLimit - remainingBytes;
      unsentFrames.addFrame(frameBytes);
      servedBytes.addAndGet(frameBytes);
      return response.build();
    }

    private void finishFrame(List<SliceRead> reads, @Nullable Throwable failure) {
      backgroundBudget.releaseLease(this);
      unsentFrames.removeFrame(frameBytes);
      frameBytes = 0;
      if (failure == null) {
        connection.getExecutor().execute(this::resumeSending);
        return;
      }
      // The client discards its partial responses and asks again. By then a truncated or deleted
      // file, which is one possible cause, is out of the store.
      logger.debug("Cannot answer {}: {}", connection, failure.toString());
      connection.close();
      reads.forEach(outputs::deleteTruncatedOutputs);
    }
  }
}
