package dev.keelson.planner.sql;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.UserFunction;
import dev.keelson.planner.binder.Environment;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.dialect.TrinoSession;
import dev.keelson.planner.expression.FunctionAliases;
import dev.keelson.planner.expression.OperatorTable;
import dev.keelson.planner.expression.PurityAnalysis;
import dev.keelson.planner.expression.UserOperators;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TableVersion;
import dev.keelson.spi.function.SqlVersions;
import dev.keelson.spi.option.SqlDialect;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorTable;
import org.apache.calcite.sql.SqlTableFunction;
import org.jspecify.annotations.Nullable;

/** The relations and functions that a script has defined so far. Names ignore case. */
public final class ScriptScope implements Environment {
  /** Distinguishes a function from a relation among the inputs of a view. */
  private static final String CALL_SUFFIX = "()";

  /** How the query that is being compiled treats the relations that exist only in the script. */
  public enum LocalNames {
    VISIBLE,
    /** For a view that the script stores, which would not find them later. */
    REFUSED,
    /** For a stored view, whose meaning does not depend on its reader. */
    HIDDEN
  }

  private final Map<String, Relation> relations = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, SqlOperator> functions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final Map<String, String> namesByNumberedName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final ViewDependencies viewDependencies = new ViewDependencies();
  private final RandomCalls randomCalls = new RandomCalls();
  private final BooleanSupplier readsUnboundedTable;
  private final int sqlVersion;
  private final PlanningRules rules;
  private final boolean usesFirstReleaseLayout;
  private Function<TableName, Optional<Relation>> catalogResolver = _ -> Optional.empty();
  private Predicate<String> isClusterSchema = _ -> false;

  /** As the catalog spells it. It ends with a dot if only another catalog is in use. */
  private String schemaName = "";

  private LocalNames localNames = LocalNames.VISIBLE;
  private SqlDialect dialect = SqlDialect.KEELSON;
  private @Nullable TrinoSession trinoSession;
  private long lastRecursionId;
  private boolean readsCurrentTime;
  private int modifiedStarCount;
  private int plainStarCount;
  private ClassLoader userClassLoader = ScriptScope.class.getClassLoader();

  /** {@code readsUnboundedTable} tells whether the queries translated so far read a stream. */
  public ScriptScope(BooleanSupplier readsUnboundedTable, PlanningRules rules) {
    this.usesFirstReleaseLayout = rules.sqlVersion() == SqlVersions.FIRST_RELEASE;
    this.sqlVersion = usesFirstReleaseLayout ? SqlVersions.INITIAL : rules.sqlVersion();
    this.rules = new PlanningRules(sqlVersion, rules.kernelRelease());
    this.readsUnboundedTable = readsUnboundedTable;
  }

  boolean readsUnboundedTable() {
    return readsUnboundedTable.getAsBoolean();
  }

  /** Returns what {@code name} refers to in a statement. */
  public Optional<Relation> findRelation(TableName name) {
    return isLocal(name)
        ? findLocalRelation(name.simpleName())
        : qualifyName(name).flatMap(catalogResolver);
  }

  /**
   * Returns whether {@code name} refers to a relation of the script, which hides one of the
   * catalog.
   */
  public boolean isLocal(TableName name) {
    boolean isDefined = !name.isQualified() && relations.containsKey(name.simpleName());
    if (isDefined && localNames == LocalNames.REFUSED) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "A view in the catalog cannot read %s, which exists only in this script".formatted(name));
    }
    return isDefined && localNames == LocalNames.VISIBLE;
  }

  /** Returns the catalog's form of {@code name}, unless it has no schema and none is in use. */
  public Optional<TableName> qualifyName(TableName name) {
    return (name.isQualified()
            ? Optional.of(qualifySchemaName(name.schemaName()))
            : findSchemaName())
        .map(schema -> new TableName(schema, name.simpleName()).toLowerCase());
  }

  /** Returns the catalog's form of a schema name that the script has written. */
  public String qualifySchemaName(String name) {
    return TableName.resolveSchemaName(name, getCatalogName());
  }

  /** Returns the catalog's form of the schema that is in use. */
  public Optional<String> findSchemaName() {
    return Optional.of(schemaName)
        .filter(name -> !name.isEmpty() && !name.equals(getCatalogName() + "."));
  }

  /**
   * The catalog need not exist, so that no name of a dropped one selects a table of the cluster.
   */
  @Override
  public String getCatalogName() {
    return schemaName.contains(".") && !isClusterSchema.test(schemaName)
        ? TableName.parseCatalogName(schemaName)
        : TableName.CATALOG_NAME;
  }

  /** {@code resolver} gets the results of {@link #qualifyName}. */
  public void setCatalogResolver(
      Function<TableName, Optional<Relation>> resolver, Predicate<String> clusterSchemaTest) {
    catalogResolver = resolver;
    isClusterSchema = clusterSchemaTest;
  }

  public SqlDialect getDialect() {
    return dialect;
  }

  public void setDialect(SqlDialect newDialect) {
    dialect = newDialect;
  }

  public void setTimeZone(String zoneName) {
    trinoSession = new TrinoSession(zoneName);
  }

  @Override
  public Optional<TrinoSession> findDialect() {
    if (dialect == SqlDialect.KEELSON) {
      return Optional.empty();
    }
    if (trinoSession == null) {
      trinoSession = new TrinoSession("UTC");
    }
    return Optional.of(trinoSession);
  }

  /** Returns the result of {@code compiler} for a query that is written in {@code queryDialect}. */
  public <T> T compileInDialect(SqlDialect queryDialect, Supplier<T> compiler) {
    SqlDialect outerDialect = dialect;
    dialect = queryDialect;
    try {
      return compiler.get();
    } finally {
      dialect = outerDialect;
    }
  }

  @Override
  public List<RelDataType> listDialectTypes(TableName name) {
    return dialect == SqlDialect.TRINO
        ? findRelation(name).orElseThrow().listDialectTypes()
        : List.of();
  }

  /** Returns {@code value} as the dialect prepares it for a column of {@code type}. */
  public Expression convertForColumn(Expression value, DataType type) {
    return findDialect().map(session -> session.convertForColumn(value, type)).orElse(value);
  }

  @Override
  public String getSchemaName() {
    return schemaName;
  }

  public void setSchemaName(String name) {
    schemaName = name;
  }

  /**
   * Returns the result of {@code compiler} with the names of a view. The script's functions are
   * local names too.
   */
  public <T> T compileView(String viewSchemaName, LocalNames viewLocalNames, Supplier<T> compiler) {
    String outerSchemaName = schemaName;
    LocalNames outerLocalNames = localNames;
    schemaName = viewSchemaName;
    localNames = viewLocalNames;
    try {
      return compiler.get();
    } finally {
      schemaName = outerSchemaName;
      localNames = outerLocalNames;
    }
  }

  public void removeLocalRelation(String name) {
    relations.remove(name);
    viewDependencies.removeView(name);
    invalidateDependentViews(name);
  }

  /** Makes later statements fail if they read a local view that has read {@code name}. */
  public void invalidateDependentViews(String name) {
    viewDependencies.invalidateDependentViews(name);
  }

  /** Returns the full name of what {@code name} refers to. */
  public TableName resolveName(TableName name) {
    return isLocal(name) ? name : qualifyName(name).orElse(name);
  }

  private Map<String, SqlOperator> getVisibleFunctions() {
    return localNames == LocalNames.VISIBLE ? functions : Map.of();
  }

  /** Returns a relation that exists only in this script. */
  public Optional<Relation> findLocalRelation(String name) {
    return Optional.ofNullable(relations.get(name));
  }

  public void putRelation(String name, Relation relation) {
    relations.put(name, relation);
    viewDependencies.removeView(name);
  }

  /** Returns the result of {@code compiler}, for which {@code name} refers to {@code relation}. */
  public <T> T compileWithRelation(String name, Relation relation, Supplier<T> compiler) {
    Relation hidden = relations.put(name, relation);
    try {
      return compiler.get();
    } finally {
      relations.compute(name, (_, _) -> hidden);
    }
  }

  /**
   * Defines the view {@code name} as the result of {@code compiler}, which compiles {@code sql}.
   */
  public void putView(String name, String sql, Supplier<Relation> compiler) {
    // The view may be compiled again after another USE.
    String viewSchemaName = schemaName;
    viewDependencies.compileView(
        name,
        () -> {
          putRelation(name, compileView(viewSchemaName, LocalNames.VISIBLE, compiler));
          functions.keySet().stream()
              .filter(
                  function ->
                      Pattern.compile(
                              "(?iu)(?<!\\w)" + Pattern.quote(function) + "[\"`]?\\s*(\\(|/\\*|--)")
                          .matcher(sql)
                          .find())
              .forEach(function -> viewDependencies.recordRead(function + CALL_SUFFIX));
        });
  }

  /**
   * A stream job of the initial SQL version has state from the earlier definition of {@code name}.
   */
  public void updateDependentViews(String name) {
    if (sqlVersion == SqlVersions.INITIAL) {
      viewDependencies.invalidateDependentViews(name);
    } else {
      viewDependencies.recompileDependentViews(name);
    }
  }

  public RandomCalls getRandomCalls() {
    return randomCalls;
  }

  /** Returns whether an expression of the script has become a literal of the submission time. */
  public boolean readsCurrentTime() {
    return readsCurrentTime;
  }

  public void markCurrentTimeRead() {
    readsCurrentTime = true;
  }

  public ClassLoader getUserClassLoader() {
    return userClassLoader;
  }

  public void setUserClassLoader(ClassLoader loader) {
    userClassLoader = loader;
  }

  public boolean hasFunction(String name) {
    return functions.containsKey(name);
  }

  @Override
  public boolean hasScalarFunction(String name) {
    SqlOperator function = getVisibleFunctions().get(name);
    return function != null && !function.isAggregator() && !(function instanceof SqlTableFunction);
  }

  public SqlOperator putFunction(String name, String className, boolean isDeterministic) {
    if (OperatorTable.isBuiltIn(name) || FunctionAliases.isAlias(name)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, name + " is the name of a built-in function");
    }
    Class<?> functionClass = UserFunction.loadClass(className, userClassLoader);
    SqlOperator function = UserOperators.createOperator(name, functionClass);
    if (isDeterministic || PurityAnalysis.isPure(functionClass)) {
      randomCalls.addDeterministicClass(functionClass.getName());
    }
    if (functions.put(name, function) != null && sqlVersion > SqlVersions.INITIAL) {
      viewDependencies.recompileDependentViews(name + CALL_SUFFIX);
    }
    return function;
  }

  @Override
  public Optional<List<Field>> findColumns(TableName name) {
    viewDependencies.recordRead(resolveName(name).toString());
    return findRelation(name).map(Relation::getColumns);
  }

  @Override
  public List<TableName> listQualifiers(TableName name) {
    Relation relation = findRelation(name).orElseThrow();
    return relation instanceof AliasedRows rows
        ? rows.listQualifiers()
        : Collections.nCopies(relation.getColumns().size(), resolveName(name));
  }

  @Override
  public Optional<List<Field>> findVersionColumns(TableName name, TableVersion version) {
    viewDependencies.recordRead(name.toString());
    return findRelation(name).map(relation -> relation.getVersion(version).getColumns());
  }

  @Override
  public long allocateRecursionId() {
    return ++lastRecursionId;
  }

  @Override
  public SqlOperatorTable getOperators() {
    return OperatorTable.addFunctions(getVisibleFunctions().values(), sqlVersion);
  }

  @Override
  public PlanningRules getRules() {
    return rules;
  }

  @Override
  public int getSqlVersion() {
    return sqlVersion;
  }

  @Override
  public boolean usesFirstReleaseLayout() {
    return usesFirstReleaseLayout;
  }

  @Override
  public void recordModifiedStar() {
    modifiedStarCount++;
  }

  @Override
  public void recordPlainStar() {
    plainStarCount++;
  }

  @Override
  public void recordNumberedName(String name, String numberedName) {
    namesByNumberedName.put(numberedName, name);
  }

  /** Returns the repeated name to which a query of the script has appended a number. */
  public Optional<String> findRepeatedName(String numberedName) {
    return Optional.ofNullable(namesByNumberedName.get(numberedName));
  }

  public int getPlainStarCount() {
    return plainStarCount;
  }

  public int getModifiedStarCount() {
    return modifiedStarCount;
  }
}
