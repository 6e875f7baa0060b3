package dev.keelson.connectors.table.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.table.format.TableMetadata;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.StoredNameHashes;
import dev.keelson.connectors.table.write.FileWriterFactory;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.SinkCommit;

/**
 * Refuses the writes of a job whose table has, since the job's planning, come to need other ones.
 */
final class PlannedFormatCheck {
  private PlannedFormatCheck() {}

  /** {@code writers} and {@code metadata} are those of the table after {@code commit}. */
  static void checkWrites(FileWriterFactory writers, TableMetadata metadata, SinkCommit commit) {
    TableTarget target = writers.target();
    TableWriteFormat format = writers.format();
    TableWriteFormat plannedFormat = target.getPlannedFormat();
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
      long storedNamesHash = StoredNameHashes.computeHash(format, target.layout().columns());
      for (StagedFile file :
          StagedFiles.parseFiles(commit.pendingWrites(), StagedFile.Content.TABLE_ROWS)) {
        addsRows |= !file.getHasRemainingRows();
        if (!file.getHasRemainingRows() && file.getStoredNamesHash() != storedNamesHash) {
          throw createError(
              target,
              (format.getMatchesFieldIds() ? "its partitioning was changed, or " : "")
                  + "a column that the job writes was renamed or replaced");
        }
      }
    }
    if (addsRows) {
      metadata.checkRulesEnforced(target.definition().getTable());
    }
  }

  private static KeelsonException createError(TableTarget target, String change) {
    return new KeelsonException(
        ErrorCode.SINK_CONFLICT,
        "The job's files do not fit %s, because %s after the job's submission; run the job again"
            .formatted(target.getDisplayName(), change));
  }
}
