package dev.keelson.spi.option;

import static dev.keelson.spi.option.JobKind.STREAM;
import static dev.keelson.spi.option.JobOption.declareOption;
import static dev.keelson.spi.option.OptionParser.BOOLEAN;
import static dev.keelson.spi.option.OptionParser.TIMESTAMP_MICROS;
import static dev.keelson.spi.option.OptionParser.createEnumParser;
import static dev.keelson.spi.option.OptionParser.createListParser;

import java.util.List;
import java.util.Optional;

/** The options with which a stream job resumes another job's checkpoint. */
public final class ResumeOptions {
  /** Whether the job reads its bounded tables again; UNCHANGED also verifies their rows. */
  public enum ReloadMode {
    TRUE,
    FALSE,
    UNCHANGED
  }

  public static final JobOption<ReloadMode> RELOAD_TABLES =
      declareOption(
              "stream.resume.reload-tables",
              STREAM,
              createEnumParser(ReloadMode.class),
              ReloadMode.FALSE)
          .markTuning();

  public static final JobOption<Boolean> ALLOW_STALE_ROWS =
      declareOption("stream.resume.allow-stale-rows", STREAM, BOOLEAN, false).markTuning();

  /** Accepts an edit that adds aggregates or sinks, which start at the resumed checkpoint. */
  public static final JobOption<Boolean> ALLOW_NEW_STATE =
      declareOption("stream.resume.allow-new-state", STREAM, BOOLEAN, false).markTuning();

  /** Accepts an edit that removes aggregates or sinks. */
  public static final JobOption<Boolean> ALLOW_DROPPED_STATE =
      declareOption("stream.resume.allow-dropped-state", STREAM, BOOLEAN, false).markTuning();

  /** Accepts an edit in which an aggregate keeps its total and gets another formula. */
  public static final JobOption<Boolean> ALLOW_CHANGED_INPUT =
      declareOption("stream.resume.allow-changed-input", STREAM, BOOLEAN, false).markTuning();

  /** Accepts the late versions of a temporal join up to this time. Joined rows stay as they are. */
  public static final JobOption<Optional<Long>> ACCEPT_LATE_VERSIONS_UNTIL =
      declareOption("stream.resume.accept-late-versions-until", STREAM, TIMESTAMP_MICROS)
          .markTuning();

  public static final JobOption<Optional<Long>> LAST_FINAL_TIME =
      declareOption("stream.resume.last-final-time", STREAM, TIMESTAMP_MICROS).markTuning();

  /** The ids of the changes of an upgrade that the job may continue with; see docs/upgrading.md. */
  public static final JobOption<List<String>> ACCEPT_CHANGES =
      declareOption(
              "stream.resume.accept-changes", STREAM, createListParser("change ids"), List.of())
          .markTuning();

  private ResumeOptions() {}
}
