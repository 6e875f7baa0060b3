package dev.keelson.planner.script;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.access.Users;
import dev.keelson.protocol.plan.Grant;
import dev.keelson.protocol.plan.Privilege;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Parses GRANT, REVOKE and SHOW GRANTS. */
public record GrantParser(TokenCursor cursor) implements FamilyParser {
  private static final List<Privilege> PRIVILEGES =
      List.of(Privilege.SELECT, Privilege.MODIFY, Privilege.DDL);

  @Override
  public List<String> listKeywords() {
    return List.of("GRANT", "REVOKE");
  }

  @Override
  public Optional<Statement> parseStatement() {
    Token start = cursor.peekToken();
    if (cursor.accept("SHOW", "GRANTS")) {
      return Optional.of(
          new MetadataQuery.ShowGrants(
              start, cursor.isAt("ON") ? Optional.of(parseSchema()) : Optional.empty()));
    }
    boolean isRevocation = cursor.accept("REVOKE");
    if (!isRevocation && !cursor.accept("GRANT")) {
      return Optional.empty();
    }
    List<Privilege> privileges = parsePrivileges();
    Token schema = parseSchema();
    cursor.expect(isRevocation ? "FROM" : "TO");
    Grant.Builder grant = parseGrantee();
    return Optional.of(
        new CatalogStatement.ChangeGrants(
            schema,
            isRevocation,
            privileges.stream().map(privilege -> grant.setPrivilege(privilege).build()).toList()));
  }

  private List<Privilege> parsePrivileges() {
    if (cursor.accept("ALL")) {
      cursor.accept("PRIVILEGES");
      return PRIVILEGES;
    }
    List<Privilege> privileges = new ArrayList<>();
    do {
      privileges.add(parsePrivilege());
    } while (cursor.accept(","));
    return privileges;
  }

  private Privilege parsePrivilege() {
    for (Privilege privilege : PRIVILEGES) {
      if (cursor.accept(privilege.name())) {
        return privilege;
      }
    }
    throw cursor.createSyntaxError("SELECT, MODIFY, DDL or ALL");
  }

  private Token parseSchema() {
    cursor.expect("ON", "SCHEMA");
    return cursor.readSchemaName();
  }

  private Grant.Builder parseGrantee() {
    boolean isRole = cursor.accept("ROLE");
    if (!isRole && !cursor.accept("USER")) {
      throw cursor.createSyntaxError("USER or ROLE");
    }
    Token name =
        cursor.peekToken().kind() == Token.Kind.STRING
            ? cursor.readString()
            : cursor.readIdentifier();
    if (!Users.isValidName(name.value())) {
      throw name.createError(
          ErrorCode.INVALID_SQL,
          "The grantee's name is invalid; expected " + Users.NAME_EXPECTATION);
    }
    return Grant.newBuilder()
        .setGranteeKind(isRole ? Grant.GranteeKind.ROLE : Grant.GranteeKind.USER)
        .setGranteeName(name.value());
  }
}
