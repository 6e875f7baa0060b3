package dev.keelson.connectors.file.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.storage.ObjectStores;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class DirectoryScannerS3Test extends ScannerTestBase {
  @Override
  String getDirectoryUri() {
    return "s3://" + MinioServer.BUCKET + "/events";
  }

  @Test
  void continuesMovedAndExtendedObjectsOnlyOnRequest() throws IOException {
    try (MinioServer server = MinioServer.start();
        ObjectStores s3Store = new ObjectStores(server.getClientEnvironment())) {
      store = s3Store;
      String text = createEvents(100);
      // A client repeats an upload whose response it has not received.
      for (int attemptCount = 0; attemptCount < 2; attemptCount++) {
        writeObject("a.json", text);
        scanDirectory();
      }
      writeObject("done/a.json", text);
      writeObject("a.json", createEvents(1));
      assertEveryRestartFails("done/a.json repeats text that was read from a.json");

      policy = RepeatedTextPolicy.SKIP;
      scanDirectory();
      writeObject("done/a.json", text + createEvents(1));
      scanPastTimeouts();
      assertEachEventReadOnce();
      assertThat(store.listObjects(getDirectoryUri()))
          .allMatch(object -> object.modificationTimeMillis() > 0);
    }
  }

  private void writeObject(String name, String text) {
    store.writeObject(getDirectoryUri() + "/" + name, text.getBytes(UTF_8));
  }
}
