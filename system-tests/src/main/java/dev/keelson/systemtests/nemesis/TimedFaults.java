package dev.keelson.systemtests.nemesis;

import dev.keelson.systemtests.harness.DiskImage;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.util.List;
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

  /** Returns the files of a running node, which is paused while they are read. */
  DiskImage copyDisk(String nodeId) throws IOException {
    cluster.pauseNodes(List.of(nodeId));
    DiskImage image = cluster.copyDisk(nodeId);
    cluster.resumeNodes(List.of(nodeId));
    return image;
  }
}
