package dev.keelson.master.access;

import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.planner.access.Users;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.http.Role;
import dev.keelson.protocol.log.JobRecord;
import java.util.Comparator;
import java.util.Locale;
import java.util.Map;

/** The authenticated sender of a request. {@code user} has no name if it has a shared token. */
public record Caller(Role role, UserIdentity user) {
  public static final Caller ANONYMOUS = new Caller(Role.ANONYMOUS, Users.UNNAMED);

  private static final Map<String, Role> ROLES_BY_NAME =
      Map.of(
          Users.VIEWER_ROLE,
          Role.VIEWER,
          Users.SUBMITTER_ROLE,
          Role.SUBMITTER,
          Users.DEVELOPER_ROLE,
          Role.SUBMITTER,
          Users.OPERATOR_ROLE,
          Role.OPERATOR);

  static Caller createForUser(UserIdentity user) {
    return new Caller(
        user.getRoleNamesList().stream()
            .map(name -> ROLES_BY_NAME.getOrDefault(name, Role.ANONYMOUS))
            .max(Comparator.naturalOrder())
            .orElse(Role.ANONYMOUS),
        user);
  }

  public void checkRole(Role requiredRole) {
    if (role.compareTo(requiredRole) >= 0) {
      return;
    }
    if (!user.getName().isEmpty()) {
      throw createRoleRefusal(requiredRole);
    }
    if (role == Role.ANONYMOUS) {
      throw new RequestRefusedException(
          Reason.UNAUTHENTICATED, "The token is missing or is not one of this cluster's");
    }
    throw new RequestRefusedException(
        Reason.FORBIDDEN,
        "This request needs the %s token; the %s token does not allow it"
            .formatted(getTokenName(requiredRole), getTokenName(role)));
  }

  /** Returns whether the caller may read the status and the log of other users' jobs. */
  private boolean canViewAllJobs() {
    return !isRestricted() || user.getRoleNamesList().contains(Users.VIEWER_ROLE);
  }

  public void checkCanViewAllJobs() {
    if (!canViewAllJobs()) {
      throw createRoleRefusal(Role.VIEWER);
    }
  }

  public boolean canViewJob(JobRecord job) {
    return canViewAllJobs() || user.getName().equals(JobRecords.getUserName(job));
  }

  public boolean isRestricted() {
    return Users.isRestricted(user);
  }

  /** Returns whether the caller may read the messages and results of every job. */
  boolean controlsAllJobs() {
    return !isRestricted() && role.compareTo(Role.VIEWER) > 0;
  }

  /** Returns whether the caller may read the messages and results of that user's jobs. */
  public boolean controlsJobsOf(String ownerName) {
    return controlsAllJobs() || (isRestricted() && user.getName().equals(ownerName));
  }

  /** Throws unless the caller may read the result of a job of {@code ownerName}, and change it. */
  public void checkOwnership(String ownerName) {
    if (!controlsJobsOf(ownerName)) {
      throw new RequestRefusedException(
          Reason.FORBIDDEN, "The job does not belong to user '%s'".formatted(user.getName()));
    }
  }

  private RequestRefusedException createRoleRefusal(Role requiredRole) {
    return new RequestRefusedException(
        Reason.FORBIDDEN,
        "User '%s' needs the role keelson-%s for this request"
            .formatted(user.getName(), requiredRole.name().toLowerCase(Locale.ROOT)));
  }

  private static String getTokenName(Role role) {
    return role == Role.OPERATOR ? "node" : role.name().toLowerCase(Locale.ROOT);
  }
}
