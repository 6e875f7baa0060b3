package dev.keelson.formats;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.spi.TableOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The declared columns of a table, or the fields of a ROW type. It tells a sparse record, whose
 * missing fields are NULL, from one that has their values under another name or in an envelope.
 * Only undeclared fields are suspected, so a declaration settles each ambiguous case.
 */
public final class DeclaredFields {
  /** The count of fields that may lead to a row. */
  public static final int MAX_ENVELOPE_DEPTH = 3;

  private static final CharMatcher SEPARATORS = CharMatcher.anyOf("_-. ");
  private static final String SPARSE_REMEDY = "If NULL is right, add the field to the declaration";
  private static final String ENVELOPE_REMEDY =
      "To read the envelope itself, add its field schema to the declaration";

  /**
   * The fields that hold the row for Kafka Connect, CloudEvents, Debezium, Amazon EventBridge, SNS
   * and SQS, and MongoDB's change streams.
   */
  private static final Set<String> ENVELOPE_NAMES =
      Set.of("payload", "data", "before", "after", "detail", "Message", "body", "fullDocument");

  /** The object at {@code path} has the {@code column} that its record lacks. */
  public record Envelope(List<String> path, String column) {
    public String describeError() {
      return describeError("Declare that field with a ROW type, and select its fields");
    }

    /** {@code remedy} tells how the format reads the object. */
    public String describeError(String remedy) {
      return "the record has no field %s, but its field '%s' has one. %s. %s"
          .formatted(column, Excerpts.getExcerpt(String.join(".", path)), remedy, SPARSE_REMEDY);
    }

    /** Returns whether the path is that of a row in one of Debezium's change events. */
    public boolean isChangeEvent() {
      return path.getLast().equals("after") || path.getLast().equals("before");
    }
  }

  private final Set<String> names;

  private final boolean acceptsAllRecords;
  private final boolean hasAmbiguousPayload;

  public DeclaredFields(List<Field> fields) {
    this(fields, false);
  }

  /** Finds nothing for a table that {@linkplain TableOptions#acceptsAmbiguousRecords is exempt}. */
  public DeclaredFields(List<Field> columns, TableOptions options) {
    this(columns, options.acceptsAmbiguousRecords());
  }

  private DeclaredFields(List<Field> fields, boolean acceptsAllRecords) {
    this.acceptsAllRecords = acceptsAllRecords;
    names =
        ImmutableSortedSet.copyOf(
            String.CASE_INSENSITIVE_ORDER, Lists.transform(fields, Field::name));
    hasAmbiguousPayload =
        !acceptsAllRecords
            && !isDeclared("schema")
            && fields.stream()
                .anyMatch(
                    field ->
                        isPayload(field)
                            && field.type().fields().stream().noneMatch(DeclaredFields::isPayload));
  }

  private static boolean isPayload(Field field) {
    return field.name().equalsIgnoreCase("payload");
  }

  /** Returns the declaration of a ROW inside one of these fields. */
  public DeclaredFields declareNestedFields(List<Field> fields) {
    return new DeclaredFields(fields, acceptsAllRecords);
  }

  public static boolean isEnvelopeName(String name) {
    return ENVELOPE_NAMES.contains(name);
  }

  /** Returns whether {@code reason} describes a similar name or an envelope. */
  public static boolean isDeclarationError(String reason) {
    return reason.endsWith(SPARSE_REMEDY) || reason.endsWith(ENVELOPE_REMEDY);
  }

  /** {@code rowPathKey} is the option that selects the row. */
  public static String describeAmbiguousPayload(String rowPathKey) {
    return "the record is in the envelope of Kafka Connect, and its row also has a field payload. Set '%s' = 'payload' to read that row. %s"
        .formatted(rowPathKey, ENVELOPE_REMEDY);
  }

  public static String describeSimilarName(String declaredName, String storedName) {
    return "there is no field %s, but one named '%s'. Declare that name instead. %s"
        .formatted(declaredName, Excerpts.getExcerpt(storedName), SPARSE_REMEDY);
  }

  public boolean isDeclared(String storedName) {
    return names.contains(storedName);
  }

  /** Returns whether an undeclared name differs from a declared one only in case and separators. */
  public boolean isSimilarName(String declaredName, String storedName) {
    if (acceptsAllRecords) {
      return false;
    }
    String letters = SEPARATORS.removeFrom(storedName);
    return !letters.isEmpty()
        && letters.equalsIgnoreCase(SEPARATORS.removeFrom(declaredName))
        && !isDeclared(storedName);
  }

  /** Describes one of {@code readFields}, at any depth, that is stored under a similar name. */
  public Optional<String> findSimilarName(List<Field> readFields, List<StoredField> storedFields) {
    for (Field field : readFields) {
      Optional<StoredField> match = findField(storedFields, field.name());
      List<Field> children = listRowFields(field.type());
      Optional<String> error =
          match.isPresent()
              ? declareNestedFields(children).findSimilarName(children, match.get().fields())
              : storedFields.stream()
                  .filter(stored -> isSimilarName(field.name(), stored.name()))
                  .map(stored -> describeSimilarName(field.name(), stored.name()))
                  .findFirst();
      if (error.isPresent()) {
        return error;
      }
    }
    return Optional.empty();
  }

  /** Returns the fields of a ROW, or of the ROW values of a collection. */
  private static List<Field> listRowFields(DataType type) {
    return type.kind() == TypeKind.ROW || type.fields().isEmpty()
        ? type.fields()
        : listRowFields(type.fields().getLast().type());
  }

  /**
   * Finds an object below an undeclared field that has one of the {@code readColumns} that the
   * record lacks, and that looks like the row: it is at the path of a known envelope, or the record
   * has nothing but nested values without a column, or the object has most of the columns and more
   * than the record. Events of other types often nest single columns, and are no envelopes.
   */
  public Optional<Envelope> findEnvelope(List<Field> readColumns, List<StoredField> recordFields) {
    if (acceptsAllRecords) {
      return Optional.empty();
    }
    List<String> missingNames =
        readColumns.stream()
            .map(Field::name)
            .filter(name -> findField(recordFields, name).isEmpty())
            .toList();
    long recordMatchCount = countDeclaredFields(recordFields);
    boolean hasOnlyWrappers =
        recordMatchCount == 0 && recordFields.stream().noneMatch(field -> field.fields().isEmpty());
    long minMatchCount =
        hasOnlyWrappers ? 1 : 1 + Math.max(Math.max(1, recordMatchCount), names.size() / 2);
    return recordFields.stream()
        .filter(field -> !missingNames.isEmpty() && !isDeclared(field.name()))
        .flatMap(field -> listEnvelopes(List.of(), field, missingNames, minMatchCount))
        .findFirst();
  }

  /**
   * Returns whether a declared column {@code payload} can mean both the payload of Kafka Connect's
   * envelope and a column of the row in it, as in an outbox table. A ROW with a field of that name
   * means the former.
   */
  public boolean hasAmbiguousPayload() {
    return hasAmbiguousPayload;
  }

  private Stream<Envelope> listEnvelopes(
      List<String> parentPath, StoredField object, List<String> missingNames, long minMatchCount) {
    if (parentPath.size() == MAX_ENVELOPE_DEPTH || object.fields().isEmpty()) {
      return Stream.empty();
    }
    List<String> path = new ArrayList<>(parentPath);
    path.add(object.name());
    boolean resemblesRow =
        ENVELOPE_NAMES.containsAll(path) || countDeclaredFields(object.fields()) >= minMatchCount;
    return Stream.concat(
        missingNames.stream()
            .filter(name -> resemblesRow && hasSpelling(object.fields(), name))
            .map(name -> new Envelope(path, name)),
        object.fields().stream()
            .flatMap(field -> listEnvelopes(path, field, missingNames, minMatchCount)));
  }

  private long countDeclaredFields(List<StoredField> fields) {
    return names.stream().filter(name -> hasSpelling(fields, name)).count();
  }

  private boolean hasSpelling(List<StoredField> fields, String name) {
    return fields.stream()
        .anyMatch(
            field -> field.name().equalsIgnoreCase(name) || isSimilarName(name, field.name()));
  }

  private static Optional<StoredField> findField(List<StoredField> fields, String name) {
    return fields.stream()
        .filter(field -> field.name().equals(name))
        .findFirst()
        .or(() -> fields.stream().filter(field -> field.name().equalsIgnoreCase(name)).findFirst());
  }
}
