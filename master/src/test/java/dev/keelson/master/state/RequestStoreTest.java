package dev.keelson.master.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.log.ArchivedRequests;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.protocol.log.Submission;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RequestStoreTest {
  private RequestStore requests = new RequestStore();

  @Test
  void queriesEvictOnlyTheIdsOfOtherQueries() {
    JobRecord.Builder job = createQuery("nightly").toBuilder();
    job.getSubmissionBuilder().addSinksBuilder();
    requests.addExpiredJob(job.build());

    for (int index = 0; index <= RequestStore.MAX_QUERY_COUNT; index++) {
      requests.addExpiredJob(createQuery("query-" + index));
    }
    restoreFromSnapshot();

    assertThat(requests.findExpiredRequest("query-0")).isEmpty();
    assertThat(requests.findExpiredRequest("query-1")).isPresent();
    assertThat(requests.findExpiredRequest("nightly")).isPresent();
    assertThat(requests.listUnarchivedRequests(10))
        .extracting(ExpiredRequest::getRequestId)
        .containsExactly("nightly");
  }

  @Test
  void evictedRefusalStillFencesEarlierAttempts() {
    refuseRequest("nightly");
    long laterGeneration = requests.getGeneration();
    for (int index = 1; index < Refusals.MAX_COUNT; index++) {
      refuseRequest("query-" + index);
    }
    restoreFromSnapshot();

    refuseRequest("query-0");

    assertThat(restoreFromSnapshot().getRefusals().getGenerationsByRequestIdMap())
        .hasSize(Refusals.MAX_COUNT)
        .doesNotContainKey("nightly");
    assertThat(requests.isStale("nightly", 0)).isTrue();
    assertThat(requests.isStale("nightly", RequestStore.UNKNOWN_GENERATION)).isTrue();
    assertThat(requests.isStale("new", RequestStore.UNKNOWN_GENERATION)).isFalse();
    assertThat(requests.isStale("nightly", laterGeneration)).isFalse();
    assertThat(requests.isStale("nightly", requests.getGeneration() + 1)).isTrue();
  }

  @Test
  void filterMatchesEveryArchivedIdAndAlmostNoOther() {
    List<String> archivedIds =
        IntStream.range(0, 100_000).mapToObj(index -> "old-" + index).toList();
    requests.applyRecord(
        LogRecord.newBuilder()
            .setArchivedRequests(ArchivedRequests.newBuilder().addAllRequestIds(archivedIds))
            .build());
    restoreFromSnapshot();

    assertThat(archivedIds).allMatch(requests::mayBeArchived);
    assertThat(IntStream.range(0, 100_000).filter(index -> requests.mayBeArchived("new-" + index)))
        .hasSizeLessThan(3);
  }

  /** Known issue L33. */
  @Test
  void filterMatchesFortyPercentOfNewIdsAfterThreeMillionArchivedOnes() {
    RequestIdFilter filter = new RequestIdFilter(ByteString.EMPTY);

    IntStream.range(0, 3_000_000).forEach(index -> filter.addId("old-" + index));

    assertThat(
            IntStream.range(0, 10_000).filter(index -> filter.mayContainId("new-" + index)).count())
        .isBetween(3_800L, 4_200L);
  }

  private void refuseRequest(String requestId) {
    requests.applyRecord(LogRecord.newBuilder().setRefusedRequestId(requestId).build());
  }

  private StateSnapshot restoreFromSnapshot() {
    StateSnapshot.Builder snapshot = StateSnapshot.newBuilder();
    requests.writeSnapshot(snapshot);
    requests = new RequestStore();
    requests.restoreSnapshot(snapshot.build());
    return snapshot.build();
  }

  private static JobRecord createQuery(String requestId) {
    return JobRecord.newBuilder()
        .setSubmission(Submission.newBuilder().setRequestId(requestId))
        .build();
  }
}
