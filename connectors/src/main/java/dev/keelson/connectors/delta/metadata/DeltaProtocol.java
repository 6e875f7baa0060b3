package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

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

  /** Matches {@code key=value} of the properties without which another engine reads wrong rows. */
  private static final Pattern REQUIRED_PROPERTY =
      Pattern.compile(
"""
delta\\.(constraints\\..*
|universalFormat\\.enabledFormats=.+
|compatibility\\.symlinkFormatManifest\\.enabled=true
|enable(ChangeDataFeed|InCommitTimestamps|RowTracking|IcebergCompatV\\d)=true)
""",
          Pattern.CASE_INSENSITIVE | Pattern.COMMENTS | Pattern.DOTALL);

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
    checkFeatures(
        snapshot,
        "write",
        snapshot.getProperties().entrySet().stream()
            .filter(
                property ->
                    REQUIRED_PROPERTY
                        .matcher(property.getKey() + "=" + property.getValue())
                        .matches())
            .map(Map.Entry::getKey)
            .sorted()
            .toList());
  }

  public static boolean mapsColumns(DeltaSnapshot snapshot) {
    return !getColumnMappingMode(snapshot).equals("none");
  }

  private static String getColumnMappingMode(DeltaSnapshot snapshot) {
    return snapshot.getProperty("delta.columnMapping.mode").orElse("none").toLowerCase(Locale.ROOT);
  }

  /** Returns the protocol action that {@code schema} needs, unless the table already has it. */
  public static Optional<JsonNode> createUpgrade(DeltaSnapshot snapshot, JsonNode schema) {
    ObjectNode protocol = snapshot.getProtocol().deepCopy();
    if (DeltaSchema.containsKind(DeltaSchema.decodeColumns(schema), TypeKind.TIMESTAMP)) {
      addFeature(protocol, "readerFeatures", TIMESTAMP_NTZ);
      addFeature(protocol, "writerFeatures", TIMESTAMP_NTZ);
      if (protocol.path("minWriterVersion").asInt() == 2) {
        addFeature(protocol, "writerFeatures", "appendOnly");
        addFeature(protocol, "writerFeatures", "invariants");
      }
      protocol
          .put("minReaderVersion", READER_FEATURES_VERSION)
          .put("minWriterVersion", WRITER_FEATURES_VERSION);
    } else if (!snapshot.exists()) {
      protocol.put("minReaderVersion", 1).put("minWriterVersion", 2);
    }
    // Spark counts NOT NULL as an invariant, which writer version 2 has introduced.
    if (!DeltaCompatibility.listNotNullColumns(schema).isEmpty()) {
      if (protocol.path("minWriterVersion").asInt() == WRITER_FEATURES_VERSION) {
        addFeature(protocol, "writerFeatures", "invariants");
      } else if (protocol.path("minWriterVersion").asInt() < 2) {
        protocol.put("minWriterVersion", 2);
      }
    }
    // The text is compared, because a checkpoint gives the same numbers another node type.
    return protocol.toString().equals(snapshot.getProtocol().toString())
        ? Optional.empty()
        : Optional.of(protocol);
  }

  private static void addFeature(ObjectNode protocol, String listName, String feature) {
    if (!DeltaJson.getStrings(protocol.path(listName)).contains(feature)) {
      protocol.withArrayProperty(listName).add(feature);
    }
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
