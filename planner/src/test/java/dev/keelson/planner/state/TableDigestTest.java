package dev.keelson.planner.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors;
import com.google.protobuf.Message;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails until a new field of {@link TableDefinition} is in the digests of state, or listed here.
 */
class TableDigestTest {
  private static final Set<String> IRRELEVANT_FIELDS =
      Set.of(
          // An edit may change these, and they apply to later events only.
          "options",
          "partition_columns",
          "not_null_columns",
          "max_lengths",
          "skips_malformed_records",
          "accepts_ambiguous_records",
          // The plan has these as the keys and the input expressions of its operators.
          "primary_key",
          "computed_columns",
          "event_time",
          // ResumeCompatibility.checkSources compares the event time.
          "watermark_column",
          "watermark_fields",
          "watermark_delay_micros",
          // RetainedTables and ResumedRanges compare the selected rows.
          "version",
          "is_finite",
          "finite_splits",
          // These select other columns.
          "has_row_ids",
          "is_history",
          "malformed_record_columns",
          "planned_commands",
          // Only a batch task sets this.
          "has_former_values",
          // No read uses these.
          "comment",
          "column_comments",
          "write_format",
          "partition_transforms",
          "row_checks",
          "has_generated_key");

  private static final String COLUMN_NAME = "fee";
  private static final TableDefinition TABLE =
      TableDefinition.newBuilder()
          .setName("scans")
          .addColumns(FieldDescriptor.newBuilder().setName(COLUMN_NAME).setType(Expressions.BIGINT))
          .build();

  static List<Descriptors.FieldDescriptor> listFields() {
    return TableDefinition.getDescriptor().getFields();
  }

  @ParameterizedTest
  @MethodSource("listFields")
  void coversEachFieldThatIsNotListedAsIrrelevant(Descriptors.FieldDescriptor field) {
    TableDefinition.Builder changed = TABLE.toBuilder().clearField(field);
    if (field.isRepeated()) {
      changed.addRepeatedField(field, createValue(changed, field));
    } else {
      changed.setField(field, createValue(changed, field));
    }
    assertThat(changed.build()).isNotEqualTo(TABLE);

    assertThat(computeDigest(changed.build()).equals(computeDigest(TABLE)))
        .as("whether Derivation.createForTable ignores %s", field.getName())
        .isEqualTo(IRRELEVANT_FIELDS.contains(field.getName()));
  }

  /** A map's entry has the column's name as its key. */
  private static Object createValue(Message.Builder owner, Descriptors.FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case STRING -> COLUMN_NAME;
      case BYTE_STRING -> ByteString.copyFromUtf8(COLUMN_NAME);
      case BOOLEAN -> true;
      case INT -> 1;
      case LONG -> 1L;
      case FLOAT -> 1f;
      case DOUBLE -> 1d;
      case ENUM -> field.getEnumType().getValues().getLast();
      case MESSAGE -> {
        Message.Builder value = owner.newBuilderForField(field);
        if (field.isMapField()) {
          field
              .getMessageType()
              .getFields()
              .forEach(part -> value.setField(part, createValue(value, part)));
        }
        yield value.build();
      }
    };
  }

  private static String computeDigest(TableDefinition table) {
    return Derivation.createForTable(table, List.of(0), List.of()).combineTerms().digest();
  }
}
