package dev.keelson.execution.stream.state;

import com.google.common.util.concurrent.MoreExecutors;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.StateFile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/** Keeps local copies of another worker's state files, for one execution. Thread-safe. */
public final class StandbyCopies {
  private final StateFiles files;
  private final Executor executor;

  /** Only the sequential executor accesses it. */
  private final Set<String> copiedUris = new HashSet<>();

  private volatile List<StateFile> requiredFiles = List.of();
  private volatile boolean isStopped;

  public StandbyCopies(StateFiles files, Executor executor) {
    this.files = files;
    this.executor = MoreExecutors.newSequentialExecutor(executor);
  }

  /**
   * Downloads the missing ones of {@code newFiles} in the background, and deletes earlier copies.
   */
  public void setFiles(List<StateFile> newFiles) {
    requiredFiles = newFiles;
    executor.execute(this::updateCopies);
  }

  /** Leaves the copies to the next execution. */
  public void stopCopying() {
    isStopped = true;
  }

  private void updateCopies() {
    List<StateFile> required = requiredFiles;
    Set<String> requiredUris = required.stream().map(StateFile::getUri).collect(Collectors.toSet());
    for (String uri : List.copyOf(copiedUris)) {
      if (!isStopped && !requiredUris.contains(uri)) {
        copiedUris.remove(uri);
        StateFiles.deleteLocalFile(files.localDirectory().resolve(StateFiles.getFileName(uri)));
      }
    }
    for (StateFile file : required.reversed()) {
      if (!isStopped && copiedUris.add(file.getUri())) {
        try (SortedRun run =
            files.restoreRun(
                file,
                new KeyGroupRange(file.getKeyGroupStart(), file.getKeyGroupEnd()),
                Runnable::run)) {
          run.checkDownload();
        } catch (KeelsonException _) {
          // A later checkpoint has superseded the file, or names it again.
          copiedUris.remove(file.getUri());
        }
      }
    }
  }
}
