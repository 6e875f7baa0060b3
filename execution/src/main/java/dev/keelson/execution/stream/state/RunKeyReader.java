package dev.keelson.execution.stream.state;

/** Reads the keys in a range of key groups from a run whose buckets are all packed alike. */
final class RunKeyReader implements WordKeySource {
  private final BucketReader buckets;
  private final KeyGroupRange range;
  private final PackedBucket bucket = new PackedBucket();

  /** The unread keys of the loaded bucket that are in the range. */
  private int nextIndex;

  private int endIndex;

  RunKeyReader(BucketReader buckets, KeyGroupRange range) {
    this.buckets = buckets;
    this.range = range;
  }

  @Override
  public void readKeys(long endPrefix, WordKeys target) {
    while (nextIndex < endIndex || readBucket()) {
      long[] hashes = bucket.getKeys().hashes;
      int index = endIndex;
      while (index > nextIndex && Entry.getPrefix(hashes[index - 1]) >= endPrefix) {
        index--;
      }
      target.appendKeys(bucket.getKeys(), nextIndex, index);
      nextIndex = index;
      if (nextIndex < endIndex) {
        return;
      }
    }
  }

  private boolean readBucket() {
    if (!buckets.readBucket()) {
      return false;
    }
    bucket.loadBucket(buckets.getData(), buckets.getContentStart(), buckets.getContentEnd());
    WordKeys keys = bucket.getKeys();
    keys.computeHashes(0, keys.keyCount);
    nextIndex = 0;
    endIndex = keys.keyCount;
    while (nextIndex < endIndex && !range.containsHash(keys.hashes[nextIndex])) {
      nextIndex++;
    }
    while (nextIndex < endIndex && !range.containsHash(keys.hashes[endIndex - 1])) {
      endIndex--;
    }
    return true;
  }
}
