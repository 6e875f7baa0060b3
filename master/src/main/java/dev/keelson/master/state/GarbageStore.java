package dev.keelson.master.state;

import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The objects in storage that the log has declared garbage, until they are deleted. Thread-safe.
 */
public final class GarbageStore implements StateComponent {
  private final SequenceCounter sequence;
  private final Map<Long, Garbage> entriesById = new LinkedHashMap<>();

  GarbageStore(SequenceCounter sequence) {
    this.sequence = sequence;
  }

  public synchronized List<Garbage> listGarbage() {
    return List.copyOf(entriesById.values());
  }

  /** Ignores an entry that names no object. */
  synchronized void addGarbage(Garbage.Builder entry) {
    if (entry.getFileUrisCount() + entry.getDirectoryUrisCount() + entry.getBlobJobIdsCount() > 0
        || entry.hasStoredUris()) {
      long garbageId = sequence.allocateNumber();
      entriesById.put(garbageId, entry.setGarbageId(garbageId).build());
    }
  }

  @Override
  public synchronized void applyRecord(LogRecord record) {
    for (long garbageId : record.getSweep().getDeletedGarbageIdsList()) {
      Garbage entry = entriesById.remove(garbageId);
      if (entry != null && entry.hasStoredUris()) {
        addGarbage(Garbage.newBuilder().addFileUris(entry.getStoredUris().getUri()));
      }
    }
  }

  @Override
  public synchronized void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot.addAllGarbage(entriesById.values());
  }

  @Override
  public synchronized void restoreSnapshot(StateSnapshot snapshot) {
    entriesById.clear();
    snapshot.getGarbageList().forEach(entry -> entriesById.put(entry.getGarbageId(), entry));
  }
}
