package dev.keelson.master.state;

import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The roles in the latest token of each user who has had a stream job. Thread-safe. */
public final class UserStore implements StateComponent {
  private final Map<String, UserIdentity> tokensByUserName = new TreeMap<>();

  public synchronized Optional<UserIdentity> findLatestToken(String userName) {
    return Optional.ofNullable(tokensByUserName.get(userName));
  }

  @Override
  public synchronized void applyRecord(LogRecord record) {
    if (record.hasLatestToken()) {
      applyToken(record.getLatestToken().getUser());
    } else if (record.getSubmission().getIsStream()
        && record.getSubmission().getUser().hasIssueTimeMillis()) {
      // The submission of a batch job has no roles.
      applyToken(record.getSubmission().getUser());
    }
  }

  private void applyToken(UserIdentity token) {
    if (token.hasIssueTimeMillis()) {
      tokensByUserName.merge(token.getName(), token, UserStore::mergeTokens);
    } else {
      tokensByUserName.remove(token.getName());
    }
  }

  /** Tokens of the same second have no order, so neither shows the loss of a role. */
  private static UserIdentity mergeTokens(UserIdentity stored, UserIdentity token) {
    if (stored.getIssueTimeMillis() != token.getIssueTimeMillis()) {
      return stored.getIssueTimeMillis() > token.getIssueTimeMillis() ? stored : token;
    }
    Set<String> roleNames = new TreeSet<>(stored.getRoleNamesList());
    roleNames.addAll(token.getRoleNamesList());
    return stored.toBuilder().clearRoleNames().addAllRoleNames(roleNames).build();
  }

  @Override
  public synchronized void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot.addAllLatestTokens(tokensByUserName.values());
  }

  @Override
  public synchronized void restoreSnapshot(StateSnapshot snapshot) {
    tokensByUserName.clear();
    snapshot.getLatestTokensList().forEach(this::applyToken);
  }
}
