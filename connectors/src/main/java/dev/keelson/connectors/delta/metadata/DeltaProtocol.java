package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/** The table features that this connector supports. It refuses every other one by name. */
public final class DeltaProtocol {
  private static final String TIMESTAMP_NTZ = "timestampNtz";
  private static final int READER_FEATURES_VERSION = 3;
  private static final int WRITER_FEATURES_VERSION = 7;
  private static final Set<String> SUPPORTED_FEATURES =
      Set.of(TIMESTAMP_NTZ, "vacuumProtocolCheck", "appendOnly", "invariants");

  /** A table may declare variantType without using it; a column of that type is refused. */
  private static final Set<String> READ_ONLY_FEATURES =
      Set.of("columnMapping", "deletionVectors", "variantType");

  /** The feature that each legacy writer version from 3 adds. */
  private static final List<String> LEGACY_WRITER_FEATURES =
      List.of("checkConstraints", "changeDataFeed", "columnMapping", "identityColumns");

  private DeltaProtocol() {}

  public static void checkReadable(DeltaSnapshot snapshot) {
    JsonNode protocol = snapshot.getProtocol();
    List<String> features = new ArrayList<>(DeltaJson.getStrings(protocol.path("readerFeatures")));
    if (!Set.of("none", "name").contains(getColumnMappingMode(snapshot))) {
      features.add("columnMapping mode " + getColumnMappingMode(snapshot));
    }
    if (protocol.path("minReaderVersion").asInt() > READER_FEATURES_VERSION) {
      features.add("minReaderVersion " + protocol.path("minReaderVersion"));
    }
    features.removeAll(READ_ONLY_FEATURES);
    checkFeatures(snapshot, "read", features);
  }

  public static void checkWritable(DeltaSnapshot snapshot) {
    checkReadable(snapshot);
    int version = snapshot.getProtocol().path("minWriterVersion").asInt();
    List<String> features =
        new ArrayList<>(DeltaJson.getStrings(snapshot.getProtocol().path("writerFeatures")));
    features.addAll(DeltaJson.getStrings(snapshot.getProtocol().path("readerFeatures")));
    if (mapsColumns(snapshot)) {
      features.add("columnMapping");
    }
    if (version > WRITER_FEATURES_VERSION) {
      features.add("minWriterVersion " + version);
    } else if (version > 2 && version < WRITER_FEATURES_VERSION) {
      features.addAll(LEGACY_WRITER_FEATURES.subList(0, version - 2));
    }
    if (snapshot.getSchema().findValue("delta.invariants") != null) {
      features.add("delta.invariants");
    }
    checkFeatures(snapshot, "write", features);
  }

  public static boolean mapsColumns(DeltaSnapshot snapshot) {
    return !getColumnMappingMode(snapshot).equals("none");
  }

  private static String getColumnMappingMode(DeltaSnapshot snapshot) {
    return snapshot.getProperty("delta.columnMapping.mode").orElse("none").toLowerCase(Locale.ROOT);
  }

  /** Returns the protocol action that {@code columns} need, unless the table already has it. */
  public static Optional<JsonNode> createUpgrade(DeltaSnapshot snapshot, List<Field> columns) {
    JsonNode current = snapshot.getProtocol();
    ObjectNode protocol = DeltaJson.createObject();
    if (!DeltaSchema.containsKind(columns, TypeKind.TIMESTAMP)) {
      return snapshot.exists()
          ? Optional.empty()
          : Optional.of(protocol.put("minReaderVersion", 1).put("minWriterVersion", 2));
    }
    List<String> readerFeatures = DeltaJson.getStrings(current.path("readerFeatures"));
    if (readerFeatures.contains(TIMESTAMP_NTZ)) {
      return Optional.empty();
    }
    List<String> writerFeatures =
        current.path("minWriterVersion").asInt() == 2
            ? List.of("appendOnly", "invariants")
            : DeltaJson.getStrings(current.path("writerFeatures"));
    protocol
        .put("minReaderVersion", READER_FEATURES_VERSION)
        .put("minWriterVersion", WRITER_FEATURES_VERSION);
    readerFeatures.forEach(protocol.putArray("readerFeatures").add(TIMESTAMP_NTZ)::add);
    writerFeatures.forEach(protocol.putArray("writerFeatures").add(TIMESTAMP_NTZ)::add);
    return Optional.of(protocol);
  }

  private static void checkFeatures(
      DeltaSnapshot snapshot, String operation, List<String> features) {
    List<String> unsupported =
        features.stream()
            .filter(feature -> !SUPPORTED_FEATURES.contains(feature))
            .distinct()
            .toList();
    if (!unsupported.isEmpty()) {
      throw createFeatureError(snapshot.getTableUri(), operation, unsupported);
    }
  }

  public static KeelsonException createFeatureError(
      String tableUri, String operation, List<String> features) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "Cannot %s Delta table %s: it uses the unsupported features %s"
            .formatted(operation, tableUri, features));
  }
}
