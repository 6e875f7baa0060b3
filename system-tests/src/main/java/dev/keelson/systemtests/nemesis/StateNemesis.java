package dev.keelson.systemtests.nemesis;

import com.google.common.collect.Lists;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;

/**
 * Damages the stored state files of a local cluster's stream jobs, and then replaces none, one or
 * all of its workers. A file is thus repaired from a worker's copy or a savepoint, or by a replay.
 */
public record StateNemesis(ProcessCluster cluster, Path storageDirectory) implements Nemesis {
  @Override
  public Optional<InjectedFault> injectFault(Random random)
      throws IOException, InterruptedException {
    Thread.sleep(random.nextInt(8000, 16_000));
    List<String> workerIds =
        new ArrayList<>(
            Lists.transform(
                cluster.getLocalCluster().getDefinition().listWorkers(), NodeDefinition::id));
    Collections.shuffle(workerIds, random);
    List<String> replacedIds =
        workerIds.subList(
            0, List.of(0, 1, workerIds.size(), workerIds.size()).get(random.nextInt(4)));
    cluster.destroyNodes(replacedIds);
    int damagedCount = 0;
    try (ObjectStores store = new ObjectStores()) {
      for (ObjectMetadata object :
          store.listObjects(ObjectUris.toUri(storageDirectory.resolve("jobs")))) {
        if (object.uri().endsWith(".state")
            && random.nextInt(3) == 0
            && tryDamageObject(store, object.uri(), random)) {
          damagedCount++;
        }
      }
    }
    for (String workerId : replacedIds) {
      cluster.restartNode(workerId);
    }
    return damagedCount == 0
        ? Optional.empty()
        : Optional.of(
            new InjectedFault(
                "DAMAGE_STATE_FILES",
                "%d files, and workers %s".formatted(damagedCount, replacedIds)));
  }

  private static boolean tryDamageObject(ObjectStore store, String uri, Random random) {
    byte[] content = store.readObject(uri).orElse(null);
    if (content == null) {
      return false;
    }
    int index = random.nextInt(content.length);
    switch (random.nextInt(4)) {
      case 0 -> store.deleteObject(uri);
      case 1 -> store.writeObject(uri, Arrays.copyOf(content, index));
      default -> {
        content[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        store.writeObject(uri, content);
      }
    }
    return true;
  }
}
