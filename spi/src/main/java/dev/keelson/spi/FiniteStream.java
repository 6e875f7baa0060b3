package dev.keelson.spi;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.plan.FiniteSplit;
import dev.keelson.protocol.plan.SourceVersion;
import dev.keelson.protocol.plan.VersionRange;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.VersionedReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The pinned {@code splits} of a bounded table, which a stream job reads once, in parallel and with
 * checkpoints.
 */
public record FiniteStream(TableSource.Bounded table, List<FiniteSplit> splits, String pinName)
    implements VersionedStream {
  @Override
  public TableSource.Bounded getSnapshot() {
    return table;
  }

  @Override
  public VersionRange resolveStartRange() {
    return VersionRange.newBuilder()
        .setEnd(SourceVersion.getDefaultInstance())
        .setPinName(pinName)
        .setIsFinite(true)
        .build();
  }

  @Override
  public VersionedReader openReader(
      int[] columns,
      int readerIndex,
      int readerCount,
      Map<String, ByteString> positions,
      MalformedRecordHandler malformedRecordHandler) {
    return new VersionedReader(readerIndex, readerCount, positions) {
      @Override
      protected List<Unit> listUnits(VersionRange range) {
        List<Unit> units = new ArrayList<>();
        int unitIndex = 0;
        for (FiniteSplit split : splits) {
          for (int part = 0; part < Math.max(1, split.getPartCount()); part++, unitIndex++) {
            int partIndex = part;
            if (ownsUnit(unitIndex)) {
              units.add(new Unit(unitIndex, () -> listSteps(split, partIndex, columns)));
            }
          }
        }
        return units;
      }

      @Override
      public Optional<SourceVersion> pollNextVersion() {
        return Optional.empty();
      }

      @Override
      protected long getCompleteTimeMillis() {
        return System.currentTimeMillis();
      }

      @Override
      public void close() {}
    };
  }

  private List<VersionedReader.Step> listSteps(FiniteSplit split, int partIndex, int[] columns) {
    List<ByteString> descriptors =
        split.getPartCount() == 0
            ? List.of(split.getSplit())
            : table.listParts(split.getSplit(), partIndex, partIndex + 1, columns).stream()
                .map(Split::descriptor)
                .toList();
    return descriptors.stream()
        .<VersionedReader.Step>map(
            descriptor -> output -> table.readSplit(descriptor, columns, output))
        .toList();
  }
}
