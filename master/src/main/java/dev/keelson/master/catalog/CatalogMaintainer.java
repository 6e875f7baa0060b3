package dev.keelson.master.catalog;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.CatalogStore;
import dev.keelson.planner.catalog.CatalogExport;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.planner.catalog.SecretCipher;
import dev.keelson.protocol.log.CatalogMaintenance;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogExportHeader;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog's export current, and its secrets under the current key. One thread calls it.
 */
public final class CatalogMaintainer {
  private static final Logger logger = LoggerFactory.getLogger(CatalogMaintainer.class);

  /**
   * A file of changes is written again with each change, so it stays a small part of a large
   * catalog.
   */
  private static final int ENTRIES_PER_EXPORTED_CHANGE = 50;

  private static final int MAX_RECORD_BYTES = 256 << 10;

  private final LeaderContext context;
  private final CatalogStore catalog;
  private final CatalogExport export;
  private long exportedVersion;
  private long fileCount;
  private CatalogSnapshot base = CatalogSnapshot.EMPTY;
  private String baseFileName = "";
  private boolean hasLoggedFailure;

  public CatalogMaintainer(LeaderContext context) {
    this.context = context;
    this.catalog = context.state().getCatalog();
    this.export =
        CatalogExport.createForCluster(
            context.connectorContext().objectStore(),
            context.connectorContext().storageUri(),
            context.jobIds().getClusterId());
  }

  /**
   * Requires that the log was not restored from an older copy, whose export would replace a later
   * one.
   */
  public void maintainCatalog() {
    long version = catalog.getVersion();
    if (version == exportedVersion) {
      return;
    }
    reencryptSecrets();
    try {
      exportCatalog(catalog.getContent());
      exportedVersion = version;
      hasLoggedFailure = false;
    } catch (KeelsonException e) {
      if (!hasLoggedFailure) {
        logger.warn("Cannot export the catalog; retrying: {}", e.getMessage());
      }
      hasLoggedFailure = true;
    }
  }

  private void exportCatalog(CatalogExport.Content content) {
    List<String> earlierFileNames = export.listFileNames();
    // No later leader has written one of the listed files.
    context.log().confirmLeadership();
    CatalogExportHeader.Builder header =
        CatalogExportHeader.newBuilder().addAllDroppedTables(content.droppedTables());
    List<CatalogEntry> changes = content.snapshot().listChangesSince(base);
    if (earlierFileNames.contains(baseFileName)
        && changes.size() < base.listEntries().size() / ENTRIES_PER_EXPORTED_CHANGE) {
      var _ =
          export.writeFile(
              context.epoch(), ++fileCount, header.setBaseFileName(baseFileName), changes);
    } else {
      baseFileName =
          export.writeFile(context.epoch(), ++fileCount, header, content.snapshot().listEntries());
      base = content.snapshot();
    }
    export.deleteFiles(
        earlierFileNames.stream().filter(name -> !name.equals(baseFileName)).toList());
  }

  private void reencryptSecrets() {
    SecretCipher cipher = context.blobs().getKey();
    CatalogMaintenance.Builder updates = CatalogMaintenance.newBuilder();
    int recordBytes = 0;
    for (CatalogEntry entry : catalog.getSnapshot().listEntries()) {
      if (!entry.getSecrets().isEmpty()
          && entry.getKeyId() != cipher.getKeyId()
          && cipher.hasKey(entry.getKeyId())) {
        byte[] secrets = cipher.encryptBytes(cipher.decryptBytes(entry.getSecrets().toByteArray()));
        updates.addReencryptedEntries(
            entry.toBuilder()
                .clearDefinition()
                .setSecrets(ByteString.copyFrom(secrets))
                .setKeyId(cipher.getKeyId()));
        recordBytes += entry.getSerializedSize();
      }
      if (recordBytes > MAX_RECORD_BYTES) {
        appendUpdates(updates);
        recordBytes = 0;
      }
    }
    if (recordBytes > 0) {
      appendUpdates(updates);
    }
  }

  private void appendUpdates(CatalogMaintenance.Builder updates) {
    context.log().appendRecord(LogRecord.newBuilder().setCatalogMaintenance(updates));
    logger.info(
        "Encrypted {} catalog entries under the current encryption.key",
        updates.getReencryptedEntriesCount());
    updates.clear();
  }
}
