package dev.keelson.planner.binder;

import dev.keelson.planner.relational.BoundRelation;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * A table or a join in a FROM clause, with the names that it defines.
 *
 * @param firstJoinedField the index of the first field after the item's last comma, or 0
 */
record FromItem(BoundRelation relation, Namespace namespace, int firstJoinedField) {
  static FromItem createTable(@Nullable SqlIdentifier name, BoundQuery query) {
    return new FromItem(query.relation(), Namespace.createTable(name, query.columns()), 0);
  }
}
