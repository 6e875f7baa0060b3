package dev.keelson.master.leader;

import dev.keelson.api.client.JobLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest faults that this leader has observed. Thread-safe. */
final class ClusterTimeline {
  private static final Logger logger = LoggerFactory.getLogger(ClusterTimeline.class);
  private static final int MAX_ENTRY_COUNT = 2000;

  private final Deque<JobLog.Entry> entries = new ArrayDeque<>();

  synchronized void addEntry(long timeMillis, String level, String message) {
    logger.info(message);
    if (entries.size() == MAX_ENTRY_COUNT) {
      entries.removeFirst();
    }
    entries.addLast(new JobLog.Entry(timeMillis, level, message));
  }

  synchronized List<JobLog.Entry> listEntries() {
    return List.copyOf(entries);
  }
}
