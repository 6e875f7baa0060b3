package dev.keelson.connectors.file.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.FileSample;
import dev.keelson.connectors.file.metadata.SplitPlanner;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ManifestStoreTest {
  @TempDir Path directory;

  /** The files exist only as row groups, whose sizes differ widely from those of the sample. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void givesEachRowGroupToExactlyOneRangeOfParts(long seed) {
    Random random = new Random(seed);
    Map<String, List<FileRange>> rowGroupsByUri = new HashMap<>();
    List<FileSplit> files = new ArrayList<>();
    List<String> expectedRowGroups = new ArrayList<>();
    for (int fileIndex = 0; fileIndex < 300; fileIndex++) {
      String uri = "s3://bucket/" + fileIndex;
      List<FileRange> rowGroups = new ArrayList<>();
      long length = 4;
      for (int count = random.nextInt(1 << random.nextInt(7)); count > 0; count--) {
        long byteCount = random.nextLong(1, 2L << random.nextInt(27));
        long midpoint = length + byteCount / 2;
        rowGroups.add(new FileRange(midpoint, midpoint + 1, random.nextInt(400_000), byteCount));
        expectedRowGroups.add(uri + "@" + midpoint);
        length += byteCount;
      }
      rowGroupsByUri.put(uri, rowGroups);
      files.add(FileSplit.newBuilder().setUri(uri).setLength(length + 8).build());
    }
    try (ObjectStores store = new ObjectStores(Map.of())) {
      ConnectorContext context =
          new ConnectorContext(store, ObjectUris.toUri(directory), Map.of()).withPlannedJob("job");
      SplitPlanner planner =
          new SplitPlanner(
              ParquetFormat.createFormat(
                  store, new TableOptions(TableDefinition.getDefaultInstance(), context)),
              _ -> true,
              (file, _) -> rowGroupsByUri.get(file.object().uri()));
      ManifestStore manifests =
          new ManifestStore(context, entries -> Lists.transform(entries, DataFile::ofSplit));
      FileSample sample = new FileSample();
      files.forEach(sample::addFile);
      Split scan =
          manifests.writeManifest(
              files::forEach, sample, planner, FileSplit.getDefaultInstance(), List.of());

      List<String> rowGroups = new ArrayList<>();
      for (int start = 0; start < scan.partCount(); ) {
        int end = Math.min(scan.partCount(), start + 1 + random.nextInt(1 << random.nextInt(8)));
        manifests
            .listParts(parseSplit(scan), start, end, planner, _ -> {})
            .forEach(
                split -> rowGroups.add(split.description() + "@" + parseSplit(split).getStart()));
        start = end;
      }

      assertThat(scan.partCount()).isGreaterThan(files.size());
      assertThat(rowGroups).isEqualTo(expectedRowGroups);
    }
  }

  private static FileSplit parseSplit(Split split) {
    return Messages.parseMessage(FileSplit.parser(), split.descriptor());
  }
}
