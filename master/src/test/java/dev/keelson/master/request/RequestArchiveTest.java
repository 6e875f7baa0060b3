package dev.keelson.master.request;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.master.commit.CommitFixture;
import dev.keelson.master.state.RequestStore;
import dev.keelson.protocol.log.ArchivedRequests;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequestArchiveTest {
  private CommitFixture fixture;
  private ObjectStore store;
  private RequestArchive archive;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new CommitFixture(directory);
    store = fixture.connectorContext.objectStore();
    archive = new RequestArchive(fixture.context);
  }

  @Test
  void findsRequestInItsOwnObjectAndStoresOnlyLoadKeysThatWay() {
    store.writeObject(getUri("before"), createRequest("before").toByteArray());
    fixture
        .context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setArchivedRequests(ArchivedRequests.newBuilder().addRequestIds("before")));

    String loadRequestId = RequestStore.getLoadRequestId("key");
    archiveRequest(loadRequestId);
    archiveRequest("after");

    assertThat(listUris())
        .contains(getUri("before"), getUri(loadRequestId))
        .doesNotContain(getUri("after"));
    assertThat(archive.findRequest("before")).contains(createRequest("before"));
    assertThat(archive.findRequest("after")).contains(createRequest("after"));
    assertThat(new LoadKeys(fixture.context).findHolder("key")).isPresent();
  }

  @Test
  void olderLogFindsItsRequestsAfterLaterMerges() {

    archiveRequest("old");
    ByteString olderState = fixture.context.state().createSnapshot();
    for (int index = 0; index < RequestPackStore.MERGED_PACK_COUNT; index++) {
      archiveRequest("new-" + index);
      archive.mergePacks();
    }

    fixture.context.state().restoreSnapshot(olderState);

    assertThat(new RequestArchive(fixture.context).findRequest("old"))
        .contains(createRequest("old"));
  }

  @Test
  void corruptPackGivesAnUnknownOutcomeAndIsNotMerged() {

    archiveRequest("id");
    String uri = listUris().stream().filter(name -> name.endsWith(".pack")).findAny().orElseThrow();
    byte[] content = store.readObject(uri).orElseThrow();
    for (int index = 1; index < RequestPackStore.MERGED_PACK_COUNT; index++) {
      archiveRequest("other-" + index);
    }

    for (int position = 0; position < content.length; position++) {
      byte[] changedContent = content.clone();
      changedContent[position] ^= 1;
      for (byte[] corruptContent :
          List.of(Arrays.copyOf(content, position), new byte[position], changedContent)) {
        store.writeObject(uri, corruptContent);
        assertThatThrownBy(() -> new RequestArchive(fixture.context).findRequest("id"))
            .isInstanceOfSatisfying(
                RequestRefusedException.class,
                e ->
                    assertThat(e.getReason())
                        .isEqualTo(RequestRefusedException.Reason.OUTCOME_UNKNOWN))
            .hasMessageContaining(uri + " is corrupt");
      }
    }
    archive.mergePacks();

    assertThat(listUris()).contains(uri);
  }

  @Test
  void findsRequestsInEveryBlockOfAMergedPackOnS3() throws IOException {
    try (MinioServer minio = MinioServer.start();
        ObjectStores s3 = new ObjectStores(minio.getClientEnvironment())) {
      String directory = "s3://" + MinioServer.BUCKET + "/cluster";
      RequestPackStore packs = new RequestPackStore(s3, directory);
      // The UTF-8 and UTF-16 orders of these prefixes differ.
      List<ExpiredRequest> requests =
          IntStream.range(0, 1100)
              .mapToObj(
                  index -> createRequest((index % 2 == 0 ? "\uFF21" : "\uD83D\uDE00") + index))
              .toList();
      for (int index = 0; index < RequestPackStore.MERGED_PACK_COUNT; index++) {
        packs.addRequests(requests.subList(index * 100, requests.size()));
      }

      packs.mergePacks();

      List<ObjectMetadata> objects =
          s3.listObjects(directory).stream().filter(object -> object.length() > 0).toList();
      assertThat(objects).hasSize(1);
      RequestPack pack = new RequestPack(s3, objects.getFirst());
      assertThat(pack.readRequests()).toIterable().hasSameSizeAs(requests);
      for (ExpiredRequest request : requests) {
        assertThat(pack.findRequest(request.getRequestId())).contains(request);
      }
      assertThat(packs.findRequest("\uFF210")).contains(requests.getFirst());
      assertThat(packs.findRequest("a")).isEmpty();
      assertThat(packs.findRequest("\uFF211")).isEmpty();
    }
  }

  private void archiveRequest(String requestId) {
    RequestStore requests = fixture.context.state().getRequests();
    StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
    requests.writeSnapshot(snapshot);
    requests.restoreSnapshot(snapshot.addExpiredRequests(createRequest(requestId)).build());
    archive.archiveRequests();
    assertThat(requests.findExpiredRequest(requestId)).isEmpty();
  }

  private static ExpiredRequest createRequest(String requestId) {
    return ExpiredRequest.newBuilder()
        .setRequestId(requestId)
        .setJobId("job")
        .setOutcome(JobOutcome.SUCCEEDED)
        .build();
  }

  private String getUri(String requestId) {
    return RequestArchive.getUri(fixture.context.getClusterDirectory(), requestId);
  }

  private List<String> listUris() {
    return store.listObjects(fixture.context.getClusterDirectory()).stream()
        .map(ObjectMetadata::uri)
        .toList();
  }
}
