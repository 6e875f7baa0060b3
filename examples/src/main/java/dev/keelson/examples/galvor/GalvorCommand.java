package dev.keelson.examples.galvor;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.client.ClientSession;
import dev.keelson.cli.client.ConnectionOptions;
import dev.keelson.cli.output.JobReport;
import dev.keelson.cli.output.OutputFormat;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code keelson galvor}. */
@Command(name = "galvor", description = "Creates the input of the example workload.")
public final class GalvorCommand implements KeelsonCommand.Extension {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Override
  public Integer call() {
    throw new ParameterException(spec.commandLine(), "Missing required subcommand: generate");
  }

  @Command(
      name = "generate",
      description =
          "Writes the input tables of nightly.sql as Parquet, or as Delta tables on S3, in a distributed job.")
  void generateInput(
      @Option(
              names = "--scans",
              required = true,
              paramLabel = "N",
              description = "The approximate row count of the scans table.")
          long scanCount,
      @Option(
              names = "--seed",
              defaultValue = "1",
              paramLabel = "N",
              description = "Each seed gives new data with the same distributions.")
          long seed,
      @Option(
              names = "--output",
              required = true,
              paramLabel = "URI",
              description = "A new directory, or s3://BUCKET/PREFIX.")
          String output,
      @Mixin ConnectionOptions connection)
      throws IOException {
    SubmitJobRequest request = GalvorJobs.createGeneratorRequest(scanCount, seed, output);
    try (ClientSession session = new ClientSession(connection, "", spec.commandLine())) {
      JobStatus job = session.followJob(session.submitJob(request), OutputFormat.ALIGNED);
      ClientSession.requireSuccess(job);
      spec.commandLine().getErr().println(JobReport.formatOutcome(job));
    }
  }
}
