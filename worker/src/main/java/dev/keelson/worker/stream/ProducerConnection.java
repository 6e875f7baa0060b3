package dev.keelson.worker.stream;

import com.google.protobuf.Parser;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.protocol.control.ChannelFrame;
import dev.keelson.protocol.control.ChannelId;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.FrameHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Serves one execution's channels to one other worker, on a connection that this one accepted. */
final class ProducerConnection implements FrameHandler<ChannelFrame> {
  private final Function<ExecutionId, Optional<Map<ChannelId, OutputChannel>>> channelFinder;
  private Map<ChannelId, OutputChannel> channels = Map.of();

  /** Creates a handler. {@code channelFinder} is thread-safe and knows the running executions. */
  ProducerConnection(Function<ExecutionId, Optional<Map<ChannelId, OutputChannel>>> channelFinder) {
    this.channelFinder = channelFinder;
  }

  @Override
  public Parser<ChannelFrame> getHeaderParser() {
    return ChannelFrame.parser();
  }

  @Override
  public void handleFrame(Connection connection, ChannelFrame frame, ByteBuf payload) {
    if (frame.hasSubscription()) {
      // The consumer's worker may have got the deployment first; it then asks again.
      Optional<Map<ChannelId, OutputChannel>> found = channelFinder.apply(frame.getSubscription());
      channels = found.orElse(Map.of());
      if (found.isPresent()) {
        connection.send(frame);
      }
      return;
    }
    ChannelId id = frame.getChannel();
    OutputChannel channel = channels.get(id);
    if (channel != null) {
      channel.addCredits(frame.getCreditCount(), item -> sendItem(connection, id, item));
    }
  }

  private static void sendItem(Connection connection, ChannelId id, ChannelItem item) {
    ChannelFrame.Builder frame = ChannelFrame.newBuilder().setChannel(id);
    switch (item) {
      case ChannelItem.Rows(var batch) ->
          sendItem(connection, id, new ChannelItem.EncodedRows(BatchCodec.encode(batch)));
      case ChannelItem.EncodedRows(var block) ->
          connection.send(frame.setIsBatch(true).build(), Unpooled.wrappedBuffer(block));
      case ChannelItem.CheckpointBarrier(var barrier) ->
          connection.send(frame.setBarrier(barrier).build());
    }
  }
}
