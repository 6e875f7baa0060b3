package dev.keelson.master.raft;

import java.nio.file.Path;
import java.util.List;

/**
 * The settings of one member's log.
 *
 * @param initialMembers the group, until the log holds a configuration
 * @param skipsVoteGate the operator's statement that {@code directory} has lost nothing
 * @param snapshotIntervalEntries the number of log entries between snapshots
 * @param copyListener runs before a copy of another master's log is opened; its failure prevents
 *     the start
 */
public record RaftConfiguration(
    String clusterId,
    String nodeId,
    Path directory,
    List<RaftMember> initialMembers,
    boolean skipsVoteGate,
    int snapshotIntervalEntries,
    Runnable copyListener) {}
