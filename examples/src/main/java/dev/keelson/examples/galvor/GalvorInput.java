package dev.keelson.examples.galvor;

import dev.keelson.api.client.SubmitJobRequest;
import java.util.HashMap;
import java.util.Map;

/** The five input tables of the nightly job. */
public sealed interface GalvorInput {
  /** Returns a request for {@code script}, which declares input tables as nightly.sql does. */
  SubmitJobRequest createRequest(String script, Map<String, String> options);

  default SubmitJobRequest createNightlyRequest(String outputUri, Map<String, String> jobOptions) {
    Map<String, String> options = new HashMap<>(jobOptions);
    options.put("output", outputUri);
    return createRequest(GalvorJobs.readScript("nightly.sql"), options);
  }

  /** The tables that the generator has written to the directory {@code uri}. */
  record Stored(String uri) implements GalvorInput {
    @Override
    public SubmitJobRequest createRequest(String script, Map<String, String> options) {
      Map<String, String> allOptions = new HashMap<>(options);
      allOptions.put("input", uri);
      return SubmitJobRequest.forScript(GalvorJobs.adaptToStorage(script, uri))
          .withOptions(allOptions);
    }
  }

  /**
   * The generator's queries as views, which each job computes in its scans. They have the rows of a
   * stored input with the same parameters, and need no storage.
   */
  record Computed(long scanCount, long seed) implements GalvorInput {
    private static final String FILE_TABLE =
        "CREATE TABLE (\\w+) WITH \\('connector' = 'filesystem'[^)]*\\)";

    /** Separates the generator's parameters from those of the script, which may have a seed too. */
    private static final String PARAMETER_PREFIX = "generator_";

    @Override
    public SubmitJobRequest createRequest(String script, Map<String, String> options) {
      String views = GalvorJobs.readScript("generate.sql").replaceAll(FILE_TABLE, "CREATE VIEW $1");
      Map<String, String> allOptions = new HashMap<>(options);
      GalvorJobs.computeGeneratorParameters(scanCount, seed)
          .forEach((name, value) -> allOptions.put(PARAMETER_PREFIX + name, value));
      return SubmitJobRequest.forScript(
              views.replaceAll("(?m)^--.*\n", "").replace("${", "${" + PARAMETER_PREFIX)
                  + script.replaceAll(FILE_TABLE + ";\n", ""))
          .withOptions(allOptions);
    }
  }
}
