package dev.keelson.formats.parquet;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.StoredField;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectUris;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** Checks the Parquet files of a directory, whose footers are the only metadata that it has. */
public final class PlainFileCheck {
  public static final String ICEBERG_OPTION = "scan.on-iceberg-files";

  /** How the Java library, PyIceberg and Trino name data files. Only the first marks the footer. */
  private static final Pattern ICEBERG_NAME =
      Pattern.compile(
          "(\\d{5}-\\d+|\\d{8}_\\d{6}_\\d{5}_\\w{5})-\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-.*");

  private final String pathUri;
  private final Optional<DeclaredFields> declaredColumns;
  private final boolean readsIcebergFiles;

  /** {@code declaredColumns} is empty if the table infers them. */
  public PlainFileCheck(TableOptions options, List<Field> declaredColumns) {
    pathUri = options.getPathUri();
    this.declaredColumns =
        declaredColumns.isEmpty()
            ? Optional.empty()
            : Optional.of(new DeclaredFields(declaredColumns));
    readsIcebergFiles = options.getChoice(ICEBERG_OPTION, "fail", "read").equals("read");
  }

  void checkFile(ParquetFooter footer, List<Field> readColumns) {
    if (!readsIcebergFiles && !footer.file().uri().equals(pathUri) && isIcebergFile(footer)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "%s is a data file of an Iceberg table, whose directories also have deleted, superseded and uncommitted rows. Export the table's current rows to another directory, or set '%s' = 'read' if all rows of these files count"
              .formatted(footer.file().uri(), ICEBERG_OPTION));
    }
    declaredColumns.ifPresent(declared -> checkMissingFields(footer, declared, readColumns));
  }

  private static boolean isIcebergFile(ParquetFooter footer) {
    return footer.writer().hasIcebergSchema()
        || (footer.root().children().stream().allMatch(node -> node.element().isSetField_id())
            && ICEBERG_NAME.matcher(ObjectUris.getFileName(footer.file().uri())).matches());
  }

  private static void checkMissingFields(
      ParquetFooter footer, DeclaredFields declared, List<Field> readColumns) {
    List<Field> columns =
        readColumns.stream()
            .filter(
                column ->
                    footer.root().findChild(column.name()).filter(SchemaNode::isLeaf).isEmpty())
            .toList();
    List<StoredField> storedFields = footer.root().listStoredFields();
    Optional<String> error =
        declared
            .findSimilarName(columns, storedFields)
            .or(
                () ->
                    declared
                        .findEnvelope(columns, storedFields)
                        .map(DeclaredFields.Envelope::describeError));
    if (error.isPresent()) {
      throw ParquetFooter.addLocation(
          footer.file(), "the rows", new KeelsonException(ErrorCode.SCHEMA_MISMATCH, error.get()));
    }
  }
}
