package dev.keelson.storage.spool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class UploadSpoolTest {
  private static final int BLOCK_BYTES = UploadSpool.BLOCK_BYTES;

  private final Map<String, byte[]> objects = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> storeAvailability = new CompletableFuture<>();
  private final Semaphore closedUploads = new Semaphore(0);
  private final ObjectStore store =
      (ObjectStore)
          Proxy.newProxyInstance(
              getClass().getClassLoader(),
              new Class<?>[] {ObjectStore.class},
              (_, _, arguments) -> new BlockingUpload((String) arguments[0]));

  @TempDir Path directory;

  /** The tasks have more open files than the spool has transfers. */
  @ParameterizedTest
  @CsvSource({"0, 0, .", "3, 0, .", "0, 5, .", "3, 1000, .", "1000, 0, .", "3, 1000, missing"})
  void storesEachFileWithinAnyLimits(int memoryBlockCount, int diskBlockCount, String path) {
    storeAvailability.complete(null);
    UploadSpool spool = createSpool(directory.resolve(path), memoryBlockCount, diskBlockCount);

    BackgroundThreads.mapConcurrently(
        "task", 4, LongStream.range(0, 12).boxed().toList(), seed -> writeRandomFiles(spool, seed));

    assertThat(spool.memoryBlocks.availablePermits()).isEqualTo(memoryBlockCount);
    assertThat(spool.getDiskBytes()).isZero();
    assertThat(directory).isEmptyDirectory();
  }

  private int writeRandomFiles(UploadSpool spool, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<ObjectUpload> files = new ArrayList<>();
    List<ByteArrayOutputStream> contents = new ArrayList<>();
    try (DeferredUploads uploads = spool.createUploads(true)) {
      for (int index = 0; index < 6; index++) {
        files.add(uploads.createUpload(store, "s3://b/%d-%d".formatted(seed, index)));
        contents.add(new ByteArrayOutputStream());
      }
      for (int step = random.nextInt(60); step > 0; step--) {
        int index = random.nextInt(files.size());
        byte[] bytes = new byte[random.nextBoolean() ? BLOCK_BYTES : random.nextInt(300_000)];
        random.nextBytes(bytes);
        files.get(index).write(bytes, 0, bytes.length);
        contents.get(index).writeBytes(bytes);
      }
      for (int index = 0; index < files.size(); index++) {
        assertThat(files.get(index).complete().length()).isEqualTo(contents.get(index).size());
        files.get(index).close();
      }
      uploads.awaitUploads();
    }
    for (int index = 0; index < files.size(); index++) {
      assertThat(objects.get("s3://b/%d-%d".formatted(seed, index)))
          .isEqualTo(contents.get(index).toByteArray());
    }
    return files.size();
  }

  @Test
  void writerDoesNotWaitForTheStore() {
    UploadSpool spool = createSpool(directory, 2, 100);
    DeferredUploads uploads = spool.createUploads(true);
    for (int index = 0; index < 10; index++) {
      writeFile(uploads, "s3://b/" + index, 5);
    }
    assertThat(uploads.hasPendingUploads()).isTrue();
    assertThat(spool.getDiskBytes()).isPositive();

    storeAvailability.complete(null);
    uploads.awaitUploads();

    assertThat(objects).hasSize(10);
    assertThat(uploads.hasPendingUploads()).isFalse();
  }

  @Test
  void failureOfATransferReachesItsTask() {
    DeferredUploads uploads = createSpool(directory, 2, 100).createUploads(true);
    writeFile(uploads, "s3://b/first", 5);

    storeAvailability.completeExceptionally(new IllegalStateException("access denied"));

    assertThatThrownBy(uploads::awaitUploads).hasMessage("access denied");
    assertThatThrownBy(uploads::hasPendingUploads).hasMessage("access denied");
    assertThatThrownBy(
            () -> writeFile(createSpool(directory, 0, 0).createUploads(false), "s3://b/second", 5))
        .hasMessage("access denied");
    assertThat(objects).isEmpty();
  }

  @Test
  void cancellationStoresNoPartOfAFile() throws InterruptedException {
    UploadSpool spool = createSpool(directory, 2, 100);
    storeAvailability.complete(null);
    try (DeferredUploads uploads = spool.createUploads(true)) {
      uploads.createUpload(store, "s3://b/open").write(new byte[BLOCK_BYTES], 0, BLOCK_BYTES);
      while (spool.getProgressCount() == 0) {
        Thread.sleep(1);
      }
    }

    closedUploads.acquire();

    assertThat(objects).isEmpty();
  }

  @Test
  void cancellationFreesTheSpool() {
    UploadSpool spool = createSpool(directory, 2, 100);
    int fileLimit = spool.completedFiles.availablePermits();
    try (DeferredUploads uploads = spool.createUploads(true)) {
      for (int index = 0; index < 10; index++) {
        writeFile(uploads, "s3://b/" + index, 5);
      }
    }

    assertThat(spool.getDiskBytes()).isZero();
    assertThat(spool.memoryBlocks.availablePermits()).isEqualTo(2);
    assertThat(spool.completedFiles.availablePermits()).isEqualTo(fileLimit);
  }

  private static UploadSpool createSpool(Path path, long memoryBlockCount, long diskBlockCount) {
    return new UploadSpool(path, 1, memoryBlockCount * BLOCK_BYTES, diskBlockCount * BLOCK_BYTES);
  }

  private void writeFile(DeferredUploads uploads, String uri, int blockCount) {
    try (ObjectUpload upload = uploads.createUpload(store, uri)) {
      upload.write(new byte[blockCount * BLOCK_BYTES], 0, blockCount * BLOCK_BYTES);
      upload.completeUniqueName();
    }
  }

  /** Accepts content only once the store is available. */
  private final class BlockingUpload extends ObjectUpload {
    private final String uri;
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();

    BlockingUpload(String uri) {
      this.uri = uri;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      BackgroundThreads.getResult(storeAvailability);
      content.write(bytes, offset, length);
    }

    @Override
    public ObjectMetadata complete() {
      objects.put(uri, content.toByteArray());
      return new ObjectMetadata(uri, content.size(), "1");
    }

    @Override
    public boolean completeIfAbsent() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
      closedUploads.release();
    }
  }
}
