package dev.keelson.master.leader;

import dev.keelson.protocol.control.MasterMessage;

/** The leader's end of a worker's control connection. Thread-safe; no method blocks. */
public interface WorkerChannel {
  /** Returns the node id that the worker declared in the handshake. */
  String getPeerId();

  void send(MasterMessage message);

  void close();
}
