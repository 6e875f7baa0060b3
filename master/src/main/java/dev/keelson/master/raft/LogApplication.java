package dev.keelson.master.raft;

import com.google.protobuf.ByteString;

/** The deterministic state that the log replicates. Calls never overlap. */
public interface LogApplication {
  /** Applies a committed record, in log order, on every member. An exception stops the member. */
  void applyRecord(ByteString record);

  ByteString createSnapshot();

  /** Replaces the whole state. */
  void restoreSnapshot(ByteString snapshot);
}
