package dev.keelson.planner.binder;

import dev.keelson.columnar.Field;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.dialect.TrinoSession;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.protocol.plan.TableVersion;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlOperatorTable;

/** What the binder needs from the script that contains a query. */
public interface Environment {
  /** Returns the columns of the table or view {@code name}. */
  Optional<List<Field>> findColumns(TableName name);

  /**
   * Like {@link #findColumns}, for an earlier version. Throws if the relation has no such version.
   */
  Optional<List<Field>> findVersionColumns(TableName name, TableVersion version);

  /** Returns, for each of {@link #findColumns}, the full name of the table that can qualify it. */
  List<TableName> listQualifiers(TableName name);

  SqlOperatorTable getOperators();

  /** Returns nothing if the query has Keelson's dialect. */
  Optional<TrinoSession> findDialect();

  /**
   * Returns the types that the query's dialect gives to {@link #findColumns}, or none for the usual
   * ones.
   */
  List<RelDataType> listDialectTypes(TableName name);

  /** Returns the schema of unqualified names, or the empty string. */
  String getSchemaName();

  /**
   * Returns the catalog of names with two parts. Any other than the cluster's prefixes {@link
   * #getSchemaName}.
   */
  String getCatalogName();

  /** Returns whether the script defines a scalar Java function called {@code name}. */
  boolean hasScalarFunction(String name);

  /**
   * Records that a query selects all columns but some, by {@code * EXCEPT} or {@code * REPLACE}.
   */
  void recordModifiedStar();

  /** Records that a query has a plain {@code *}. */
  void recordPlainStar();

  /** Records that {@code *} has given {@code numberedName} to a repetition of {@code name}. */
  void recordNumberedName(String name, String numberedName);

  PlanningRules getRules();

  /** Returns one of {@link dev.keelson.spi.function.SqlVersions}. */
  int getSqlVersion();

  /**
   * Returns whether aggregate and window calls must have the order and arguments that f316c2a gave
   * them.
   */
  boolean usesFirstReleaseLayout();

  /** Returns a number above 0 that no other WITH RECURSIVE of the script has. */
  long allocateRecursionId();
}
