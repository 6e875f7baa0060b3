package dev.keelson.master.leader;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.planning.PlanningSupervisor;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.log.LargePlanning;
import dev.keelson.protocol.log.LogRecord;
import java.util.function.BooleanSupplier;

/**
 * The client of a submission that is being planned. If planning exhausted a leader's heap in spite
 * of its budget, the client's automatic retry would do the same to each next leader. The log
 * therefore records a submission as soon as it takes much memory.
 */
record SubmissionRequester(
    LeaderContext context,
    UserIdentity user,
    String requestId,
    long requestDigest,
    String groupName,
    BooleanSupplier isClientDisconnected)
    implements PlanningSupervisor.Requester {
  @Override
  public String getQueueName() {
    return groupName;
  }

  @Override
  public boolean isDisconnected() {
    return isClientDisconnected.getAsBoolean();
  }

  @Override
  public void handleLargeHeapUse() {
    LargePlanning.Builder planning =
        LargePlanning.newBuilder()
            .setRequestId(requestId)
            .setRequestDigest(requestDigest)
            .setEpoch(getEpoch());
    context.log().startAppend(LogRecord.newBuilder().setLargePlanning(planning));
  }

  void refuseRetryAfterLeaderFailure() {
    for (LargePlanning planning : context.state().getRequests().listLargePlannings()) {
      if (planning.getRequestId().equals(requestId)
          && planning.getRequestDigest() == requestDigest
          && planning.getEpoch() < getEpoch()) {
        throw new KeelsonException(
            ErrorCode.LIMIT_EXCEEDED,
            "Planning request '%s' took a large part of an earlier leader's memory and created no job. To try again, use another request id"
                .formatted(requestId));
      }
    }
  }

  private long getEpoch() {
    return context.state().getCluster().getLeader().getEpoch();
  }
}
