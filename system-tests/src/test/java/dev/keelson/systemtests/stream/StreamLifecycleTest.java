package dev.keelson.systemtests.stream;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Edits of running jobs, Delta tables as streams and materialized views, on real processes and
 * under node faults.
 */
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class StreamLifecycleTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("keelson.fuzz.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("keelson.fuzz.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsTotalsExactThroughRandomEdits(long seed) throws Exception {
    new EditScenario(cluster, seed).runEdits(Integer.getInteger("keelson.test.edits", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void billsExactTotalsAtChangingTariffs(long seed) throws Exception {
    Random random = new Random(seed);
    try (BillingInputs inputs = new BillingInputs(random)) {
      new BillingScenario(cluster, inputs, random).runJobs();
    }
  }
}
