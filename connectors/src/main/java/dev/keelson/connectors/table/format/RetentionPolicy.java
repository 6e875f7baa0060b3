package dev.keelson.connectors.table.format;

import java.time.Duration;
import java.util.Optional;

/**
 * How long a table keeps what its latest version does not need. An empty duration means forever.
 *
 * @param fileRetention of removed data files
 * @param supersededFileRetention of the files that a stream job has rewritten
 * @param historyRetention of commits
 * @param tombstoneRetention the age from which another engine may drop a tombstone
 * @param deletesForeignFiles whether the user lets a commit delete other engines' expired files
 * @param hasShortHistory whether Keelson created the table with a shorter history than the format's
 *     default, so that no reader expects its superseded files to stay
 */
public record RetentionPolicy(
    Optional<Duration> fileRetention,
    Optional<Duration> supersededFileRetention,
    Optional<Duration> historyRetention,
    Duration tombstoneRetention,
    boolean deletesForeignFiles,
    boolean hasShortHistory) {}
