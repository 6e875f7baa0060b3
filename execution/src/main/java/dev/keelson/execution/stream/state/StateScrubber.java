package dev.keelson.execution.stream.state;

import com.google.common.collect.Lists;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.storage.ObjectChecksum;
import dev.keelson.storage.ObjectStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Verifies the stored state files of which this worker has a whole copy, and uploads that copy
 * again if the object is damaged or missing. The interval between the verifications of a file
 * doubles, so most files are merged away before their first one. One thread at a time calls it.
 */
public final class StateScrubber {
  private static final long FIRST_DELAY_MILLIS = 10_000;
  private static final long MAX_INTERVAL_MILLIS = Duration.ofDays(1).toMillis();

  /** 16 MB/s. */
  private static final double NANOS_PER_BYTE = 62.5;

  private record Schedule(long discoveryMillis, long dueMillis) {}

  private final StateFiles files;
  private final Supplier<List<StateFile>> liveFiles;
  private final Map<String, Schedule> schedulesByUri = new HashMap<>();

  /**
   * Creates a scrubber.
   *
   * @param liveFiles returns the files of the latest snapshots of this worker's tasks, or none once
   *     they have stopped. The leader deletes a file only after the snapshots have omitted it.
   */
  public StateScrubber(StateFiles files, Supplier<List<StateFile>> liveFiles) {
    this.files = files;
    this.liveFiles = liveFiles;
  }

  /** Verifies the files that are due, and passes the URI of each repaired one to the listener. */
  public void scrubFiles(long nowMillis, Consumer<String> repairListener) {
    List<StateFile> candidates = liveFiles.get().stream().filter(StateFile::hasCrc32C).toList();
    schedulesByUri.keySet().retainAll(Set.copyOf(Lists.transform(candidates, StateFile::getUri)));
    for (StateFile file : candidates) {
      Schedule schedule =
          schedulesByUri.computeIfAbsent(
              file.getUri(), _ -> new Schedule(nowMillis, nowMillis + FIRST_DELAY_MILLIS));
      if (nowMillis >= schedule.dueMillis()) {
        if (tryRepairFile(file)) {
          repairListener.accept(file.getUri());
        }
        long intervalMillis = Math.min(MAX_INTERVAL_MILLIS, nowMillis - schedule.discoveryMillis());
        schedulesByUri.put(
            file.getUri(), new Schedule(schedule.discoveryMillis(), nowMillis + intervalMillis));
      }
    }
  }

  private boolean tryRepairFile(StateFile file) {
    Path copy = files.localDirectory().resolve(StateFiles.getFileName(file.getUri()));
    ObjectChecksum checksum =
        new ObjectChecksum(file.getByteCount(), OptionalInt.of(file.getCrc32C()));
    ObjectStore store = files.objectStore().withLowPriority();
    // The check before each chunk keeps an upload from restoring a file that has become garbage.
    Runnable livenessCheck =
        () -> {
          if (!liveFiles.get().contains(file)) {
            throw new CancellationException("No snapshot names " + file.getUri());
          }
        };
    try {
      return Files.exists(copy)
          && !checksum.matchesObject(
              store, file.getUri(), new WritePacer(NANOS_PER_BYTE, livenessCheck))
          && checksum.tryUploadFile(copy, store, file.getUri(), new WritePacer(0, livenessCheck));
    } catch (CancellationException _) {
      return false;
    }
  }
}
