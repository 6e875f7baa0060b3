package dev.keelson.master.access;

import com.google.common.cache.CacheBuilder;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.client.UserIdentity;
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

  private static final int MAX_SEEN_TOKEN_COUNT = 10_000;

  /** A token that was irrelevant at its first use is logged once its user has a stored token. */
  private record SeenToken(UserIdentity token, boolean hasStoredToken) {}

  private final LeaderContext context;
  private final Set<SeenToken> seenTokens =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .maximumSize(MAX_SEEN_TOKEN_COUNT)
              .<SeenToken, Boolean>build()
              .asMap());

  public TokenRecorder(LeaderContext context) {
    this.context = context;
  }

  /** Does not block. If the record is lost, the next leader logs the token at its next use. */
  public void recordToken(UserIdentity token) {

    boolean isStored = context.state().getUsers().findLatestToken(token.getName()).isPresent();
    if (token.hasIssueTimeMillis()
        ? seenTokens.add(new SeenToken(token, isStored)) && (isStored || followsStreamJob(token))
        : isStored) {
      context
          .log()
          .startAppend(
              LogRecord.newBuilder().setLatestToken(LatestToken.newBuilder().setUser(token)));
    }
  }

  private boolean followsStreamJob(UserIdentity token) {
    return Stream.concat(
            context.state().getJobs().listUnfinishedJobs().stream().filter(JobRecords::isStream),
            context.state().getJobs().listViewJobs().stream())
        .anyMatch(job -> isLaterTokenOfUser(token, job));
  }

  /** Returns whether the stored {@code token} replaces the roles of a view's {@code owner}. */
  public static boolean replacesOwnerRoles(UserIdentity token, UserIdentity owner) {
    return !owner.hasViewCreationTimeMillis()
        || token.getIssueTimeMillis()
            > owner.getViewCreationTimeMillis() + JwtVerifier.MAX_CLOCK_SKEW_MILLIS;
  }

  /** If the job's token has no issue time, the submit time plus the clock skew bounds it. */
  static boolean isLaterTokenOfUser(UserIdentity token, JobRecord job) {
    UserIdentity submitter = job.getSubmission().getUser();
    long maxIssueTimeMillis =
        submitter.hasIssueTimeMillis()
            ? submitter.getIssueTimeMillis()
            : job.getSubmitTimeMillis() + JwtVerifier.MAX_CLOCK_SKEW_MILLIS;
    return submitter.getName().equals(token.getName())
        && token.getIssueTimeMillis() > maxIssueTimeMillis;
  }
}
