package dev.keelson.master.state;

import com.google.common.collect.Maps;
import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.JobSample;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Observations;
import dev.keelson.protocol.log.StateSnapshot;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The latest worker events, and the figures of the jobs that ran most recently. Thread-safe. */
public final class ObservationStore implements StateComponent {
  static final int MAX_EVENT_COUNT = 2000;
  static final int MAX_JOB_SAMPLE_COUNT = 1000;
  static final int MAX_SAMPLE_COUNT = 30_000;

  private final Deque<JobEvent> events = new ArrayDeque<>();
  private final LinkedHashMap<String, List<JobSample>> samplesByJobId = new LinkedHashMap<>();
  private int sampleCount;

  public synchronized void addEvent(JobEvent event) {
    if (events.size() == MAX_EVENT_COUNT) {
      events.removeFirst();
    }
    events.addLast(event);
  }

  public synchronized void addSample(JobSample sample) {
    List<JobSample> samples = samplesByJobId.getOrDefault(sample.getJobId(), new ArrayList<>());
    samplesByJobId.putLast(sample.getJobId(), samples);
    samples.add(sample);
    if (samples.size() > MAX_JOB_SAMPLE_COUNT) {
      // A batch job keeps its whole run, and a stream job its last minutes.
      samples.remove(sample.getProgress() > 0 ? findDensestIndex(samples) : 0);
    } else if (sampleCount < MAX_SAMPLE_COUNT) {
      sampleCount++;
    } else {
      List<JobSample> oldestSamples = samplesByJobId.sequencedValues().getFirst();
      oldestSamples.removeFirst();
      if (oldestSamples.isEmpty()) {
        samplesByJobId.pollFirstEntry();
      }
    }
  }

  /** Returns the index of the sample whose neighbors are closest in time. */
  private static int findDensestIndex(List<JobSample> samples) {
    return IntStream.range(1, samples.size() - 1)
        .boxed()
        .min(
            Comparator.comparingLong(
                index ->
                    samples.get(index + 1).getTimeMillis()
                        - samples.get(index - 1).getTimeMillis()))
        .orElseThrow();
  }

  public synchronized void addObservations(Observations observations) {
    observations.getEventsList().forEach(this::addEvent);
    observations.getSamplesList().forEach(this::addSample);
  }

  public synchronized List<JobEvent> listEvents() {
    return List.copyOf(events);
  }

  public synchronized List<JobSample> listSamples(String jobId) {
    return List.copyOf(samplesByJobId.getOrDefault(jobId, List.of()));
  }

  /** Returns the last sample of each job, by job id. */
  public synchronized Map<String, JobSample> getLastSamples() {
    return Map.copyOf(Maps.transformValues(samplesByJobId, List::getLast));
  }

  public synchronized Observations getObservations() {
    Observations.Builder observations = Observations.newBuilder().addAllEvents(events);
    samplesByJobId.values().forEach(observations::addAllSamples);
    return observations.build();
  }

  @Override
  public void applyRecord(LogRecord record) {
    addObservations(record.getObservations());
  }

  @Override
  public void writeSnapshot(StateSnapshot.Builder snapshot) {
    snapshot.setObservations(getObservations());
  }

  @Override
  public synchronized void restoreSnapshot(StateSnapshot snapshot) {
    events.clear();
    samplesByJobId.clear();
    sampleCount = 0;
    addObservations(snapshot.getObservations());
  }
}
