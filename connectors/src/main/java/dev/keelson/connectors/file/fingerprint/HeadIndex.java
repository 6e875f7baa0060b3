package dev.keelson.connectors.file.fingerprint;

import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds files by their heads, which {@link RecordHashes} defines. Not thread-safe. */
public final class HeadIndex {
  @SuppressWarnings("ArrayRecordComponent") // Only ORDER compares entries.
  public record Entry(long[] head, String key) {}

  private static final Comparator<Entry> ORDER =
      Comparator.<Entry, long[]>comparing(Entry::head, Arrays::compare).thenComparing(Entry::key);

  private final NavigableSet<Entry> entries = new TreeSet<>(ORDER);

  /** A Bloom filter of the heads' first hashes, which spares most records a search. */
  private long[] firstHashes = new long[256];

  public void addHead(long[] head, String key) {
    if (head.length == 0) {
      return;
    }
    entries.add(new Entry(head, key));
    if (entries.size() > firstHashes.length) {
      firstHashes = new long[2 * firstHashes.length];
      entries.forEach(entry -> addFirstHash(entry.head[0]));
    }
    addFirstHash(head[0]);
  }

  private void addFirstHash(long hash) {
    firstHashes[getFilterIndex(hash)] |= getFilterMask(hash);
  }

  public void removeHead(long[] head, String key) {
    entries.remove(new Entry(head, key));
  }

  public boolean mayContainFirstHash(long hash) {
    return (getFilterMask(hash) & ~firstHashes[getFilterIndex(hash)]) == 0;
  }

  /** Returns the entries that start with {@code head}, or with which {@code head} starts. */
  public Stream<Entry> findCompatibleHeads(long[] head) {
    return IntStream.rangeClosed(1, head.length)
        .mapToObj(length -> new Entry(Arrays.copyOf(head, length), ""))
        .takeWhile(this::containsPrefix)
        .flatMap(
            prefix ->
                entries.tailSet(prefix).stream()
                    .takeWhile(
                        entry ->
                            prefix.head.length == head.length
                                ? RecordHashes.areCompatible(entry.head, head)
                                : Arrays.equals(entry.head, prefix.head)));
  }

  private boolean containsPrefix(Entry prefix) {
    Entry next = entries.ceiling(prefix);
    return next != null && RecordHashes.areCompatible(next.head, prefix.head);
  }

  private int getFilterIndex(long hash) {
    return (int) hash & (firstHashes.length - 1);
  }

  /**
   * A false positive costs as much as hundreds of probes, so each hash sets four bits of a word.
   */
  private static long getFilterMask(long hash) {
    return (1L << (hash >>> 58))
        | (1L << (hash >>> 52))
        | (1L << (hash >>> 46))
        | (1L << (hash >>> 40));
  }
}
