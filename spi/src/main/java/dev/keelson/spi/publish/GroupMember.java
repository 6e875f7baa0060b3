package dev.keelson.spi.publish;

import java.util.Optional;

/**
 * The commit to one table of a transaction group; see {@code TableSink.resolveTransactionGroup}.
 *
 * @param rejectedRowHandler present if the commit is to omit the rows that the table rejects
 */
public record GroupMember(
    SinkCommitter committer, SinkCommit commit, Optional<RejectedRowHandler> rejectedRowHandler) {}
