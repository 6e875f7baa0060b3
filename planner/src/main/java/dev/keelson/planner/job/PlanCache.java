package dev.keelson.planner.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.Session;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.Catalog;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.LongAdder;

/**
 * Reuses the plans of repeated queries. Thread-safe.
 *
 * <p>A plan that has not read the submission time is a function of the request, the catalog and the
 * results of the planner's {@link ConnectorCalls}. Every use repeats those calls, so it resolves
 * and pins the current version of each table, and only saves the compilation.
 */
public final class PlanCache {
  private static final int RECENT_HASH_COUNT = 16_384;

  private record Entry(JobPlan plan, ConnectorCalls calls) {}

  /** The entries that were planned with {@code catalog}. */
  private record Generation(Catalog catalog, Cache<ScriptRequest, Entry> entries) {}

  private final long maxBytes;
  private final LongAdder hitCount = new LongAdder();

  /** A query is recorded when it is repeated, so unique queries evict no entry. */
  private final AtomicIntegerArray recentHashes = new AtomicIntegerArray(RECENT_HASH_COUNT);

  private volatile Generation generation;

  public PlanCache(long maxBytes) {
    this.maxBytes = maxBytes;
    this.generation = createGeneration(Catalog.EMPTY, maxBytes);
  }

  /** Has the result and the effects of {@link ScriptPlanner#planScript}. */
  public JobPlan planScript(ScriptRequest request, ConnectorContext context) {
    if (request.resume().isPresent()) {
      return ScriptPlanner.planScript(request, context);
    }
    ConnectorContext jobContext = ScriptPlanner.createJobContext(request, context);
    Cache<ScriptRequest, Entry> entries = getEntries(request.catalog());
    Session session = request.session();
    ScriptRequest key =
        new ScriptRequest(
            "",
            request.script(),
            new Session(
                session.options(), session.baseDirectory(), Users.removeIssueTime(session.user())),
            0,
            Optional.empty(),
            Catalog.EMPTY);
    if (entries.getIfPresent(key) instanceof Entry entry) {
      if (isCurrent(entry, jobContext)) {
        hitCount.increment();
        JobPlan.Builder plan = entry.plan().toBuilder();
        plan.getSettingsBuilder().setSubmissionTimeMicros(request.submissionTimeMicros());
        return plan.build();
      }
      entries.invalidate(key);
    }
    int hash = key.hashCode();
    int hashIndex = Math.floorMod(hash, RECENT_HASH_COUNT);
    boolean isRepeated = hash != 0 && recentHashes.get(hashIndex) == hash;
    ConnectorCalls calls = new ConnectorCalls();
    ScriptPlanner.PlannedScript planned =
        ScriptPlanner.planScript(
            request,
            jobContext,
            isRepeated
                ? calls.createRecordingRegistry(jobContext)
                : new ConnectorRegistry(jobContext));
    if (planned.isRepeatable() && isReusableQuery(planned.plan(), request.jobId())) {
      recentHashes.set(hashIndex, hash);
      if (isRepeated) {
        entries.put(key, new Entry(planned.plan(), calls));
      }
    }
    return planned.plan();
  }

  public long getHitCount() {
    return hitCount.sum();
  }

  private Cache<ScriptRequest, Entry> getEntries(Catalog catalog) {
    Generation current = generation;
    if (!current.catalog().equals(catalog)) {
      current = createGeneration(catalog, maxBytes);
      generation = current;
    }
    return current.entries();
  }

  private static Generation createGeneration(Catalog catalog, long maxBytes) {
    return new Generation(
        catalog,
        CacheBuilder.newBuilder()
            .maximumWeight(maxBytes)
            .weigher(PlanCache::estimateBytes)
            .build());
  }

  private static int estimateBytes(ScriptRequest key, Entry entry) {
    long characterCount =
        (long) key.script().length() + key.session().options().toString().length();
    return Ints.saturatedCast(
        2 * (characterCount + entry.plan().getSerializedSize())
            + entry.calls().estimateRetainedBytes());
  }

  private static boolean isCurrent(Entry entry, ConnectorContext context) {
    try {
      return entry.calls().replayCalls(context);
    } catch (KeelsonException e) {
      if (e.getErrorCode() == ErrorCode.SERVICE_UNAVAILABLE
          || e.getErrorCode() == ErrorCode.CANCELLED) {
        throw e;
      }
      // The planner reports the error with its position in the script.
      return false;
    }
  }

  /** A plan that has {@code jobId} refers to a file of its job, such as a JAR or a manifest. */
  private static boolean isReusableQuery(JobPlan plan, String jobId) {
    return plan.hasBatchPlannerState()
        && plan.getSinksCount() == 0
        && plan.getTableCopiesCount() == 0
        && !plan.getCatalogTransaction().getHasDdl()
        && Bytes.indexOf(plan.toByteArray(), jobId.getBytes(UTF_8)) < 0;
  }
}
