package dev.keelson.protocol.transport;

/** Chooses the handler of an inbound connection. Runs on an I/O thread and must not block. */
@FunctionalInterface
public interface ConnectionAcceptor {
  FrameHandler<?> acceptConnection(Connection connection);
}
