package dev.keelson.master.leader;

import dev.keelson.master.admission.ResourceGroups;
import dev.keelson.master.membership.MembershipSettings;
import dev.keelson.master.planning.PlanningLimits;

/**
 * The operator's settings for the leader.
 *
 * @param maxHistoryJobCount older finished jobs of each kind leave the history, with their results
 */
public record LeaderSettings(
    MembershipSettings membership,
    ResourceGroups groups,
    int maxHistoryJobCount,
    PlanningLimits planningLimits) {}
