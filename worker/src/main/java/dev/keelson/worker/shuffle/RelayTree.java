package dev.keelson.worker.shuffle;

import dev.keelson.columnar.RowHasher;
import dev.keelson.protocol.shuffle.BroadcastPiece;
import dev.keelson.protocol.shuffle.SliceRead;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Arranges the workers in one tree per piece of a broadcast. The workers lie on a ring by the hash
 * of their ids, and each tree numbers them in level order from its own point of the ring. The
 * points of a broadcast are evenly spaced, so each worker sends about as many bytes as it receives.
 *
 * <p>A parent is always closer to the point than its child, so workers whose directories differ
 * cannot form a cycle.
 */
final class RelayTree {
  /** Up to this size a hop costs more than a copy, so the tree is wide. */
  private static final long MAX_SMALL_BROADCAST_BYTES = 256 << 10;

  private static final int SMALL_BROADCAST_FAN_OUT = 12;
  private static final int FAN_OUT = 4;
  private static final int MAX_ANCESTOR_COUNT = 2;

  private final List<String> ring;
  private final long[] ringHashes;

  RelayTree(List<String> workerIds) {
    ring = workerIds.stream().sorted(Comparator.comparingLong(RelayTree::hashText)).toList();
    ringHashes = ring.stream().mapToLong(RelayTree::hashText).toArray();
  }

  private static long hashText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return RowHasher.hashBytes(bytes, 0, bytes.length);
  }

  int getWorkerCount() {
    return ring.size();
  }

  /** Returns the parent and the grandparent of {@code workerId}, as far as they exist. */
  List<String> listAncestors(String workerId, SliceRead read) {
    int ownIndex = Arrays.binarySearch(ringHashes, hashText(workerId));
    if (ownIndex < 0) {
      return List.of();
    }
    BroadcastPiece piece = read.getBroadcastPiece();
    long broadcastHash =
        RowHasher.combine(
            hashText(read.getStage().getJobId()),
            (long) read.getStage().getStageId() << Integer.SIZE | read.getNodeIndex());
    long point = broadcastHash + Long.divideUnsigned(-1, piece.getCount()) * piece.getIndex();
    int searchResult = Arrays.binarySearch(ringHashes, point);
    int rootIndex = searchResult >= 0 ? searchResult : -searchResult - 1;
    int fanOut =
        piece.getTotalByteCount() <= MAX_SMALL_BROADCAST_BYTES ? SMALL_BROADCAST_FAN_OUT : FAN_OUT;
    List<String> ancestors = new ArrayList<>();
    int position = Math.floorMod(ownIndex - rootIndex, ring.size());
    while (position > 0 && ancestors.size() < MAX_ANCESTOR_COUNT) {
      position = (position - 1) / fanOut;
      ancestors.add(ring.get((rootIndex + position) % ring.size()));
    }
    return ancestors;
  }
}
