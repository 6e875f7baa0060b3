package dev.keelson.planner.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.DistinctNode;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.SlicedWindows;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.protocol.plan.UnnestNode;
import dev.keelson.protocol.plan.WindowNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A field that changes stored values but not the identity would attach state to the wrong operator,
 * so the author of each new field must classify it.
 */
final class CanonicalTextTest {
  /** These fields affect no stored value, or a migration accounts for them. */
  private static final Set<String> IGNORED_FIELDS =
      Set.of(
          "selectivity",
          "sql_version",
          "former_release",
          "high_cardinality_keys",
          "constant_distance",
          "is_single_task");

  @Test
  void classifiesEveryFieldOfFormattedMessages() {
    Set<Descriptor> visitedTypes = new HashSet<>();
    Stream.of(
            AggregateNode.getDescriptor(),
            SortNode.getDescriptor(),
            WindowNode.getDescriptor(),
            TopRankNode.getDescriptor())
        .forEach(type -> assertClassifiedFields(type, visitedTypes));
  }

  private static void assertClassifiedFields(Descriptor type, Set<Descriptor> visitedTypes) {
    if (!visitedTypes.add(type)) {
      return;
    }
    List<FieldDescriptor> fields =
        type.getFields().stream()
            .filter(field -> !IGNORED_FIELDS.contains(field.getName()))
            .toList();
    assertThat(fields)
        .as(
            "Add each new field of %s to CanonicalText.FIELD_NAMES or to IGNORED_FIELDS",
            type.getName())
        .map(FieldDescriptor::getName)
        .containsExactlyInAnyOrderElementsOf(CanonicalText.listFieldNames(type));
    fields.stream()
        .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
        .forEach(field -> assertClassifiedFields(field.getMessageType(), visitedTypes));
  }

  @Test
  void knowsEveryFieldOfMessagesThatDescriberReadsDirectly() {
    assertFieldNames(ProjectNode.getDescriptor(), "condition projections is_subquery_domain");
    assertFieldNames(UnnestNode.getDescriptor(), "is_outer");
    assertFieldNames(IncrementalNode.Input.getDescriptor(), "key_columns is_changing is_linear");
    assertFieldNames(
        IncrementalNode.getDescriptor(),
        "inputs body reducer is_output_changing row_expiry is_body_reducing list_expiry overflow"
            + " sliced_windows");
    assertFieldNames(
        SlicedWindows.getDescriptor(), "group_key_count slide_micros window_count has_time_limit");
    assertFieldNames(DistinctNode.getDescriptor(), "filter_count");
    assertFieldNames(
        JoinNode.getDescriptor(),
        "type probe_key_columns build_key_columns nulls_match residual_condition output_columns"
            + " is_build_shared has_paged_input referenced_key_fraction is_redundant"
            + " has_range_key is_lookup");
  }

  private static void assertFieldNames(Descriptor type, String expectedNames) {
    assertThat(type.getFields())
        .as(
            "If a new field of %s affects stored values, StateDescriber must cover it",
            type.getName())
        .map(FieldDescriptor::getName)
        .containsExactlyInAnyOrder(expectedNames.split(" "));
  }
}
