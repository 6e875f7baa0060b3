package dev.keelson.master.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObservedObjectStoreTest {
  @Test
  void listingReadsTheTargetsOfItsLinks(@TempDir Path directory) throws IOException {
    Path ledger = Files.createDirectory(directory.resolve("ledger"));
    Path debits = Files.createDirectory(directory.resolve("debits"));
    Files.createSymbolicLink(ledger.resolve("side=debit"), debits);
    Files.createSymbolicLink(debits.resolve("today"), Path.of("../unpublished"));
    Files.createSymbolicLink(ledger.resolve("cycle"), Path.of("cycle"));
    List<String> readUris = new ArrayList<>();

    new ObservedObjectStore(new ObjectStores(Map.of()), readUris::add)
        .listObjects(ObjectUris.toUri(ledger));

    assertThat(readUris)
        .map(ObjectUris::getFileName)
        .containsExactly("ledger", "debits", "unpublished");
  }
}
