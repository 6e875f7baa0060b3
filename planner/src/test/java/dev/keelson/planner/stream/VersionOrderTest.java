package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.sun.management.ThreadMXBean;
import dev.keelson.planner.stream.ChangelogJob.Change;
import dev.keelson.planner.stream.ChangelogJob.Event;
import dev.keelson.spi.Changelog;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A temporal join stores many versions of one key whose times are not in order. */
final class VersionOrderTest {
  private static final int VERSION_COUNT = 12_000;

  @TempDir Path directory;

  /** The runner has one thread, so that thread's allocations include every copy of a page. */
  @Test
  void rewritesEachPageOncePerBatchOfShuffledVersions() {
    List<Long> seconds = new ArrayList<>(LongStream.range(0, VERSION_COUNT).boxed().toList());
    long orderedBytes = measureAllocatedBytes("ordered", seconds);
    Collections.shuffle(seconds, new Random(1));

    assertThat(measureAllocatedBytes("shuffled", seconds)).isLessThan(5 * orderedBytes);
  }

  private long measureAllocatedBytes(String name, List<Long> seconds) {
    List<Change> versions =
        seconds.stream()
            .map(
                second ->
                    new Change(Changelog.UPSERT, 1, second, "n".repeat(500), second, "p0", null, 0))
            .toList();
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (ChangelogJob job =
        new ChangelogJob(
            directory.resolve(name),
            new Random(4096),
            "",
            "id BIGINT, cents BIGINT, note VARCHAR",
            "SELECT id, cents, note FROM events e JOIN tariffs FOR SYSTEM_TIME AS OF e.t AS r ON e.depot = r.depot")) {
      job.getRunner().takeCheckpoint();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      Lists.partition(versions, 2000).forEach(job::addChanges);
      job.takeCheckpoint(0, 0);
      long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;

      job.addEvents(LongStream.range(0, 100).mapToObj(id -> new Event(id, 1L, 100 * id)).toList());
      job.takeCheckpoint(0, VERSION_COUNT);
      job.takeCheckpoint(0, VERSION_COUNT);
      assertThat(job.getStreamRows())
          .hasSize(100)
          .allMatch(row -> row.get(1).equals(100 * (Long) row.getFirst()));
      return allocatedBytes;
    }
  }
}
