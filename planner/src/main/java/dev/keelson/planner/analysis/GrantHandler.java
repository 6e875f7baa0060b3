package dev.keelson.planner.analysis;

import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.CatalogStatement;
import dev.keelson.planner.script.MetadataQuery;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.Grant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/** Changes and lists the grants, which are a part of their schema's entry in the catalog. */
record GrantHandler(ScriptAnalysis analysis) {
  private static final Comparator<Grant> GRANT_ORDER =
      Comparator.comparing(Grant::getGranteeKind)
          .thenComparing(Grant::getGranteeName)
          .thenComparing(Grant::getPrivilege);

  void changeGrants(CatalogStatement.ChangeGrants statement) {
    CatalogEditor editor = analysis.getCatalog().getEditor();
    UserIdentity user = analysis.getRequest().session().user();
    Users.checkUnrestricted(user, "grant or revoke privileges");
    TableName name =
        TableName.ofSchema(analysis.getScope().qualifySchemaName(statement.subject().value()));
    // Another engine can drop the schema of an external catalog, whose grants then remain.
    if (editor.findEntry(name).isEmpty()) {
      analysis.requireSchema(name.schemaName());
    }
    CatalogEntry schema =
        editor
            .findEntryToChange(name)
            .orElseGet(
                () -> CatalogEntries.createEntry(name, CatalogEntry.Kind.EXTERNAL_SCHEMA).build());
    Set<Grant> grants = new TreeSet<>(GRANT_ORDER);
    grants.addAll(schema.getGrantsList());
    statement.grants().forEach(statement.isRevocation() ? grants::remove : grants::add);
    editor.putEntry(schema.toBuilder().clearGrants().addAllGrants(grants).build());
  }

  View listGrants(MetadataQuery.ShowGrants statement) {
    CatalogEditor editor = analysis.getCatalog().getEditor();
    UserIdentity user = analysis.getRequest().session().user();
    Optional<String> schemaName =
        statement.schema().map(Token::value).map(analysis.getScope()::qualifySchemaName);
    schemaName.ifPresent(analysis::requireSchema);
    List<List<String>> rows = new ArrayList<>();
    for (CatalogEntry entry : editor.getCurrentSnapshot().listEntries()) {
      for (Grant grant : entry.getGrantsList()) {
        if (schemaName.map(entry.getSchemaName()::equals).orElse(true)
            && (!Users.isRestricted(user) || Users.isGrantee(user, grant))) {
          rows.add(
              List.of(
                  entry.getSchemaName(),
                  grant.getGranteeKind().name(),
                  grant.getGranteeName(),
                  grant.getPrivilege().name()));
        }
      }
    }
    return View.createText(List.of("Schema", "Grantee Type", "Grantee", "Privilege"), rows);
  }
}
