package dev.keelson.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.keelson.columnar.VectorWarmUp;
import dev.keelson.formats.io.BufferPool;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.Random;
import jdk.incubator.vector.ByteVector;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs in a new JVM, since the vector size is fixed at startup. */
class VectorSnappyDecoderTest {
  @ParameterizedTest
  @ValueSource(ints = {32, 64})
  void completesWarmUpAndDecodesWithVectorSize(int vectorBytes) throws Exception {
    assumeTrue(ByteVector.SPECIES_PREFERRED.length() >= vectorBytes);
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Xmx128m",
                "-XX:MaxVectorSize=" + vectorBytes,
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                DecoderProcess.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
  }

  static final class DecoderProcess {
    private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(60);

    private DecoderProcess() {}

    static void main() throws InterruptedException {
      VectorWarmUp warmUp = new VectorWarmUp(1, 256, VectorSnappyDecoder::createSampleCall);
      long startNanos = System.nanoTime();
      while (!warmUp.isReady(1)) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .as("time until the sample call no longer allocates")
            .isLessThan(WARM_UP_TIMEOUT);
        Thread.sleep(10);
      }
      Random random = new Random(5);
      for (int iteration = 0; iteration < 300; iteration++) {
        byte[] original = SnappyDecoderTest.createData(random, random.nextInt(20_000));
        byte[] block = SnappyDecoderTest.compress(original);
        byte[] input = Arrays.copyOf(block, block.length + BufferPool.PADDING_BYTES);
        byte[] output =
            new byte[original.length + SnappyDecoder.SCRATCH_BYTES + BufferPool.PADDING_BYTES];
        int length =
            SnappyDecoder.decompressBlock(input, 0, block.length, output, original.length, true);

        assertThat(Arrays.mismatch(Arrays.copyOf(output, length), original)).isEqualTo(-1);
      }
    }
  }
}
