package dev.keelson.master.state;

import dev.keelson.protocol.log.LatestToken;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The roles in the latest token of each user who has had a stream job. Thread-safe. */
public final class UserStore implements StateComponent {
  private final Map<String, LatestToken> tokensByUserName = new TreeMap<>();

  public synchronized Optional<LatestToken> findLatestToken(String userName) {
    return Optional.ofNullable(tokensByUserName.get(userName));
  }

  @Override
  public synchronized void applyRecord(LogRecord record) {
    if (record.hasLatestToken()) {
      applyToken(record.getLatestToken());
    }
  }

  private void applyToken(LatestToken token) {
    if (token.hasIssueTimeMillis()) {
      tokensByUserName.merge(token.getUser().getName(), token, UserStore::mergeTokens);
    } else {
      tokensByUserName.remove(token.getUser().getName());
    }
  }

  /** Tokens of the same second have no order, so neither shows the loss of a role. */
  private static LatestToken mergeTokens(LatestToken stored, LatestToken token) {
    if (stored.getIssueTimeMillis() != token.getIssueTimeMillis()) {
      return stored.getIssueTimeMillis() > token.getIssueTimeMillis() ? stored : token;
    }
    Set<String> roleNames = new TreeSet<>(stored.getUser().getRoleNamesList());
    roleNames.addAll(token.getUser().getRoleNamesList());
    return stored.toBuilder()
        .setUser(stored.getUser().toBuilder().clearRoleNames().addAllRoleNames(roleNames))
        .build();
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
