package dev.keelson.planner.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.job.PlanCache;
import dev.keelson.planner.write.LocalTables;
import dev.keelson.protocol.client.UserIdentity;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random grants, revocations and statements, through the plan cache, with a model. */
class GrantModelTest {
  private static final List<String> SCHEMA_NAMES = List.of("a", "b");
  private static final List<String> PRIVILEGES = List.of("SELECT", "MODIFY", "DDL");
  private static final List<String> STATEMENTS =
      List.of("TABLE $schema.t", "INSERT INTO $schema.t VALUES (2)", "DROP TABLE $schema.t");

  /** Users and roles have the same names, two of which differ only in case. */
  private static final List<String> GRANTEE_NAMES = List.of("x", "X", "y");

  private static final List<UserIdentity> USERS =
      List.of(
          createUser("x"), createUser("x", "y"), createUser("X", "x"), createUser("y", "x", "X"));

  private record ModelGrant(String schemaName, String kind, String granteeName, String privilege) {
    boolean appliesToUser(UserIdentity user) {
      return (kind.equals("USER") ? List.of(user.getName()) : user.getRoleNamesList())
          .contains(granteeName);
    }

    String formatRow() {
      return LocalTables.formatRow(List.of(schemaName, kind, granteeName, privilege));
    }
  }

  @TempDir Path directory;
  private final Set<ModelGrant> grants = new HashSet<>();
  private final PlanCache cache = new PlanCache(1 << 24);

  private static UserIdentity createUser(String name, String... roleNames) {
    return UserIdentity.newBuilder().setName(name).addAllRoleNames(List.of(roleNames)).build();
  }

  private static <T> T chooseElement(List<T> elements, Random random) {
    return elements.get(random.nextInt(elements.size()));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void agreesWithModel(long seed) {
    Random random = new Random(seed);
    LocalCatalog catalog = new LocalCatalog(directory);
    SCHEMA_NAMES.forEach(name -> recreateSchema(catalog, name));
    for (int stepIndex = 0; stepIndex < 60; stepIndex++) {
      String schemaName = chooseElement(SCHEMA_NAMES, random);
      if (random.nextInt(20) == 0) {
        recreateSchema(catalog, schemaName);
      } else {
        changeGrants(catalog, schemaName, random);
      }
      // The third query of a user comes from the cache, and the next user repeats its text.
      for (UserIdentity user : USERS) {
        for (int privilegeIndex : List.of(0, 0, 0, 1 + random.nextInt(2))) {
          checkStatement(catalog, user, schemaName, privilegeIndex);
        }
      }
      UserIdentity user = chooseElement(USERS, random);
      assertThat(catalog.runScript("SHOW GRANTS", user))
          .containsExactlyInAnyOrderElementsOf(
              grants.stream()
                  .filter(grant -> grant.appliesToUser(user))
                  .map(ModelGrant::formatRow)
                  .toList());
    }
    assertThat(catalog.runScript("SHOW GRANTS"))
        .containsExactlyInAnyOrderElementsOf(grants.stream().map(ModelGrant::formatRow).toList());
    assertThat(cache.getHitCount()).isGreaterThan(20);
  }

  private void recreateSchema(LocalCatalog catalog, String name) {
    var _ =
        catalog.runScript(
            "DROP SCHEMA IF EXISTS %1$s CASCADE; CREATE SCHEMA %1$s; CREATE TABLE %1$s.t AS SELECT 1 AS k"
                .formatted(name));
    grants.removeIf(grant -> grant.schemaName().equals(name));
  }

  private void changeGrants(LocalCatalog catalog, String schemaName, Random random) {
    boolean isRevocation = random.nextInt(5) < 2;
    String kind = random.nextBoolean() ? "USER" : "ROLE";
    String granteeName = chooseElement(GRANTEE_NAMES, random);
    String privileges =
        chooseElement(List.of("ALL", "SELECT", "MODIFY", "DDL", "DDL, SELECT"), random);
    var _ =
        catalog.runScript(
            String.join(
                " ",
                isRevocation ? "REVOKE" : "GRANT",
                privileges,
                "ON SCHEMA",
                schemaName,
                isRevocation ? "FROM" : "TO",
                kind,
                granteeName));
    PRIVILEGES.stream()
        .filter(privilege -> privileges.equals("ALL") || privileges.contains(privilege))
        .map(privilege -> new ModelGrant(schemaName, kind, granteeName, privilege))
        .forEach(isRevocation ? grants::remove : grants::add);
  }

  private void checkStatement(
      LocalCatalog catalog, UserIdentity user, String schemaName, int privilegeIndex) {
    boolean isAllowed =
        grants.stream()
            .filter(grant -> grant.schemaName().equals(schemaName) && grant.appliesToUser(user))
            .map(ModelGrant::privilege)
            .toList()
            .containsAll(PRIVILEGES.subList(0, privilegeIndex + 1));
    String script = STATEMENTS.get(privilegeIndex).replace("$schema", schemaName);
    KeelsonException error =
        catchThrowableOfType(
            KeelsonException.class,
            () ->
                cache.planScript(
                    catalog.createRequest(script, user), LocalJobRunner.createContext(directory)));
    assertThat(error == null ? null : error.getErrorCode())
        .as("%s by %s with %s", script, user, grants)
        .isEqualTo(isAllowed ? null : ErrorCode.ACCESS_DENIED);
  }
}
