package dev.keelson.systemtests.nemesis;

import com.sun.jdi.ObjectCollectedException;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VMDisconnectedException;
import dev.keelson.systemtests.harness.DiskImage;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.ThreadSuspension;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;

/** Faults that are repaired after a given time. */
record TimedFaults(ProcessCluster cluster) {
  void pauseNode(String nodeId, int durationMillis) throws IOException, InterruptedException {
    cluster.pauseNodes(List.of(nodeId));
    Thread.sleep(durationMillis);
    cluster.resumeNodes(List.of(nodeId));
  }

  void restartNodes(List<String> nodeIds, int downtimeMillis)
      throws IOException, InterruptedException {
    cluster.killNodes(nodeIds);
    Thread.sleep(downtimeMillis);
    for (String nodeId : nodeIds) {
      cluster.restartNode(nodeId);
    }
  }

  void blockLinks(Predicate<ProxyNetwork.Link> selector, int durationMillis)
      throws InterruptedException {
    cluster.getNetwork().setBlocked(selector, true);
    Thread.sleep(durationMillis);
    cluster.getNetwork().setBlocked(selector, false);
  }

  /** Suspends one of the node's threads that match {@code namePattern}, and returns its name. */
  Optional<String> hangThread(String nodeId, String namePattern, Random random)
      throws InterruptedException {
    // Most hangs outlast the timeout, so that the thread resumes beside its replacement.
    int durationMillis = random.nextInt(5000, 25_000);
    int selector = random.nextInt(Integer.MAX_VALUE);
    try (ThreadSuspension node = new ThreadSuspension(cluster, nodeId)) {
      List<ThreadReference> threads = node.listThreads(namePattern);
      if (threads.isEmpty()) {
        return Optional.empty();
      }
      ThreadReference thread = threads.get(selector % threads.size());
      String name = thread.name();
      thread.suspend();
      Thread.sleep(durationMillis);
      return Optional.of(name);
    } catch (IOException | VMDisconnectedException | ObjectCollectedException _) {
      // The node is still starting, or it or the thread has ended.
      return Optional.empty();
    }
  }

  /** Returns the files of a running node, which is paused while they are read. */
  DiskImage copyDisk(String nodeId) throws IOException {
    cluster.pauseNodes(List.of(nodeId));
    DiskImage image = cluster.copyDisk(nodeId);
    cluster.resumeNodes(List.of(nodeId));
    return image;
  }
}
