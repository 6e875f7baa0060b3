package dev.keelson.master.state;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogRead;
import dev.keelson.protocol.plan.CatalogTransaction;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The locks that an unfinished job holds in the catalog, and the changes that its success applies.
 * Immutable.
 *
 * @param transaction has no reads
 */
record OpenTransaction(
    String jobId,
    CatalogTransaction transaction,
    Set<TableName> changedNames,
    Set<String> changedSchemaNames,
    Set<String> droppedSchemaNames) {
  static OpenTransaction create(String jobId, CatalogTransaction transaction) {
    Set<TableName> changedNames =
        ImmutableSet.copyOf(Lists.transform(transaction.getChangesList(), TableName::ofEntry));
    return new OpenTransaction(
        jobId,
        transaction.toBuilder().clearReads().clearRequiredPrivileges().build(),
        changedNames,
        ImmutableSet.copyOf(Iterables.transform(changedNames, TableName::schemaName)),
        listDroppedSchemaNames(transaction));
  }

  static Set<String> listDroppedSchemaNames(CatalogTransaction transaction) {
    return transaction.getChangesList().stream()
        .filter(
            change ->
                change.getKind() == CatalogEntry.Kind.ABSENT && change.getTableName().isEmpty())
        .map(CatalogEntry::getSchemaName)
        .collect(ImmutableSet.toImmutableSet());
  }

  OpenTransaction markDecided() {
    return new OpenTransaction(
        jobId,
        transaction.toBuilder().setIsDecided(true).build(),
        changedNames,
        changedSchemaNames,
        droppedSchemaNames);
  }

  /**
   * Returns why {@code other}, which has {@code reads}, cannot begin while this transaction is
   * open.
   */
  Optional<CatalogConflict> findConflict(OpenTransaction other, List<CatalogRead> reads) {
    Optional<TableName> writtenTable = other.findRemovedTableOf(this);
    if (writtenTable.isPresent()) {
      return Optional.of(CatalogConflict.createForWriter(writtenTable.get(), jobId));
    }
    return findRemovedTableOf(other)
        .or(
            () ->
                other.changedNames.stream()
                    .filter(changedNames::contains)
                    .filter(name -> !isOptional(name) || !other.isOptional(name))
                    .findFirst())
        .or(() -> findDroppedSchemaOf(other))
        .or(() -> other.findDroppedSchemaOf(this))
        // The tables may already hold the job's rows, which a reader must not combine with the old
        // entries.
        .or(
            () ->
                transaction.getIsDecided()
                    ? reads.stream()
                        .map(TableName::ofRead)
                        .filter(name -> changedNames.contains(name) && !isOptional(name))
                        .findFirst()
                    : Optional.empty())
        .map(
            name ->
                new CatalogConflict(
                    "The unfinished job %s creates, changes or drops %s".formatted(jobId, name),
                    jobId,
                    false));
  }

  /**
   * Returns whether {@code name} is that of a schema which the job creates only if no other has.
   */
  boolean isOptional(TableName name) {
    return name.simpleName().isEmpty()
        && transaction.getOptionalSchemaNamesList().contains(name.schemaName());
  }

  private Optional<TableName> findRemovedTableOf(OpenTransaction writer) {
    return transaction.getRemovedTablesList().stream()
        .filter(table -> writer.transaction.getWrittenTableIdsList().contains(table.getTableId()))
        .findFirst()
        .map(TableName::ofEntry);
  }

  private Optional<TableName> findDroppedSchemaOf(OpenTransaction other) {
    return droppedSchemaNames.stream()
        .filter(other.changedSchemaNames::contains)
        .findFirst()
        .map(TableName::ofSchema);
  }
}
