package dev.keelson.master.catalog;

import com.google.common.hash.Hashing;
import com.google.protobuf.TextFormat;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.log.CatalogDependency;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import java.util.Map;
import java.util.Optional;

/** Records and compares what the entries of the catalog mean for a stream job's script. */
record CatalogDependencies(CatalogSnapshot snapshot, EncryptionKey key) {
  void addDependency(TableName name, Submission.Builder submission) {
    CatalogEntry entry = findEntry(name);
    long fingerprint = computeFingerprint(entry);
    submission.addCatalogDependencies(
        CatalogDependency.newBuilder()
            .setSchemaName(name.schemaName())
            .setTableName(name.simpleName())
            .setFingerprint(fingerprint));
    describeMeaning(entry)
        .ifPresent(text -> submission.putMeaningDigests(fingerprint, computeDigest(key, text)));
  }

  boolean areUnchanged(Submission submission) {
    return submission.getCatalogDependenciesList().stream()
        .allMatch(dependency -> isUnchanged(dependency, submission.getMeaningDigestsMap()));
  }

  private boolean isUnchanged(CatalogDependency dependency, Map<Long, Long> meaningDigests) {
    CatalogEntry entry =
        findEntry(new TableName(dependency.getSchemaName(), dependency.getTableName()));
    return dependency.getFingerprint() == computeFingerprint(entry)
        || (meaningDigests.get(dependency.getFingerprint()) instanceof Long digest
            && describeMeaning(entry).orElse(null) instanceof String text
            && key.listKeys().stream().anyMatch(each -> computeDigest(each, text) == digest));
  }

  private CatalogEntry findEntry(TableName name) {
    return snapshot.findEntry(name).orElse(CatalogEntry.getDefaultInstance()).toBuilder()
        .clearVersion()
        .clearNeedsCreation()
        .clearGrants()
        .clearUpgradedViewInputs()
        .build();
  }

  private static long computeFingerprint(CatalogEntry entry) {
    return Hashing.sha256().hashBytes(entry.toByteArray()).asLong();
  }

  /** The digest has a key, because the text includes the secrets. */
  private static long computeDigest(EncryptionKey key, String text) {
    return key.computeDigest("catalog dependency", text).asLong();
  }

  /** Omits the comments and the ciphertext. Returns nothing if the secrets have an unknown key. */
  private Optional<String> describeMeaning(CatalogEntry entry) {
    if (!entry.getSecrets().isEmpty() && !key.hasKey(entry.getKeyId())) {
      return Optional.empty();
    }
    CatalogDefinition.Builder definition =
        CatalogEntries.readDefinition(entry, key).toBuilder().clearComment().clearColumnComments();
    definition.getTableBuilder().clearComment().clearColumnComments();
    definition.getDeclaredSchemaBuilder().clearComment().clearColumnComments();
    // This printer sorts the entries of maps.
    return Optional.of(
        TextFormat.printer()
                .printToString(entry.toBuilder().clearDefinition().clearSecrets().clearKeyId())
            + TextFormat.printer().printToString(definition));
  }
}
