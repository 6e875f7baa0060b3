package dev.keelson.connectors.delta.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.schema.StoredRules;
import dev.keelson.connectors.delta.schema.WriteFormats;
import dev.keelson.connectors.delta.write.DeltaWriterFactory;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.protocol.connector.DeltaWriteFormat;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.SinkCommit;

/**
 * Refuses the writes of a job whose table has, since the job's planning, come to need other ones.
 */
final class PlannedFormatCheck {
  private PlannedFormatCheck() {}

  /** {@code writers} and {@code metadata} are those of the table after {@code commit}. */
  static void checkWrites(DeltaWriterFactory writers, DeltaMetadata metadata, SinkCommit commit) {
    DeltaTarget target = writers.target();
    DeltaWriteFormat format = writers.format();
    DeltaWriteFormat plannedFormat = WriteFormats.getPlannedFormat(target);
    if (target.mode() == Mode.ROW_CHANGES) {
      if (format.getHasChangeData() && !plannedFormat.getHasChangeData()) {
        throw createError(target, "its change data feed was enabled");
      }
      if (!format.getHasDeletionVectors() && plannedFormat.getHasDeletionVectors()) {
        throw createError(target, "its deletion vectors were disabled");
      }
    }
    // The committer writes the files of an upsert itself.
    boolean addsRows = target.mode() == Mode.UPSERT;
    if (!addsRows) {
      long storedNamesHash = WriteFormats.hashStoredNames(format, target.layout().columns());
      for (StagedFile file :
          StagedFiles.parseFiles(commit.pendingWrites(), StagedFile.Content.TABLE_ROWS)) {
        addsRows |= !file.getHasRemainingRows();
        if (!file.getHasRemainingRows() && file.getStoredNamesHash() != storedNamesHash) {
          throw createError(target, "a column that the job writes was renamed or replaced");
        }
      }
    }
    if (addsRows) {
      new StoredRules(target.tableUri(), metadata).checkEnforced(target.definition().getTable());
    }
  }

  private static KeelsonException createError(DeltaTarget target, String change) {
    return new KeelsonException(
        ErrorCode.SINK_CONFLICT,
        "The job's files do not fit %s, because %s after the job's submission; run the job again"
            .formatted(target.getDisplayName(), change));
  }
}
