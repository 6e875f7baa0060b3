package dev.keelson.master.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.log.CatalogDependency;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogDependenciesTest {
  private static final TableName NAME = new TableName("billing", "tariffs");
  private static final EncryptionKey KEY = new EncryptionKey("old");
  private static final TableDefinition TABLE =
      TableDefinition.newBuilder()
          .putOptions("connector", "jdbc")
          .putOptions("password", "first")
          .build();

  @Test
  void ignoresCommentsAndRotationButNotSecrets() {
    Submission submission = createSubmission(storeTable(TABLE, "", KEY));
    EncryptionKey rotated = new EncryptionKey("new", List.of("old"));

    assertThat(storeTable(TABLE, "by depot", rotated).areUnchanged(submission)).isTrue();
    assertThat(
            storeTable(TABLE.toBuilder().putOptions("password", "second").build(), "", KEY)
                .areUnchanged(submission))
        .isFalse();
  }

  @Test
  void comparesDependencyOfE39a200fByItsStoredEntry() {
    CatalogDependencies catalog = storeTable(TABLE, "", KEY);
    Submission submission = createSubmission(catalog).toBuilder().clearMeaningDigests().build();

    assertThat(CatalogDependency.getDescriptor().getFields())
        .as("e39a200f compares all fields")
        .extracting(Descriptors.FieldDescriptor::getName)
        .containsExactly("schema_name", "table_name", "fingerprint");
    assertThat(catalog.areUnchanged(submission)).isTrue();
    assertThat(
            storeTable(TABLE.toBuilder().addPrimaryKey("depot").build(), "", KEY)
                .areUnchanged(submission))
        .isFalse();
  }

  @Test
  void coversEachFieldOfTableOtherThanComments() {
    Submission submission = createSubmission(storeTable(TABLE, "", KEY));

    assertThat(TableDefinition.getDescriptor().getFields())
        .filteredOn(field -> storeTable(changeField(field), "", KEY).areUnchanged(submission))
        .extracting(Descriptors.FieldDescriptor::getName)
        .containsExactlyInAnyOrder("comment", "column_comments");
  }

  private static Submission createSubmission(CatalogDependencies catalog) {
    Submission.Builder submission = Submission.newBuilder();
    catalog.addDependency(NAME, submission);
    return submission.build();
  }

  private static TableDefinition changeField(Descriptors.FieldDescriptor field) {
    TableDefinition.Builder table = TABLE.toBuilder();
    Object value =
        switch (field.getJavaType()) {
          case STRING -> "value";
          case BYTE_STRING -> ByteString.copyFromUtf8("value");
          case BOOLEAN -> true;
          case INT -> 1;
          case LONG -> 1L;
          case FLOAT -> 1f;
          case DOUBLE -> 1d;
          case ENUM -> field.getEnumType().getValues().getLast();
          case MESSAGE -> table.newBuilderForField(field).build();
        };
    return (field.isRepeated()
            ? table.addRepeatedField(field, value)
            : table.setField(field, value))
        .build();
  }

  private static CatalogDependencies storeTable(
      TableDefinition table, String comment, EncryptionKey key) {
    CatalogEntry entry =
        CatalogEntries.writeDefinition(
            CatalogEntries.createEntry(NAME, CatalogEntry.Kind.TABLE),
            CatalogDefinition.newBuilder().setTable(table).setComment(comment).build(),
            key);
    return new CatalogDependencies(CatalogSnapshot.EMPTY.applyChanges(List.of(entry)), key);
  }
}
