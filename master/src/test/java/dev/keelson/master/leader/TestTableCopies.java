package dev.keelson.master.leader;

import dev.keelson.protocol.plan.TableCopy;
import java.util.List;

/** Gives the simulator access to a leader's table copies. */
public final class TestTableCopies {
  private TestTableCopies() {}

  /** Assigns a copy, and returns the id of its worker. */
  public static String startCopy(LeaderCore core) {
    return core.getWorkers()
        .getTableCopies()
        .startCopies(List.of(TableCopy.getDefaultInstance()), 0)
        .orElseThrow()
        .getFirst()
        .workerId();
  }
}
