package dev.keelson.spi.option;

import static dev.keelson.spi.option.JobKind.ANY;
import static dev.keelson.spi.option.JobOption.declareOption;
import static dev.keelson.spi.option.OptionParser.createIntegerParser;
import static dev.keelson.spi.option.OptionParser.createListParser;

import java.util.List;
import java.util.Optional;

/** The options of both batch and stream jobs. */
public final class CommonOptions {
  public static final JobOption<Integer> WEIGHT =
      declareOption("job.weight", ANY, createIntegerParser(1, 1000), 1);

  /** The resource group, which the masters' options define. */
  public static final JobOption<Optional<String>> GROUP =
      declareOption("job.group", ANY, OptionParser.createTextParser("the name of a resource group"))
          .markTuning();

  public static final JobOption<List<String>> LOCATION_VARIABLES =
      declareOption(
              "job.location-variables",
              ANY,
              createListParser("names of environment variables"),
              List.of())
          .markTuning();

  /** The session's schema: the script starts as if with USE. */
  public static final JobOption<Optional<String>> SCHEMA =
      declareOption("sql.schema", ANY, OptionParser.createTextParser("the name of a schema"));

  public static final JobOption<SqlDialect> DIALECT =
      declareOption(
          "sql.dialect", ANY, OptionParser.createEnumParser(SqlDialect.class), SqlDialect.KEELSON);

  /** The session's time zone in Trino's dialect. */
  public static final JobOption<Optional<String>> TIME_ZONE =
      declareOption("sql.time-zone", ANY, OptionParser.createTextParser("a time zone"));

  /** Names the job in its status and labels its metrics. */
  public static final JobOption<Optional<String>> NAME =
      declareOption("pipeline.name", ANY, OptionParser.createLabelParser()).markTuning();

  private CommonOptions() {}
}
