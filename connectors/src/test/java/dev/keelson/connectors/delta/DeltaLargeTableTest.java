package dev.keelson.connectors.delta;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.FileGroup;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeltaLargeTableTest extends DeltaTableFixture {
  /** More than the file index caches, and more than a plan names. */
  private static final int FILE_COUNT = 20_000;

  @Test
  void commitsReadsAndOverwritesMoreFilesThanFitInMemory() throws IOException {
    writeIds(Mode.CREATE, 200);
    StagedFile original =
        Iterables.getOnlyElement(
            StagedFiles.parseFiles(stageStreamCommit(Mode.APPEND, 1, 100).pendingWrites()));
    List<ByteString> writes = new ArrayList<>();
    for (int index = 0; index < FILE_COUNT; index++) {
      StagedFile link = original.toBuilder().setUri(original.getUri() + index).build();
      Files.createLink(ObjectUris.toPath(link.getUri()), ObjectUris.toPath(original.getUri()));
      writes.add(link.toByteString());
    }

    createCommitter(Mode.APPEND).publishCommit(new SinkCommit("stream", 1, false, writes));
    createCommitter(Mode.APPEND).deleteStagedData("stream", List.of());

    assertThat(store.listObjects(tableUri + "/job-stream")).hasSize(FILE_COUNT);
    assertThat(readSnapshot().getFiles().getCommitActionCount()).isZero();
    assertThat(
            ((TableSource.Bounded) tables.createSource(table)).listSplits(new int[] {0}, List.of()))
        .hasSizeLessThan(FILE_COUNT / 100);
    assertThat(
            tables.readRows(table).stream()
                .mapToLong(row -> (Long) row.get(0) + (Long) row.get(1))
                .sum())
        .isEqualTo(101L * FILE_COUNT + 202);
    TableDefinition withRowIds =
        table.toBuilder()
            .addAllColumns(TypeCodec.encodeFields(RowIds.COLUMNS))
            .setHasRowIds(true)
            .build();
    assertThat(
            tables.readRows(withRowIds).stream()
                .map(row -> ByteString.copyFrom((byte[]) row.get(2)))
                .distinct()
                .count())
        .isEqualTo(FILE_COUNT + 1);

    writeIds(Mode.OVERWRITE, 101);
    assertIds(101, 200);
  }

  @Test
  void readsTheFileGroupsOfEarlierPlans() {
    writeIds(Mode.OVERWRITE, 7);
    TableSource.Bounded source = (TableSource.Bounded) tables.createSource(table);
    FileGroup.Builder group = FileGroup.newBuilder();
    readSnapshot()
        .getFiles()
        .forEachFile(file -> group.addFilesBuilder().setUri(file.uri()).setLength(file.getSize()));
    byte[] content = group.build().toByteArray();
    store.writeObject(tableUri + "/_groups", content);
    FileSplit split =
        FileSplit.newBuilder()
            .setIsFileGroup(true)
            .setUri(tableUri + "/_groups")
            .setLength(content.length)
            .setEnd(content.length)
            .build();
    List<List<Object>> rows = new ArrayList<>();

    source.readSplit(
        split.toByteString(),
        new int[] {0},
        batch -> rows.addAll(ColumnValues.getRows(List.of(DataType.BIGINT), batch)));

    assertThat(rows).containsExactly(List.of(7L));
  }
}
