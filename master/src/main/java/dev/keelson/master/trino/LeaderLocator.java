package dev.keelson.master.trino;

import dev.keelson.master.leader.Leader;
import java.util.Optional;

/** What one master knows about the leader. */
public interface LeaderLocator {
  /** Returns this master's leader, which may be deposed without knowing it. */
  Optional<Leader> findLocalLeader();

  /** Returns the REST URL of the leader, if it is another master and known. */
  Optional<String> findLeaderUrl();
}
