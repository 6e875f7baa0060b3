package dev.keelson.protocol.transport;

import com.google.protobuf.CodedOutputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FileRegion;
import io.netty.handler.codec.MessageToMessageEncoder;
import io.netty.util.ReferenceCounted;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.List;

/** Writes a frame: header length and payload length (big-endian int32 each), header, payload. */
@ChannelHandler.Sharable
final class FrameEncoder extends MessageToMessageEncoder<OutboundFrame> {
  private final boolean zeroCopyEnabled;

  FrameEncoder(boolean zeroCopyEnabled) {
    super(OutboundFrame.class);
    this.zeroCopyEnabled = zeroCopyEnabled;
  }

  @Override
  protected void encode(ChannelHandlerContext context, OutboundFrame frame, List<Object> output)
      throws IOException {
    int headerBytes = frame.header.getSerializedSize();
    FrameDecoder.checkFrameSize(headerBytes + frame.payloadBytes, Transport.MAX_FRAME_BYTES);
    ByteBuf prefix = context.alloc().ioBuffer(FrameDecoder.PREFIX_BYTES + headerBytes);
    output.add(prefix);
    prefix.writeInt(headerBytes).writeInt((int) frame.payloadBytes);
    CodedOutputStream headerStream =
        CodedOutputStream.newInstance(prefix.internalNioBuffer(prefix.writerIndex(), headerBytes));
    frame.header.writeTo(headerStream);
    headerStream.flush();
    prefix.writerIndex(prefix.writerIndex() + headerBytes);
    for (ReferenceCounted part : frame.payloadParts) {
      if (part instanceof FileRegion region && !zeroCopyEnabled) {
        output.add(readRegion(context, region));
      } else {
        output.add(part.retain());
      }
    }
  }

  private static ByteBuf readRegion(ChannelHandlerContext context, FileRegion region)
      throws IOException {
    ByteBuf buffer = context.alloc().heapBuffer((int) region.count());
    try (WritableByteChannel target = Channels.newChannel(new ByteBufOutputStream(buffer))) {
      while (region.transferred() < region.count()) {
        if (region.transferTo(target, region.transferred()) <= 0) {
          throw new EOFException(
              "file region ends after %d of %d bytes"
                  .formatted(region.transferred(), region.count()));
        }
      }
      return buffer.retain();
    } finally {
      buffer.release();
    }
  }
}
