package dev.keelson.master.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.migration.stream.PlannedResume;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.resume.Predecessor;
import dev.keelson.master.stream.resume.ResumeCompatibility;
import dev.keelson.planner.migration.StoredJob;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.ViewJob;
import dev.keelson.spi.Connector;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.function.Release;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Decides whether a refresh can keep the state of a materialized view, and whether it may discard
 * that state.
 *
 * <p>Invariant: a view is never filled again from less input than it has covered, unless a
 * statement asks for a fill.
 */
final class ViewContinuity {
  private ViewContinuity() {}

  /** Returns {@code submission} with what the next refresh must know of its {@code plan}. */
  static Submission describeJob(Submission submission, JobPlan plan) {
    ViewJob view = plan.getViewJob();
    Submission.Builder result =
        submission.toBuilder()
            .setViewJob(view.toBuilder().setSourceDigest(computeSourceDigest(plan.getStream())));
    if (view.getHasLaterChanges()) {
      // The other dependencies have the entries at the script's end, and not those that the query
      // has read. No entry matches this one, so the next refresh compares the plans.
      result
          .addCatalogDependenciesBuilder()
          .setSchemaName(view.getSchemaName())
          .setTableName(view.getTableName());
    }
    return result.build();
  }

  static boolean hasSameMeaning(PlannedResume resume) {
    Predecessor predecessor = resume.predecessor();
    StreamPlan plan = resume.plan().getStream();
    ViewJob formerView = predecessor.job().getSubmission().getViewJob();
    return predecessor.isScriptUnchanged()
        || (ResumeCompatibility.hasSameResults(plan, predecessor)
            && ResumeCompatibility.isCompatible(plan, predecessor, false)
            && resume
                .stored()
                .plan()
                .map(previous -> hasSameSources(plan, previous, predecessor))
                .orElseGet(
                    () ->
                        formerView.hasSourceDigest()
                            && formerView.getSourceDigest() == computeSourceDigest(plan)));
  }

  private static boolean hasSameSources(
      StreamPlan plan, JobPlan previous, Predecessor predecessor) {
    Release release =
        new StoredJob(predecessor.job().getSubmission(), previous, predecessor.checkpoint(), true)
            .getRelease();
    Map<String, TableDefinition> previousTables = indexSourceTables(previous.getStream());
    return describeOptions(plan).equals(describeOptions(previous.getStream()))
        && indexSourceTables(plan).values().stream()
            .allMatch(
                table ->
                    hasSameOrigins(
                        table, requireNonNull(previousTables.get(table.getName())), release));
  }

  /**
   * Compares the columns of both declarations. An earlier release took no value from the table's
   * path, so the state of its job also fits a declaration without PARTITIONED BY. With that clause,
   * the user must accept the change {@code path-partition-values}.
   */
  private static boolean hasSameOrigins(
      TableDefinition table, TableDefinition previous, Release release) {
    Map<String, String> origins = describeOrigins(table);
    List<TableDefinition> candidates =
        release.isBefore(Release.FIFTH)
            ? List.of(previous, previous.toBuilder().clearPartitionColumns().build())
            : List.of(previous);
    return origins.entrySet().stream()
        .allMatch(
            origin ->
                candidates.stream()
                    .anyMatch(
                        candidate ->
                            describeOrigins(candidate)
                                .getOrDefault(origin.getKey(), origin.getValue())
                                .equals(origin.getValue())));
  }

  /**
   * Throws if {@code fill}, which no statement has asked for, may lack records that {@code lastJob}
   * has read. A version of a table has all of its rows, but a topic or a directory deletes records.
   */
  static void checkImplicitFill(
      PlannedSubmission fill, Optional<JobRecord> lastJob, BlobStore blobs) {
    List<String> sourceIds =
        listUnversionedSourceIds(fill.plan().getStream().getSettings().getStartPositionsList());
    if (sourceIds.isEmpty() || lastJob.filter(job -> readsOnlyVersions(job, blobs)).isPresent()) {
      return;
    }
    String cause =
        lastJob
            .map(
                job ->
                    blobs.canDecrypt(job.getSubmission())
                        ? "the definition of an input has changed"
                        : "an input has changed, or the masters' previous-encryption.keys lacks the key of job "
                            + job.getJobId())
            .orElse("this cluster does not have its state");
    throw new KeelsonException(
        ErrorCode.INCOMPATIBLE_STATE,
        "Materialized view %1$s cannot be continued, because %2$s. It keeps its rows, since %3$s may have deleted records that they include. Undo a changed definition to continue it. To fill it from the remaining records, run REFRESH MATERIALIZED VIEW %1$s FULL"
            .formatted(
                JobRecords.getViewName(fill.submission()), cause, String.join(" and ", sourceIds)));
  }

  private static boolean readsOnlyVersions(JobRecord job, BlobStore blobs) {
    StreamCheckpoint checkpoint =
        blobs.readBlob(job.getLastCommit().getContent(), StreamCheckpoint.parser());
    return listUnversionedSourceIds(checkpoint.getSourcesList()).isEmpty();
  }

  private static List<String> listUnversionedSourceIds(List<SourcePositions> sources) {
    return sources.stream()
        .filter(source -> !source.hasRange())
        .map(SourcePositions::getSourceId)
        .toList();
  }

  private static long computeSourceDigest(StreamPlan plan) {
    Hasher hasher = Hashing.sha256().newHasher();
    addEntries(hasher, describeOptions(plan));
    addEntries(
        hasher,
        Maps.transformValues(
            indexSourceTables(plan),
            table -> Maps.filterValues(describeOrigins(table), origin -> !origin.isEmpty())));
    return hasher.hash().asLong();
  }

  private static void addEntries(Hasher hasher, Map<String, Map<String, String>> entriesByTable) {
    new TreeMap<>(entriesByTable)
        .forEach(
            (name, entries) ->
                new TreeMap<>(entries)
                    .forEach(
                        (key, value) ->
                            List.of(name, key, value)
                                .forEach(
                                    text -> hasher.putInt(text.length()).putString(text, UTF_8))));
  }

  private static Map<String, TableDefinition> indexSourceTables(StreamPlan plan) {
    return plan.getStagesList().stream()
        .map(stage -> stage.getFragment().getNodes(0).getStream())
        .filter(StreamNode::hasSource)
        .map(node -> node.getSource().getTable())
        .collect(Collectors.toMap(TableDefinition::getName, table -> table));
  }

  private static Map<String, String> describeOrigins(TableDefinition table) {
    Connector connector = Connectors.getConnector(table);
    return Maps.toMap(
        Lists.transform(table.getColumnsList(), FieldDescriptor::getName),
        name -> connector.describeColumnOrigin(table, name));
  }

  private static Map<String, Map<String, String>> describeOptions(StreamPlan plan) {
    return Maps.transformValues(
        indexSourceTables(plan),
        table -> Maps.filterKeys(table.getOptionsMap(), key -> affectsRows(table, key)));
  }

  /** A credential can change without changing the rows, unlike a location or a format. */
  private static boolean affectsRows(TableDefinition table, String key) {
    Connector connector = Connectors.getConnector(table);
    return connector.affectsStreamRows(key, table.getOptionsOrThrow(key))
        && !connector.getRecoveryKeys().contains(key)
        && (connector.getLocationKeys().contains(key) || !Connectors.mayHoldSecret(table, key));
  }
}
