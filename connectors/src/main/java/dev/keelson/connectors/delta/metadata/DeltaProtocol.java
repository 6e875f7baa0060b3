package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The table features that this connector supports. It refuses every other one by name. */
public final class DeltaProtocol {
  private static final int READER_FEATURES_VERSION = 3;
  private static final int WRITER_FEATURES_VERSION = 7;
  private static final String COLUMN_MAPPING = "columnMapping";
  private static final String DELETION_VECTORS = "deletionVectors";

  /** A table may declare variantType without using it; a column of that type is refused. */
  private static final Set<String> READER_FEATURES =
      Set.of(
          COLUMN_MAPPING, DELETION_VECTORS, "timestampNtz", "vacuumProtocolCheck", "variantType");

  private static final Set<String> WRITER_FEATURES =
      Set.of("allowColumnDefaults", "clustering", "domainMetadata", "inCommitTimestamp");

  /**
   * Also supported: the features that a writer version below 7 implies, with the first such
   * version.
   */
  private static final Map<String, Integer> WRITER_VERSIONS_BY_FEATURE =
      Map.of(
          "appendOnly",
          2,
          "invariants",
          2,
          "checkConstraints",
          3,
          "changeDataFeed",
          4,
          "generatedColumns",
          4,
          COLUMN_MAPPING,
          5,
          "identityColumns",
          6);

  /** Matches {@code key=value} of the properties without which another engine reads wrong rows. */
  private static final Pattern REQUIRED_PROPERTY =
      Pattern.compile(
"""
delta\\.(universalFormat\\.enabledFormats=.+
|compatibility\\.symlinkFormatManifest\\.enabled=true
|enable(RowTracking|IcebergCompatV\\d)=true)
""",
          Pattern.CASE_INSENSITIVE | Pattern.COMMENTS | Pattern.DOTALL);

  private DeltaProtocol() {}

  public static void checkReadable(DeltaSnapshot snapshot) {
    JsonNode protocol = snapshot.getProtocol();
    List<String> features = new ArrayList<>(DeltaJson.getStrings(protocol.path("readerFeatures")));
    features.removeAll(READER_FEATURES);
    String mappingMode = snapshot.getTableMetadata().getColumnMappingMode();
    if (!Set.of("none", "name", "id").contains(mappingMode)) {
      features.add("columnMapping mode " + mappingMode);
    }
    if (protocol.path("minReaderVersion").asInt() > READER_FEATURES_VERSION) {
      features.add("minReaderVersion " + protocol.path("minReaderVersion"));
    }
    if (!features.isEmpty()) {
      throw createFeatureError(snapshot.getTableUri(), "read", features);
    }
  }

  /**
   * Checks what every change of the log or the files needs. {@code StoredRules} has what new rows
   * need.
   */
  public static void checkWritable(DeltaSnapshot snapshot) {
    checkReadable(snapshot);
    Set<String> declaredFeatures = listFeatures(snapshot.getProtocol());
    List<String> features = new ArrayList<>(declaredFeatures);
    List.of(READER_FEATURES, WRITER_FEATURES, WRITER_VERSIONS_BY_FEATURE.keySet())
        .forEach(features::removeAll);
    int version = snapshot.getProtocol().path("minWriterVersion").asInt();
    if (version > WRITER_FEATURES_VERSION) {
      features.add("minWriterVersion " + version);
    }
    if (snapshot.getTableMetadata().mapsColumnsById()) {
      features.add("columnMapping mode id");
    }
    // Engines disagree on which names the files of such a table have.
    if (snapshot.getTableMetadata().mapsColumns() && !declaredFeatures.contains(COLUMN_MAPPING)) {
      features.add("columnMapping without its protocol version");
    }
    new TreeMap<>(snapshot.getProperties())
        .forEach(
            (key, value) -> {
              if (REQUIRED_PROPERTY.matcher(key + "=" + value).matches()) {
                features.add(key);
              }
            });
    if (!features.isEmpty()) {
      throw createFeatureError(snapshot.getTableUri(), "write", features);
    }
  }

  public static boolean allowsNewDeletionVectors(DeltaSnapshot snapshot) {
    return snapshot.getTableMetadata().isEnabled(DeltaMetadata.DELETION_VECTORS)
        && supportsDeletionVectors(snapshot);
  }

  public static boolean supportsChangeDataFeed(DeltaSnapshot snapshot) {
    return listFeatures(snapshot.getProtocol()).contains("changeDataFeed");
  }

  public static boolean supportsDeletionVectors(DeltaSnapshot snapshot) {
    return listFeatures(snapshot.getProtocol()).contains(DELETION_VECTORS);
  }

  /**
   * Returns the protocol entry that {@code metadata} needs, unless the table already has it. It has
   * the lowest versions that suffice, so that the most engines can open the table.
   */
  public static Optional<ObjectNode> createUpgradeEntry(
      DeltaSnapshot snapshot, DeltaMetadata metadata) {
    JsonNode current = snapshot.getProtocol();
    Set<String> features = listFeatures(current);
    if (!features.addAll(listRequiredFeatures(snapshot.getTableMetadata(), metadata))
        && snapshot.exists()) {
      return Optional.empty();
    }
    int writerVersion = Math.max(2, current.path("minWriterVersion").asInt());
    int readerVersion = current.path("minReaderVersion").asInt(1);
    for (String feature : features) {
      writerVersion =
          Math.max(
              writerVersion,
              WRITER_VERSIONS_BY_FEATURE.getOrDefault(feature, WRITER_FEATURES_VERSION));
    }
    List<String> readerFeatures = features.stream().filter(READER_FEATURES::contains).toList();
    if (!readerFeatures.isEmpty()) {
      readerVersion = writerVersion == WRITER_FEATURES_VERSION ? READER_FEATURES_VERSION : 2;
    }
    ObjectNode protocol =
        DeltaJson.createObject()
            .put("minReaderVersion", readerVersion)
            .put("minWriterVersion", writerVersion);
    if (readerVersion == READER_FEATURES_VERSION) {
      readerFeatures.forEach(protocol.putArray("readerFeatures")::add);
    }
    if (writerVersion == WRITER_FEATURES_VERSION) {
      features.forEach(protocol.putArray("writerFeatures")::add);
    }
    return Optional.of(DeltaJson.createEntry("protocol", protocol));
  }

  private static List<String> listRequiredFeatures(DeltaMetadata current, DeltaMetadata metadata) {
    List<String> features = new ArrayList<>();
    if (DeltaSchema.containsKind(metadata.getColumns(), TypeKind.TIMESTAMP)) {
      features.add("timestampNtz");
    }
    // Spark counts NOT NULL as an invariant.
    if (!DeltaSchema.listNotNullColumns(metadata.schema()).isEmpty()) {
      features.add("invariants");
    }
    if (metadata.mapsColumns()) {
      features.add(COLUMN_MAPPING);
    }
    Map.of(
            DeltaMetadata.APPEND_ONLY,
            "appendOnly",
            DeltaMetadata.CHANGE_DATA_FEED,
            "changeDataFeed",
            DeltaMetadata.DELETION_VECTORS,
            DELETION_VECTORS)
        .forEach(
            (property, feature) -> {
              if (metadata.isEnabled(property) && !current.isEnabled(property)) {
                features.add(feature);
              }
            });
    return features;
  }

  private static Set<String> listFeatures(JsonNode protocol) {
    Set<String> features =
        new LinkedHashSet<>(DeltaJson.getStrings(protocol.path("writerFeatures")));
    features.addAll(DeltaJson.getStrings(protocol.path("readerFeatures")));
    int version = protocol.path("minWriterVersion").asInt();
    if (version < WRITER_FEATURES_VERSION) {
      features.addAll(
          new TreeSet<>(
              Maps.filterValues(WRITER_VERSIONS_BY_FEATURE, first -> first <= version).keySet()));
      // Writer version 6 with reader version 1 allows identity columns, but no column mapping.
      if (protocol.path("minReaderVersion").asInt() < 2) {
        features.remove(COLUMN_MAPPING);
      }
    }
    return features;
  }

  public static KeelsonException createFeatureError(
      String tableUri, String operation, List<String> features) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "Cannot %s Delta table %s: it uses the unsupported features %s"
            .formatted(operation, tableUri, features));
  }
}
