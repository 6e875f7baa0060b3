package dev.keelson.execution.stream;

import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.execution.stream.state.StateFiles;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.protocol.control.StreamCheckpoint;
import java.util.concurrent.Executor;

/**
 * What the stateful operators of one task restore from and write to.
 *
 * @param executor runs each write, upload and merge on a thread of its own
 */
public record StateEnvironment(
    StreamCheckpoint checkpoint,
    KeyGroupRange keyGroups,
    StateFiles files,
    Executor executor,
    StoreSizes sizes) {}
