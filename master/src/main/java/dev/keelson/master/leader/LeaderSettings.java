package dev.keelson.master.leader;

import dev.keelson.master.membership.MembershipSettings;
import dev.keelson.master.planning.PlanningLimits;

/**
 * The operator's settings for the leader.
 *
 * @param maxRunningJobCount further batch jobs are queued
 * @param maxUnfinishedJobCount further submissions are refused
 * @param maxHistoryJobCount older finished jobs of each kind leave the history, with their results
 */
public record LeaderSettings(
    MembershipSettings membership,
    int maxRunningJobCount,
    int maxUnfinishedJobCount,
    int maxHistoryJobCount,
    PlanningLimits planningLimits) {}
