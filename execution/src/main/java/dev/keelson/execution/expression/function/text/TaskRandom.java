package dev.keelson.execution.expression.function.text;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * The source of RAND and UUID. A batch task draws the same values in each run, so a rerun can
 * replace a lost output without restarting its readers. Other threads draw unseeded values.
 */
public final class TaskRandom {
  private static final ScopedValue<TaskRandom> CURRENT = ScopedValue.newInstance();

  private final SecureRandom secureGenerator;
  private final RandomGenerator fastGenerator;

  private TaskRandom(byte[] seed) {
    try {
      // Unlike the default algorithm, this one depends only on a seed that precedes its first use.
      secureGenerator = SecureRandom.getInstance("SHA1PRNG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK does not provide SHA1PRNG", e);
    }
    secureGenerator.setSeed(seed);
    fastGenerator = new SplittableRandom(secureGenerator.nextLong());
  }

  /**
   * Runs {@code task} with the values of its seed, or with unseeded ones if {@code jobSeed} is
   * empty.
   */
  public static void runTask(ByteString jobSeed, int stageId, int taskIndex, Runnable task) {
    if (jobSeed.isEmpty()) {
      task.run();
      return;
    }
    byte[] seed =
        ByteBuffer.allocate(jobSeed.size() + 2 * Integer.BYTES)
            .put(jobSeed.toByteArray())
            .putInt(stageId)
            .putInt(taskIndex)
            .array();
    ScopedValue.where(CURRENT, new TaskRandom(seed)).run(task);
  }

  static RandomGenerator getGenerator() {
    return CURRENT.isBound() ? CURRENT.get().fastGenerator : ThreadLocalRandom.current();
  }

  static UUID drawUuid() {
    if (!CURRENT.isBound()) {
      return UUID.randomUUID();
    }
    SecureRandom generator = CURRENT.get().secureGenerator;
    // The fixed bits are version 4 and the standard variant.
    return new UUID(
        (generator.nextLong() & ~0xf000L) | 0x4000, (generator.nextLong() >>> 2) | Long.MIN_VALUE);
  }
}
