package dev.keelson.execution.stream.state;

/** Iterates over the entries of a run that are in a range of key groups. */
final class RunCursor implements EntryCursor {
  private final BucketReader buckets;
  private final KeyGroupRange range;
  private final Entry current = new Entry();
  private final PackedBucket packedBucket = new PackedBucket();

  /** Indexes of keys in a packed bucket, and otherwise offsets of entries. */
  private int position;

  private int endPosition;
  private boolean isBucketPacked;

  RunCursor(BucketReader buckets, KeyGroupRange range) {
    this.buckets = buckets;
    this.range = range;
  }

  @Override
  public boolean advance() {
    while (position < endPosition || readBucket()) {
      if (isBucketPacked) {
        packedBucket.getKeys().encodeEntry(position++, current);
      } else {
        current.moveTo(buckets.getData(), position);
        position = current.end;
      }
      if (range.containsHash(current.hash)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Entry getEntry() {
    return current;
  }

  private boolean readBucket() {
    if (!buckets.readBucket()) {
      return false;
    }
    isBucketPacked = buckets.isBucketPacked();
    position = buckets.getContentStart();
    endPosition = buckets.getContentEnd();
    if (isBucketPacked) {
      packedBucket.loadBucket(buckets.getData(), position, endPosition);
      position = 0;
      endPosition = packedBucket.getKeys().keyCount;
      packedBucket.getKeys().computeHashes(0, endPosition);
    }
    return true;
  }
}
