package dev.keelson.planner.catalog;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.NestedMessages;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.spi.Connectors;
import java.util.Locale;

/** Creates catalog entries, and encodes their definitions. */
public final class CatalogEntries {
  private static final int MAX_DEFINITION_BYTES = 1 << 20;

  private CatalogEntries() {}

  public static CatalogEntry.Builder createEntry(TableName name, CatalogEntry.Kind kind) {
    return CatalogEntry.newBuilder()
        .setSchemaName(name.schemaName())
        .setTableName(name.simpleName())
        .setKind(kind);
  }

  public static CatalogEntry createDeletion(CatalogEntry entry) {
    return createEntry(TableName.ofEntry(entry), CatalogEntry.Kind.ABSENT).build();
  }

  /** Returns the kind and the name, as in "table billing.scans". */
  public static String describeEntry(CatalogEntry entry) {
    return formatKind(entry.getKind()) + " " + TableName.ofEntry(entry);
  }

  /** Returns whether the entries of {@code kind} have no table name. */
  public static boolean isContainer(CatalogEntry.Kind kind) {
    return kind == CatalogEntry.Kind.SCHEMA
        || kind == CatalogEntry.Kind.CATALOG
        || kind == CatalogEntry.Kind.EXTERNAL_SCHEMA;
  }

  public static boolean hasTable(CatalogEntry entry) {
    return entry.getKind() == CatalogEntry.Kind.TABLE
        || entry.getKind() == CatalogEntry.Kind.MATERIALIZED_VIEW;
  }

  public static void requireKind(CatalogEntry entry, CatalogEntry.Kind kind) {
    if (entry.getKind() != kind) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "%s is a %s; expected a %s"
              .formatted(TableName.ofEntry(entry), formatKind(entry.getKind()), formatKind(kind)));
    }
  }

  public static String formatKind(CatalogEntry.Kind kind) {
    return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /**
   * Returns the definition without the text of a view and without the options that may hold
   * secrets.
   */
  public static CatalogDefinition readPublicDefinition(CatalogEntry entry) {
    return parseDefinition(entry.getDefinition());
  }

  public static CatalogDefinition readDefinition(CatalogEntry entry, SecretCipher cipher) {
    if (entry.getSecrets().isEmpty()) {
      return readPublicDefinition(entry);
    }
    if (!cipher.hasKey(entry.getKeyId())) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED,
          "The %s was stored under another encryption.key. Add that key to the masters' previous-encryption.keys, or use CREATE OR REPLACE"
              .formatted(describeEntry(entry)));
    }
    // Parsing two concatenated messages merges them.
    return parseDefinition(
        entry
            .getDefinition()
            .concat(ByteString.copyFrom(cipher.decryptBytes(entry.getSecrets().toByteArray()))));
  }

  public static CatalogEntry writeDefinition(
      CatalogEntry.Builder entry, CatalogDefinition definition, SecretCipher cipher) {
    if (definition.getSerializedSize() > MAX_DEFINITION_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The definition of %s has %d bytes; expected at most %d"
              .formatted(
                  TableName.ofEntry(entry), definition.getSerializedSize(), MAX_DEFINITION_BYTES));
    }
    NestedMessages.checkDepth("the definition of " + TableName.ofEntry(entry), definition);
    CatalogDefinition.Builder publicPart = definition.toBuilder();
    CatalogDefinition.Builder secretPart = CatalogDefinition.newBuilder();
    definition
        .getTable()
        .getOptionsMap()
        .forEach(
            (key, value) -> {
              if (Connectors.mayHoldSecret(definition.getTable(), key)) {
                publicPart.getTableBuilder().removeOptions(key);
                secretPart.getTableBuilder().putOptions(key, value);
              }
            });
    if (definition.hasView()) {
      publicPart.getViewBuilder().clearSql();
      secretPart.getViewBuilder().setSql(definition.getView().getSql());
    }
    entry.setDefinition(publicPart.build().toByteString()).clearSecrets().clearKeyId();
    byte[] secrets = secretPart.build().toByteArray();
    if (secrets.length > 0) {
      entry
          .setSecrets(ByteString.copyFrom(cipher.encryptBytes(secrets)))
          .setKeyId(cipher.getKeyId());
    }
    return entry.build();
  }

  private static CatalogDefinition parseDefinition(ByteString content) {
    try {
      return NestedMessages.parseMessage(CatalogDefinition.parser(), content);
    } catch (InvalidProtocolBufferException e) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA, "A definition in the catalog is malformed", e);
    }
  }
}
