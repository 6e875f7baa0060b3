package dev.keelson.planner.catalog;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.PeekingIterator;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.Grant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * One state of the catalog. Immutable: a change copies a sorted array of references, so readers
 * need no lock.
 */
public final class CatalogSnapshot {
  public static final CatalogSnapshot EMPTY = new CatalogSnapshot(List.of(), 0);

  private static final int ENTRY_OVERHEAD_BYTES = 300;
  private static final Comparator<CatalogEntry> NAME_ORDER =
      Comparator.comparing(TableName::ofEntry);

  private final List<CatalogEntry> entries;
  private final long heapBytes;

  private CatalogSnapshot(List<CatalogEntry> entries, long heapBytes) {
    this.entries = Collections.unmodifiableList(entries);
    this.heapBytes = heapBytes;
  }

  /** {@code name} must be in lower case. */
  public Optional<CatalogEntry> findEntry(TableName name) {
    int index = searchName(name);
    return index < 0 ? Optional.empty() : Optional.of(entries.get(index));
  }

  /** Returns all entries in the order of their names. */
  public List<CatalogEntry> listEntries() {
    return entries;
  }

  /** Returns the tables and views of a schema. */
  public List<CatalogEntry> listMembers(String schemaName) {
    int startIndex = Math.abs(searchName(TableName.ofSchema(schemaName)) + 1);
    return entries.subList(startIndex, entries.size()).stream()
        .takeWhile(entry -> entry.getSchemaName().equals(schemaName))
        .toList();
  }

  /** Returns no grant for a schema that does not exist. */
  public List<Grant> listGrants(String schemaName) {
    return findEntry(TableName.ofSchema(schemaName))
        .map(CatalogEntry::getGrantsList)
        .orElse(List.of());
  }

  /** Returns an estimate of the memory that the entries take. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the state after {@code changes}, which have different names. */
  public CatalogSnapshot applyChanges(Collection<CatalogEntry> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    List<CatalogEntry> newEntries = new ArrayList<>(entries.size() + changes.size());
    long newHeapBytes = heapBytes;
    int nextIndex = 0;
    for (CatalogEntry change : changes.stream().sorted(NAME_ORDER).toList()) {
      int searchResult = searchName(TableName.ofEntry(change));
      int index = searchResult < 0 ? -searchResult - 1 : searchResult;
      newEntries.addAll(entries.subList(nextIndex, index));
      nextIndex = index;
      if (searchResult >= 0) {
        newHeapBytes -= estimateHeapBytes(entries.get(nextIndex++));
      }
      if (change.getKind() != CatalogEntry.Kind.ABSENT) {
        newEntries.add(change);
        newHeapBytes += estimateHeapBytes(change);
      }
    }
    newEntries.addAll(entries.subList(nextIndex, entries.size()));
    return new CatalogSnapshot(newEntries, newHeapBytes);
  }

  /** Returns the changes that turn {@code base} into this state. */
  public List<CatalogEntry> listChangesSince(CatalogSnapshot base) {
    List<CatalogEntry> changes = new ArrayList<>();
    PeekingIterator<CatalogEntry> oldEntries = Iterators.peekingIterator(base.entries.iterator());
    for (CatalogEntry entry : entries) {
      while (oldEntries.hasNext() && NAME_ORDER.compare(oldEntries.peek(), entry) < 0) {
        changes.add(CatalogEntries.createDeletion(oldEntries.next()));
      }
      if (!oldEntries.hasNext()
          || NAME_ORDER.compare(oldEntries.peek(), entry) > 0
          || !oldEntries.next().equals(entry)) {
        changes.add(entry);
      }
    }
    oldEntries.forEachRemaining(entry -> changes.add(CatalogEntries.createDeletion(entry)));
    return changes;
  }

  private int searchName(TableName name) {
    return Collections.binarySearch(Lists.transform(entries, TableName::ofEntry), name);
  }

  private static long estimateHeapBytes(CatalogEntry entry) {
    return (long) ENTRY_OVERHEAD_BYTES + entry.getSerializedSize();
  }
}
