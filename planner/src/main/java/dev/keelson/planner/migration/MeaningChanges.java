package dev.keelson.planner.migration;

import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.state.PlanRewriter;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.Release;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Matches stream plans against the tables {@link SqlChanges} and {@link ConnectorChanges}. */
public final class MeaningChanges {
  static final List<MeaningChange> CHANGES =
      Nodes.concatenate(SqlChanges.CHANGES, ConnectorChanges.CHANGES);

  private MeaningChanges() {}

  private record Calls(List<Expression> scalars, List<WindowCall> aggregates) {
    static Calls collectCalls(StreamPlan plan) {
      Calls calls = new Calls(new ArrayList<>(), new ArrayList<>());
      var _ =
          PlanRewriter.createForCalls(
                  call -> addElement(calls.scalars, call),
                  call -> addElement(calls.aggregates, call))
              .rewritePlan(plan);
      return calls;
    }

    private static <T> T addElement(List<T> elements, T element) {
      elements.add(element);
      return element;
    }

    boolean isAffected(MeaningChange change) {
      return scalars.stream().anyMatch(change.affectsCall())
          || aggregates.stream().anyMatch(change.affectsAggregate());
    }
  }

  /** Returns the changes that may affect {@code job} if it continues with {@code newPlan}. */
  public static List<MeaningChange> findChanges(StoredJob job, StreamPlan newPlan) {
    Release release = job.getRelease();
    if (CHANGES.stream().noneMatch(change -> release.isBefore(change.release()))) {
      return List.of();
    }
    Calls storedCalls = Calls.collectCalls(job.plan().getStream());
    Calls newCalls = Calls.collectCalls(newPlan);
    // The names of these calls select the definitions of f316c2a in every later release.
    List<Expression> firstReleaseCalls =
        storedCalls.scalars().stream()
            .filter(call -> !FirstReleaseFunctions.convertCall(call).equals(call))
            .map(FirstReleaseFunctions::convertCall)
            .toList();
    return CHANGES.stream()
        .filter(
            change ->
                firstReleaseCalls.stream().anyMatch(change.affectsCall())
                    || (release.isBefore(change.release())
                        && (storedCalls.isAffected(change)
                            || newCalls.isAffected(change)
                            || change.affectsJob().test(job))))
        .toList();
  }

  /**
   * Returns the last release that gives all function results that the state of {@code job} holds,
   * unless this one does.
   */
  public static Optional<Release> findReleaseOfStoredResults(StoredJob job) {
    StreamPlan plan = job.plan().getStream();
    List<MeaningChange> changes =
        Nodes.concatenate(
            findChanges(job, plan), getChanges(job.submission().getSuppressedChangeIdsList()));
    return Optional.of(
            Release.getByNumber(
                findFormerRelease(changes, change -> StateDependence.storesResults(plan, change))))
        .filter(release -> release != Release.CURRENT);
  }

  public static boolean hasAffectedCall(StreamPlan plan, MeaningChange change) {
    return Calls.collectCalls(plan).isAffected(change);
  }

  public static List<MeaningChange> getChanges(Collection<String> changeIds) {
    return CHANGES.stream().filter(change -> changeIds.contains(change.id())).toList();
  }

  /**
   * Returns the plan that tasks run if the changes {@code suppressedIds} must not apply. The result
   * is never stored, so the former kernels do not prevent an edit of the script.
   */
  public static StreamPlan selectFormerKernels(StreamPlan plan, Collection<String> suppressedIds) {
    return suppressedIds.isEmpty()
        ? plan
        : createKernelSelector(getChanges(suppressedIds)).rewritePlan(plan);
  }

  static PlanRewriter createKernelSelector(List<MeaningChange> changes) {
    return PlanRewriter.createForCalls(
        call -> selectKernel(call, changes), call -> selectKernel(call, changes));
  }

  private static Expression selectKernel(Expression call, List<MeaningChange> changes) {
    int releaseNumber = findFormerRelease(changes, change -> change.affectsCall().test(call));
    Expression.Builder result =
        (releaseNumber == Release.FIRST.getNumber()
                ? FirstReleaseFunctions.restoreCall(call)
                : call)
            .toBuilder();
    result.getCallBuilder().setFormerRelease(releaseNumber);
    return result.build();
  }

  private static WindowCall selectKernel(WindowCall call, List<MeaningChange> changes) {
    WindowCall.Builder result = call.toBuilder();
    result
        .getFunctionBuilder()
        .setFormerRelease(
            findFormerRelease(changes, change -> change.affectsAggregate().test(call)));
    return result.build();
  }

  /** Returns the number of the last release before all selected changes, or 0 if there is none. */
  private static int findFormerRelease(
      List<MeaningChange> changes, Predicate<MeaningChange> isSelected) {
    return changes.stream()
        .filter(isSelected)
        .mapToInt(change -> change.release().getNumber() - 1)
        .min()
        .orElse(0);
  }
}
