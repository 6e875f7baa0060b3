package dev.keelson.connectors.write;

import static dev.keelson.connectors.TestTables.assertFailure;

import com.google.common.reflect.Reflection;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStore;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(30)
class StagedContentTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsFailureOfBackgroundUploadBeforeItsWriteIsCommitted(boolean hasLaterFile) {
    CountDownLatch uploadGate = new CountDownLatch(1);
    AtomicInteger uploadCount = new AtomicInteger();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (_, _, _) -> {
              uploadGate.await();
              if (uploadCount.getAndIncrement() == 0) {
                throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "first upload");
              }
              return null;
            });
    StagedContent content =
        new StagedContent(new ConnectorContext(store, "file:///storage", Map.of()), "job", "task");

    stageFile(content);
    uploadGate.countDown();

    assertFailure(
        ErrorCode.SERVICE_UNAVAILABLE,
        () -> {
          if (hasLaterFile) {
            stageFile(content);
          }
          content.takeWrites();
        },
        "first upload");
  }

  private static void stageFile(StagedContent content) {
    content
        .getOutput()
        .write(new byte[StagedContent.MAX_FILE_BYTES], 0, StagedContent.MAX_FILE_BYTES);
    content.finishWrite();
  }
}
