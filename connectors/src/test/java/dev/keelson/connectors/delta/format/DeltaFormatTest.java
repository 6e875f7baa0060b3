package dev.keelson.connectors.delta.format;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.format.TableFormatContract;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

final class DeltaFormatTest extends TableFormatContract {
  @Override
  protected Map<String, String> defineOptions() {
    return Map.of(
        "path",
        directory.resolve("table").toString(),
        "delta.enableDeletionVectors",
        "true",
        "log.retention",
        "0 s");
  }

  @Override
  protected TableFormat createFormat(TableOptions options) {
    return DeltaFormat.parseOptions(context, options);
  }

  @Override
  protected void dropTable() throws IOException {
    MoreFiles.deleteRecursively(directory.resolve("table"));
  }

  @Test
  void keepsUnknownFieldsOfFileThatGetsDeletionVector() throws IOException {
    createTable();
    commitUpdates(new TableUpdate.AddFile(stageFile(1, 2), true));
    String unknownFields = "\"tags\":{\"origin\":\"other\"},\"futureField\":[1,2],";
    Files.writeString(
        getCommitPath(1),
        Files.readString(getCommitPath(1)).replace("{\"add\":{", "{\"add\":{" + unknownFields));
    TableFile file = listFiles(log.refreshSnapshot()).getFirst();

    commitUpdates(
        new TableUpdate.RemoveFile(file, true, false),
        new TableUpdate.AddFile(deletePositions(file, RoaringBitmap.bitmapOf(0)), true));

    assertThat(Files.readString(getCommitPath(2))).contains("{\"add\":{" + unknownFields);
  }

  private Path getCommitPath(long version) {
    return ObjectUris.toPath(
        DeltaLogFiles.ofTable(format.getStore(), format.getTableUri()).getCommitUri(version));
  }

  @Test
  void keepsPinnedHistoryAndDropsOnlyExpiredTombstones() {
    createTable();
    TableFile expiredFile = stageFile(1);
    TableFile retainedFile = stageFile(2);
    commitUpdates(
        new TableUpdate.AddFile(expiredFile, true), new TableUpdate.AddFile(retainedFile, true));
    commitUpdates(new TableUpdate.RemoveFile(expiredFile, true, false));
    long pinnedVersion = log.getSnapshot().getVersion();
    commitUpdates(new TableUpdate.RemoveFile(retainedFile, true, true));

    writer.compactLog(entry -> entry.getUri().equals(expiredFile.getUri()));
    writer.expireHistory(0, false);
    log.clearSnapshot();

    List<FileEntry> entries = new ArrayList<>();
    log.refreshSnapshot().forEachEntry(entries::add);
    assertThat(entries)
        .singleElement()
        .satisfies(
            entry -> {
              assertThat(entry.getUri()).isEqualTo(retainedFile.getUri());
              assertThat(entry.isAdd()).isFalse();
              assertThat(entry.isSuperseded()).isTrue();
              assertThat(entry.getDeletionMillis()).isLessThanOrEqualTo(System.currentTimeMillis());
            });
    assertThat(readIds(log.loadVersion(pinnedVersion).orElseThrow())).containsExactly(2L);
  }
}
