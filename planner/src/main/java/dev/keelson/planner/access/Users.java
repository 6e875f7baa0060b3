package dev.keelson.planner.access;

import com.google.common.base.Joiner;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.plan.Grant;
import dev.keelson.protocol.plan.Privilege;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** What the built-in roles of the identity provider allow in a script; see docs/users.md. */
public final class Users {
  /** The holder of a shared token, whom grants do not restrict. */
  public static final UserIdentity UNNAMED = UserIdentity.getDefaultInstance();

  public static final String VIEWER_ROLE = "keelson-viewer";
  public static final String SUBMITTER_ROLE = "keelson-submitter";
  public static final String DEVELOPER_ROLE = "keelson-developer";
  public static final String OPERATOR_ROLE = "keelson-operator";

  public static final String NAME_EXPECTATION = "1 to 255 printable characters";
  private static final Pattern NAME = Pattern.compile("[^\\p{Cc}\\p{Cs}]{1,255}");

  private Users() {}

  /** Returns whether {@code name} can be that of a user or a role. */
  public static boolean isValidName(String name) {
    return NAME.matcher(name).matches();
  }

  /** Returns whether {@code user} needs grants, and controls no job of another user. */
  public static boolean isRestricted(UserIdentity user) {
    return !user.getName().isEmpty() && !user.getRoleNamesList().contains(OPERATOR_ROLE);
  }

  /** Returns whether {@code user} may declare paths, connectors and Java functions. */
  public static boolean canDeclareResources(UserIdentity user) {
    return !isRestricted(user) || user.getRoleNamesList().contains(DEVELOPER_ROLE);
  }

  public static UserIdentity removeIssueTime(UserIdentity user) {
    return user.toBuilder().clearIssueTimeMillis().build();
  }

  /**
   * Returns {@code user} with the operator and developer roles lowered to what {@code limit}
   * allows.
   */
  public static UserIdentity limitBuiltInRoles(UserIdentity user, UserIdentity limit) {
    if (!isRestricted(limit)) {
      return user;
    }
    String maxRoleName = canDeclareResources(limit) ? DEVELOPER_ROLE : SUBMITTER_ROLE;
    List<String> roleNames =
        user.getRoleNamesList().stream()
            .map(
                name ->
                    name.equals(OPERATOR_ROLE) || name.equals(DEVELOPER_ROLE) ? maxRoleName : name)
            .sorted()
            .distinct()
            .toList();
    return user.toBuilder().clearRoleNames().addAllRoleNames(roleNames).build();
  }

  public static boolean isGrantee(UserIdentity user, Grant grant) {
    return grant.getGranteeKind() == Grant.GranteeKind.ROLE
        ? user.getRoleNamesList().contains(grant.getGranteeName())
        : user.getName().equals(grant.getGranteeName());
  }

  /** Returns the privileges up to {@code privilege} that the {@code grants} of a schema omit. */
  public static List<Privilege> listMissingPrivileges(
      UserIdentity user, List<Grant> grants, Privilege privilege) {
    if (!isRestricted(user)) {
      return List.of();
    }
    Set<Privilege> missing = EnumSet.range(Privilege.SELECT, privilege);
    grants.stream()
        .filter(grant -> isGrantee(user, grant))
        .map(Grant::getPrivilege)
        .forEach(missing::remove);
    return List.copyOf(missing);
  }

  /** Throws unless {@code grants}, those of {@code schemaName}, give {@code user} the privilege. */
  public static void checkPrivilege(
      UserIdentity user, String schemaName, List<Grant> grants, Privilege privilege) {
    List<Privilege> missing = listMissingPrivileges(user, grants, privilege);
    if (!missing.isEmpty()) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED,
          "User '%s' lacks %s on schema %s"
              .formatted(user.getName(), Joiner.on(", ").join(missing), schemaName));
    }
  }

  /** {@code action} follows "to" in the message. */
  public static void checkUnrestricted(UserIdentity user, String action) {
    if (isRestricted(user)) {
      throw createRoleError(user, OPERATOR_ROLE, action);
    }
  }

  public static KeelsonException createRoleError(
      UserIdentity user, String roleName, String action) {
    return new KeelsonException(
        ErrorCode.ACCESS_DENIED,
        "User '%s' needs the role %s to %s".formatted(user.getName(), roleName, action));
  }
}
