package dev.keelson.planner.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.access.Users;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogEntry.Kind;
import dev.keelson.protocol.plan.CatalogRead;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.DroppedTable;
import dev.keelson.protocol.plan.Privilege;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The catalog as one script sees it: a snapshot and the script's changes. It records the reads and
 * the changes as a transaction, which the master validates and applies. All names must be in lower
 * case.
 *
 * <p>Invariant: each access by name checks the user's privilege and records a read of the schema's
 * entry, which has the grants. A job that was planned before a REVOKE is therefore not logged after
 * it.
 */
public final class CatalogEditor {
  public static final String INFORMATION_SCHEMA = "information_schema";

  private static final int MAX_NAME_LENGTH = 255;

  private final Catalog catalog;
  private final UserIdentity user;
  private final Map<TableName, CatalogRead.Builder> readsByName = new LinkedHashMap<>();
  private final Map<TableName, CatalogEntry> changesByName = new LinkedHashMap<>();
  private final Set<TableName> optionalSchemaNames = new LinkedHashSet<>();
  private final CatalogTransaction.Builder transaction = CatalogTransaction.newBuilder();

  // `snapshot` and `unappliedChangesByName` together are the current state.
  private CatalogSnapshot snapshot;
  private final Map<TableName, CatalogEntry> unappliedChangesByName = new LinkedHashMap<>();

  public CatalogEditor(Catalog catalog, UserIdentity user) {
    this.user = user;
    this.catalog = catalog;
    this.snapshot = catalog.snapshot();
  }

  /** Throws unless the user has {@code privilege}, whether or not the schema exists. */
  public void checkPrivilege(String schemaName, Privilege privilege) {
    TableName schema = TableName.ofSchema(schemaName);
    if (!Users.isRestricted(user) || isBuiltIn(schema)) {
      return;
    }
    Users.checkPrivilege(user, schemaName, catalog.snapshot().listGrants(schemaName), privilege);
    recordRead(schema);
    transaction.putRequiredPrivileges(
        schemaName,
        Comparators.max(
            privilege, transaction.getRequiredPrivilegesOrDefault(schemaName, privilege)));
  }

  private boolean isBuiltIn(TableName name) {
    return isInformationSchema(name.schemaName()) || name.isSystem();
  }

  public boolean isInformationSchema(String schemaName) {
    String catalogName = TableName.parseCatalogName(schemaName);
    return schemaName.equals(INFORMATION_SCHEMA)
        || schemaName.equals(TableName.SYSTEM_INFORMATION_SCHEMA)
        || (schemaName.equals(catalogName + "." + INFORMATION_SCHEMA) && hasCatalog(catalogName));
  }

  /**
   * Returns the entry that CREATE CATALOG has added. Every user's statements may use its options.
   */
  public Optional<CatalogEntry> findCatalog(String catalogName) {
    return catalogName.equals(TableName.CATALOG_NAME)
        ? Optional.empty()
        : findEntryIgnoringGrants(TableName.ofCatalog(catalogName))
            .filter(entry -> entry.getKind() == Kind.CATALOG);
  }

  public boolean hasCatalog(String catalogName) {
    return findCatalog(catalogName).isPresent();
  }

  /** Returns the cluster's own catalog, and the others in which the user may read a schema. */
  public List<String> listVisibleCatalogNames() {
    Set<String> names = new TreeSet<>(Set.of(TableName.CATALOG_NAME));
    getVisibleSnapshot().listEntries().stream()
        .filter(entry -> entry.getKind() == Kind.CATALOG || entry.getKind() == Kind.EXTERNAL_SCHEMA)
        .forEach(entry -> names.add(TableName.parseCatalogName(entry.getSchemaName())));
    return List.copyOf(names);
  }

  /**
   * Returns a test of whether the user may read a schema of another catalog, given {@link
   * #getVisibleSnapshot}.
   */
  public Predicate<String> createVisibilityFilter(CatalogSnapshot visible) {
    return schemaName ->
        !Users.isRestricted(user) || visible.findEntry(TableName.ofSchema(schemaName)).isPresent();
  }

  /** The job is planned again if the entry changes before its submission. */
  public Optional<CatalogEntry> findEntry(TableName name) {
    checkPrivilege(name.schemaName(), Privilege.SELECT);
    return findEntryIgnoringGrants(name);
  }

  /** Like {@link #findEntry}, for a check that discloses nothing of the entry. */
  public Optional<CatalogEntry> findEntryIgnoringGrants(TableName name) {
    recordRead(name);
    return Optional.ofNullable(changesByName.get(name))
        .or(() -> catalog.snapshot().findEntry(name))
        .filter(entry -> entry.getKind() != Kind.ABSENT);
  }

  /** Like {@link #findEntry}, for a statement that may create, change or delete the entry. */
  public Optional<CatalogEntry> findEntryToChange(TableName name) {
    if (isBuiltIn(name)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "The schema %s is read-only".formatted(name.schemaName()));
    }
    if (!name.simpleName().isEmpty() && hasCatalog(TableName.parseCatalogName(name.schemaName()))) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "%s is in the external catalog %s, which supports neither views nor COMMENT ON, nor a RENAME from another catalog"
              .formatted(name, TableName.parseCatalogName(name.schemaName())));
    }
    for (String part : name.listParts()) {
      // The log would store another name in place of an unpaired surrogate.
      if (part.length() > MAX_NAME_LENGTH || !UTF_8.newEncoder().canEncode(part)) {
        throw new KeelsonException(
            ErrorCode.LIMIT_EXCEEDED,
            "A name in the catalog must be Unicode text of at most %d characters"
                .formatted(MAX_NAME_LENGTH));
      }
    }
    // CREATE SCHEMA IF NOT EXISTS may change nothing, so putEntry checks the changes of schemas.
    if (!name.simpleName().isEmpty()) {
      checkPrivilege(name.schemaName(), Privilege.DDL);
    }
    transaction.setHasDdl(true);
    return findEntry(name);
  }

  /** Records that the script changes another catalog. */
  public void markExternalDdl() {
    transaction.setHasDdl(true);
  }

  /** Makes the load keys in {@code clusterDirectoryUri} apply to this cluster too. */
  public void addImportedCluster(String clusterDirectoryUri) {
    transaction.addImportedClusterUris(clusterDirectoryUri);
  }

  private CatalogRead.Builder recordRead(TableName name) {
    return readsByName.computeIfAbsent(
        name,
        _ ->
            CatalogRead.newBuilder()
                .setSchemaName(name.schemaName())
                .setTableName(name.simpleName())
                .setVersion(
                    catalog.snapshot().findEntry(name).map(CatalogEntry::getVersion).orElse(0L)));
  }

  public void requireSchema(String schemaName) {
    if (!isInformationSchema(schemaName)
        && findEntry(TableName.ofSchema(schemaName))
            .filter(entry -> entry.getKind() == Kind.SCHEMA)
            .isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "Schema '%s' not found".formatted(schemaName));
    }
  }

  public CatalogDefinition readDefinition(CatalogEntry entry) {
    return CatalogEntries.readDefinition(entry, catalog.cipher());
  }

  /** Returns nothing if the entry has secrets under an unknown key. */
  public Optional<CatalogDefinition> findDefinition(CatalogEntry entry) {
    return entry.getSecrets().isEmpty() || catalog.cipher().hasKey(entry.getKeyId())
        ? Optional.of(readDefinition(entry))
        : Optional.empty();
  }

  /** Repeating a definition is no change, so jobs that do so can run at once. */
  public void putDefinition(CatalogEntry entry, CatalogDefinition definition) {
    boolean isUnchanged =
        findEntryToChange(TableName.ofEntry(entry))
            .filter(current -> removeDefinition(current).equals(removeDefinition(entry)))
            .flatMap(this::findDefinition)
            .equals(Optional.of(definition));
    if (!isUnchanged) {
      putEntry(CatalogEntries.writeDefinition(entry.toBuilder(), definition, catalog.cipher()));
    }
  }

  private static CatalogEntry removeDefinition(CatalogEntry entry) {
    return entry.toBuilder().clearVersion().clearDefinition().clearSecrets().clearKeyId().build();
  }

  /** Adds or replaces an entry, or deletes it if its kind is ABSENT. */
  public void putEntry(CatalogEntry entry) {
    TableName name = TableName.ofEntry(entry);
    if (name.simpleName().isEmpty()) {
      Users.checkUnrestricted(user, "change schema " + name);
    }
    var _ = findEntryToChange(name);
    optionalSchemaNames.remove(name);
    changesByName.put(name, entry);
    unappliedChangesByName.put(name, entry);
  }

  /** Returns the script's changes so far. */
  public List<CatalogEntry> listChanges() {
    return List.copyOf(changesByName.values());
  }

  /** Lets another job create the schema first, unless a later statement changes it. */
  public void markSchemaOptional(TableName name) {
    optionalSchemaNames.add(name);
  }

  /** Records that the storage of {@code entry}, which needed its creation, exists. */
  public void confirmCreation(CatalogEntry entry) {
    if (changesByName.containsKey(TableName.ofEntry(entry))) {
      putEntry(entry.toBuilder().clearNeedsCreation().build());
    } else {
      recordRead(TableName.ofEntry(entry)).setConfirmsCreation(true);
    }
  }

  /** Records that no name refers to the table of {@code entry} any more. */
  public void addRemovedTable(CatalogEntry entry) {
    transaction.addRemovedTables(removeDefinition(entry));
  }

  /** Records that the directory of {@code entry} is garbage unless the job succeeds. */
  public void addNewDirectory(CatalogEntry entry) {
    transaction.addNewDirectoryNames(entry.getDirectoryName());
  }

  public void addDroppedTable(DroppedTable table) {
    transaction.addDroppedTables(table);
  }

  /** Returns the current state. What is read from it is not validated at the submission. */
  public CatalogSnapshot getCurrentSnapshot() {
    snapshot = snapshot.applyChanges(unappliedChangesByName.values());
    unappliedChangesByName.clear();
    return snapshot;
  }

  /** Like {@link #getCurrentSnapshot}, without the schemas on which the user lacks SELECT. */
  public CatalogSnapshot getVisibleSnapshot() {
    CatalogSnapshot current = getCurrentSnapshot();
    if (!Users.isRestricted(user)) {
      return current;
    }
    Set<String> schemaNames =
        current.listEntries().stream()
            .filter(
                entry ->
                    (entry.getKind() == Kind.SCHEMA || entry.getKind() == Kind.EXTERNAL_SCHEMA)
                        && Users.listMissingPrivileges(
                                user, entry.getGrantsList(), Privilege.SELECT)
                            .isEmpty())
            .map(CatalogEntry::getSchemaName)
            .collect(Collectors.toSet());
    return CatalogSnapshot.EMPTY.applyChanges(
        current.listEntries().stream()
            .filter(entry -> schemaNames.contains(entry.getSchemaName()))
            .toList());
  }

  public CatalogTransaction.Builder buildTransaction() {
    CatalogTransaction.Builder result = transaction.clone().addAllChanges(changesByName.values());
    readsByName.values().forEach(result::addReads);
    optionalSchemaNames.stream()
        .filter(name -> catalog.snapshot().findEntry(name).isEmpty())
        .forEach(name -> result.addOptionalSchemaNames(name.schemaName()));
    return result;
  }
}
