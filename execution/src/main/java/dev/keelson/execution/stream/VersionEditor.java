package dev.keelson.execution.stream;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Changes the versions of one key of a temporal join, and reads only the pages that it needs.
 *
 * <p>Invariant: a page has the versions from the time of its reference to that of the next entry.
 */
final class VersionEditor {
  private final VersionPages pages;
  private final VersionPages.Key key;

  /** By time, the contents of versions and the references to pages; see {@link VersionList}. */
  private final NavigableMap<Long, ByteString> entries;

  /** The size of the pages that have been moved into {@code entries} since they were packed. */
  private long expandedBytes;

  /** Drops the versions and the pages that are not in force at {@code minTimeMicros} or later. */
  VersionEditor(VersionPages pages, VersionPages.Key key, VersionList stored, long minTimeMicros) {
    this.pages = pages;
    this.key = key;
    entries = stored.decodeVersions(minTimeMicros);
    for (int index = stored.findVersion(minTimeMicros) - 1; index >= 0; index--) {
      if (stored.isPage(index)) {
        pages.deletePage(key, stored.getTime(index));
      }
    }
  }

  /**
   * Returns whether {@link #addVersion} would change the key's row at {@code endMicros} or before.
   */
  boolean changesVersionsUntil(long timeMicros, ByteString content, long endMicros) {
    expandPageAt(timeMicros);
    Map.Entry<Long, ByteString> current = entries.floorEntry(timeMicros);
    if (current == null || !current.getValue().equals(content)) {
      return true;
    }
    return entries.subMap(timeMicros, false, endMicros, true).entrySet().stream()
        .anyMatch(later -> content.isEmpty() || hasDeletionUntil(later, endMicros));
  }

  private boolean hasDeletionUntil(Map.Entry<Long, ByteString> entry, long endMicros) {
    return entry.getValue().equals(VersionList.PAGE_WITH_DELETION)
        ? readPage(entry.getKey()).headMap(endMicros, true).containsValue(ByteString.EMPTY)
        : entry.getValue().isEmpty();
  }

  /** A deletion cancels all versions that were dated later, and a row cancels such deletions. */
  void addVersion(long timeMicros, ByteString content) {
    expandPageAt(timeMicros);
    List<Long> cancelledTimes = new ArrayList<>();
    entries
        .tailMap(timeMicros, false)
        .forEach(
            (time, later) -> {
              if (content.isEmpty()
                  || later.isEmpty()
                  || later.equals(VersionList.PAGE_WITH_DELETION)) {
                cancelledTimes.add(time);
              }
            });
    for (long time : cancelledTimes) {
      if (VersionList.isPage(requireNonNull(entries.remove(time)))) {
        NavigableMap<Long, ByteString> rows = content.isEmpty() ? new TreeMap<>() : readPage(time);
        rows.values().removeIf(ByteString::isEmpty);
        pages.deletePage(key, time);
        addPage(rows);
      }
    }
    entries.put(timeMicros, content);
  }

  /** Writes the key's own entry. */
  void encodeVersions(ByteWriter output) {
    if (computeInlineBytes(entries) > VersionPages.MAX_INLINE_BYTES) {
      packVersions();
    }
    VersionList.encodeVersions(entries, output);
  }

  private NavigableMap<Long, ByteString> readPage(long timeMicros) {
    return pages.readPage(key, timeMicros).decodeVersions(Long.MIN_VALUE);
  }

  /** Makes the version that is in force at {@code timeMicros} one of {@code entries}. */
  private void expandPageAt(long timeMicros) {
    if (expandedBytes > VersionPages.MAX_INLINE_BYTES) {
      packVersions();
    }
    Map.Entry<Long, ByteString> entry = entries.floorEntry(timeMicros);
    if (entry != null && VersionList.isPage(entry.getValue())) {
      NavigableMap<Long, ByteString> versions = readPage(entry.getKey());
      pages.deletePage(key, entry.getKey());
      entries.putAll(versions);
      expandedBytes += computeInlineBytes(versions);
    }
  }

  /** Moves all versions to pages, except for the last, which most events and changes need. */
  private void packVersions() {
    expandedBytes = 0;
    if (entries.isEmpty()) {
      return;
    }
    NavigableMap<Long, ByteString> run = new TreeMap<>();
    for (Map.Entry<Long, ByteString> entry :
        new TreeMap<>(entries.headMap(entries.lastKey(), false)).entrySet()) {
      if (VersionList.isPage(entry.getValue())) {
        packRun(run);
        run = new TreeMap<>();
      } else {
        run.put(entry.getKey(), entry.getValue());
        entries.remove(entry.getKey());
      }
    }
    packRun(run);
  }

  /** Pages of equal sizes keep an insertion into a full page from leaving a tiny one. */
  private void packRun(NavigableMap<Long, ByteString> run) {
    long runBytes = computeInlineBytes(run);
    long pageBytes = runBytes / Math.max(1, Math.ceilDiv(runBytes, VersionPages.TARGET_PAGE_BYTES));
    while (!run.isEmpty()) {
      NavigableMap<Long, ByteString> page = new TreeMap<>();
      for (long byteCount = 0; byteCount < pageBytes && !run.isEmpty(); ) {
        Map.Entry<Long, ByteString> version = requireNonNull(run.pollFirstEntry());
        page.put(version.getKey(), version.getValue());
        byteCount += VersionList.ENTRY_BYTES + version.getValue().size();
      }
      addPage(page);
    }
  }

  private void addPage(NavigableMap<Long, ByteString> versions) {
    if (!versions.isEmpty()) {
      pages.writePage(key, versions);
      entries.put(
          versions.firstKey(),
          versions.containsValue(ByteString.EMPTY)
              ? VersionList.PAGE_WITH_DELETION
              : VersionList.PAGE_OF_ROWS);
    }
  }

  private static long computeInlineBytes(NavigableMap<Long, ByteString> contents) {
    long byteCount = 0;
    for (ByteString content : contents.values()) {
      byteCount += VersionList.isPage(content) ? 0 : VersionList.ENTRY_BYTES + content.size();
    }
    return byteCount;
  }
}
