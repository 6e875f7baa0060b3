package dev.keelson.planner;

import java.util.Map;
import java.util.OptionalDouble;

/**
 * How {@link LocalJobRunner} plans and runs a script. No result may depend on it.
 *
 * @param injectsFailures see {@link PlanConfiguration#injectsFailures}
 * @param minDistortedMagnitude if present, the planner sees random row counts whose logarithms to
 *     base 10 are at least this
 */
public record PlanSettings(
    Map<String, String> options,
    ClusterShape cluster,
    boolean injectsFailures,
    OptionalDouble minDistortedMagnitude) {}
