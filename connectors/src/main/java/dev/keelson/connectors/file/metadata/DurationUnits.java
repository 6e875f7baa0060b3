package dev.keelson.connectors.file.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.ExpectedUnits;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;

/** Keeps a scan from mixing durations that its files store as integers of different units. */
public final class DurationUnits {
  private static final int SAMPLED_FILE_COUNT = 3;

  private DurationUnits() {}

  /** Returns the units that a sample of a scan's {@code files} has for its {@code columns}. */
  public static ExpectedUnits sampleUnits(
      FileFormat format, List<DataFile> files, List<Field> columns) {
    ExpectedUnits.Builder expected = ExpectedUnits.newBuilder();
    ParallelRequests.mapInParallel(
            FileListing.selectSample(files, SAMPLED_FILE_COUNT),
            file -> format.readDurationUnits(file.object(), columns))
        .forEach(expected::putAllUnitsByColumn);
    return expected.build();
  }

  /** Throws if {@code file} has another unit than the sample, and warns if the sample has none. */
  public static void verifyUnits(
      FileFormat format, ObjectMetadata file, List<Field> columns, ExpectedUnits expected) {
    format
        .readDurationUnits(file, columns)
        .forEach(
            (column, unit) -> {
              String expectedUnit = expected.getUnitsByColumnOrDefault(column, "");
              if (expectedUnit.isEmpty()) {
                ReaderWarnings.reportWarning(
                    "Column %s is a duration in %s in only some files, and is read as the stored integers; check that all files have this unit"
                        .formatted(column, unit));
              } else if (!expectedUnit.equals(unit)) {
                throw new KeelsonException(
                    ErrorCode.SCHEMA_MISMATCH,
                    "Column %s is a duration in %s in file %s, and in %s in another file; read the files of each unit as a table of their own"
                        .formatted(column, unit, file.uri(), expectedUnit));
              }
            });
  }
}
