package dev.keelson.planner.state;

import dev.keelson.protocol.plan.StateDescription;
import java.util.Map;

/**
 * The state of a stream plan, with an identity for each aggregate.
 *
 * @param description its digest of an aggregation covers the groups, and none of the aggregates
 * @param aggregationIdsByBufferId the operators that buffer the output of an aggregation until it
 *     is final
 */
public record EditableState(
    StateDescription description,
    Map<String, Aggregation> aggregationsById,
    Map<String, String> aggregationIdsByBufferId) {}
