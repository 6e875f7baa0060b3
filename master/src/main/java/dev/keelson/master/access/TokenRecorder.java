package dev.keelson.master.access;

import com.google.common.cache.CacheBuilder;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LatestToken;
import dev.keelson.protocol.log.LogRecord;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Logs the roles of the tokens that one leader receives from the users of stream jobs. A later
 * token is the only evidence that the identity provider has removed a role. Thread-safe.
 */
public final class TokenRecorder {
  private static final int MIN_PROTOCOL_VERSION = 7;
  private static final int MAX_SEEN_TOKEN_COUNT = 10_000;

  private final LeaderContext context;
  private final Set<LatestToken> seenTokens =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MAX_SEEN_TOKEN_COUNT)
              .<LatestToken, Boolean>build()
              .asMap());

  public TokenRecorder(LeaderContext context) {
    this.context = context;
  }

  /** Does not block. If the record is lost, the next leader logs the token at its next use. */
  public void recordToken(LatestToken token) {
    if (context.state().getCluster().getProtocolVersion() < MIN_PROTOCOL_VERSION) {
      return;
    }
    boolean isStored =
        context.state().getUsers().findLatestToken(token.getUser().getName()).isPresent();
    if (token.hasIssueTimeMillis()
        ? seenTokens.add(token) && (isStored || followsStreamJob(token))
        : isStored) {
      context.log().startAppend(LogRecord.newBuilder().setLatestToken(token));
    }
  }

  private boolean followsStreamJob(LatestToken token) {
    return Stream.concat(
            context.state().getJobs().listUnfinishedJobs().stream().filter(JobRecords::isStream),
            context.state().getJobs().listViewJobs().stream())
        .anyMatch(job -> isLaterTokenOfUser(token, job));
  }

  static boolean isLaterTokenOfUser(LatestToken token, JobRecord job) {
    return JobRecords.getUserName(job).equals(token.getUser().getName())
        && token.getIssueTimeMillis() > job.getSubmitTimeMillis();
  }
}
