package dev.keelson.master.leader;

import com.google.common.base.Ascii;
import dev.keelson.api.client.JobSamples;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.ObservationStore;
import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.JobSample;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Observations;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records worker events and job figures, and logs them in batches for the next leader. Thread-safe.
 */
final class ClusterTimeline {
  private static final Logger logger = LoggerFactory.getLogger(ClusterTimeline.class);
  private static final long MAX_SAMPLE_DELAY_MILLIS = 3000;
  // With these, a batch is far below the size limit of a record.
  private static final int MAX_BATCH_SIZE = 500;
  private static final int MAX_MESSAGE_LENGTH = 600;

  private final DecisionLog log;
  // Includes the observations that are not applied yet.
  private final ObservationStore store = new ObservationStore();
  private final Observations.Builder batch = Observations.newBuilder();

  ClusterTimeline(LeaderContext context) {
    log = context.log();
    store.addObservations(context.state().getObservations().getObservations());
  }

  synchronized void addEntry(long timeMillis, String level, String message) {
    logger.info(message);
    JobEvent event =
        JobEvent.newBuilder()
            .setTimeMillis(timeMillis)
            .setLevel(level)
            .setMessage(Ascii.truncate(message, MAX_MESSAGE_LENGTH, "..."))
            .build();
    store.addEvent(event);
    if (batch.addEvents(event).getEventsCount() == MAX_BATCH_SIZE) {
      logBatch();
    }
  }

  synchronized void addSample(String jobId, long timeMillis, JobSummary summary) {
    JobSample.Builder sample =
        JobSample.newBuilder()
            .setJobId(jobId)
            .setTimeMillis(timeMillis)
            .setProgress((float) summary.progress())
            .setRecomputedTaskSeconds((float) summary.tasks().recomputedTaskSeconds())
            .setLostTaskSeconds((float) summary.tasks().lostTaskSeconds());
    if (summary.stream() instanceof StreamStatus stream) {
      if (!stream.unknownFields().contains("eventsPerSecond")) {
        sample.setEventsPerSecond(stream.eventsPerSecond());
      }
      if (!stream.unknownFields().contains("lagMillis")) {
        sample.setLagMillis(stream.lagMillis());
      }
      if (!stream.unknownFields().contains("checkpointDurationMillis")) {
        sample.setCheckpointDurationMillis(stream.checkpointDurationMillis());
      }
    }
    store.addSample(sample.build());
    if (batch.addSamples(sample).getSamplesCount() == MAX_BATCH_SIZE) {
      logBatch();
    }
  }

  synchronized void logDueBatch(long nowMillis) {
    if (batch.getEventsCount() > 0
        || (batch.getSamplesCount() > 0
            && nowMillis - batch.getSamples(0).getTimeMillis() >= MAX_SAMPLE_DELAY_MILLIS)) {
      logBatch();
    }
  }

  private void logBatch() {
    log.startAppend(LogRecord.newBuilder().setObservations(batch));
    batch.clear();
  }

  List<JobEvent> listEvents() {
    return store.listEvents();
  }

  JobSamples getSamples(String jobId) {
    return new JobSamples(
        store.listSamples(jobId).stream().map(ClusterTimeline::convertSample).toList());
  }

  private static JobSamples.Sample convertSample(JobSample sample) {
    return new JobSamples.Sample(
        sample.getTimeMillis(),
        sample.getProgress(),
        sample.getRecomputedTaskSeconds(),
        sample.getLostTaskSeconds(),
        sample.hasEventsPerSecond() ? sample.getEventsPerSecond() : null,
        sample.hasLagMillis() ? sample.getLagMillis() : null,
        sample.hasCheckpointDurationMillis() ? sample.getCheckpointDurationMillis() : null);
  }
}
