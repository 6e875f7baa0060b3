package dev.keelson.protocol.transport;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.FileRegion;
import io.netty.util.AbstractReferenceCounted;
import io.netty.util.ReferenceCounted;
import java.util.List;

/** A frame on its way to the I/O thread. It owns one reference to each payload part. */
final class OutboundFrame extends AbstractReferenceCounted {
  final MessageLite header;
  final List<? extends ReferenceCounted> payloadParts;
  final long payloadBytes;

  OutboundFrame(MessageLite header, List<? extends ReferenceCounted> payloadParts) {
    this.header = header;
    this.payloadParts = List.copyOf(payloadParts);
    long totalBytes = 0;
    for (ReferenceCounted part : payloadParts) {
      totalBytes += getSizeInBytes(part);
    }
    this.payloadBytes = totalBytes;
  }

  /** Returns the size of a message for Netty's writability accounting. */
  static long getSizeInBytes(Object message) {
    return switch (message) {
      case ByteBuf buffer -> buffer.readableBytes();
      case FileRegion region -> region.count();
      case OutboundFrame frame -> frame.header.getSerializedSize() + frame.payloadBytes;
      default ->
          throw new IllegalArgumentException(
              "payload part is a %s; expected a ByteBuf or a FileRegion"
                  .formatted(message.getClass().getName()));
    };
  }

  @Override
  protected void deallocate() {
    payloadParts.forEach(ReferenceCounted::release);
  }

  @Override
  public ReferenceCounted touch(Object hint) {
    return this;
  }
}
