package dev.keelson.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.GuardedObjectStore;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.storage.StorageMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class StorageCheckTest {
  @TempDir Path directory;

  @Test
  void workerWithoutTheStorageMountStopsBeforeItRegisters() throws IOException {
    try (TestWorkers workers = new TestWorkers(directory, 0)) {
      Files.move(directory.resolve("storage"), directory.resolve("volume"));
      Files.createDirectory(directory.resolve("storage"));

      workers.startWorker(0);

      assertThatThrownBy(() -> workers.getWorker(0).getTermination().get())
          .hasMessageContaining("storage-id does not exist");
      assertThat(workers.getWorker(0).isRegistered()).isFalse();
      assertThat(directory.resolve("storage")).isEmptyDirectory();
    }
  }

  @Test
  void workerStopsIfTheLeadersPathIsAnotherDirectory() throws IOException {
    try (TestWorkers workers = new TestWorkers(directory, 0)) {
      workers.leader.setStorageUri(ObjectUris.toUri(directory.resolve("other")));

      workers.startWorker(0);

      assertThatThrownBy(() -> workers.getWorker(0).getTermination().get())
          .hasMessageContaining("expected the leader's storage");
    }
  }

  @Test
  void workerRegistersIfTheLeadersPathIsALinkToItsStorage() throws IOException {
    try (TestWorkers workers = new TestWorkers(directory, 0)) {
      Path link = Files.createSymbolicLink(directory.resolve("link"), directory.resolve("storage"));
      workers.leader.setStorageUri(ObjectUris.toUri(link));

      workers.startWorker(0);

      assertThat(workers.waitForRegistration(workers.leader, 0).hasWorker()).isTrue();
      assertThat(workers.getWorker(0).getTermination()).isNotDone();
    }
  }

  @Test
  void unmountingAVerifiedStorageIsAnOutage() throws IOException {
    Path storage = directory.resolve("storage");
    CompletableFuture<Void> termination = new CompletableFuture<>();
    try (ObjectStores stores = new ObjectStores(Map.of())) {
      StorageMarker marker =
          new StorageMarker(stores, ObjectUris.toUri(storage), "cluster", termination);
      marker.writeIfAbsent("id");
      ObjectStore store = new GuardedObjectStore(stores, _ -> marker.verifyStorageId("id"));
      String uri = ObjectUris.toUri(storage.resolve("state"));
      store.writeObject(uri, new byte[1]);
      Files.move(storage, directory.resolve("volume"));

      assertThatThrownBy(() -> store.writeObject(uri, new byte[2]))
          .isInstanceOfSatisfying(
              KeelsonException.class,
              error -> assertThat(error.getErrorCode()).isEqualTo(ErrorCode.SERVICE_UNAVAILABLE));

      Files.move(directory.resolve("volume"), storage);
      assertThat(store.readObject(uri).orElseThrow()).hasSize(1);
      assertThat(termination).isNotDone();
    }
  }
}
