package dev.keelson.planner.sql;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.UserFunction;
import dev.keelson.planner.expression.OperatorTable;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.expression.UserOperators;
import dev.keelson.planner.script.FunctionAliases;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.calcite.config.CalciteConnectionConfig;
import org.apache.calcite.config.CalciteConnectionProperty;
import org.apache.calcite.jdbc.CalciteSchema;
import org.apache.calcite.prepare.CalciteCatalogReader;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeFactory;
import org.apache.calcite.schema.impl.AbstractTable;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorTable;

/** The relations and functions that a script has defined so far. Names ignore case. */
public final class Catalog {
  private static final CalciteConnectionConfig READER_CONFIG =
      CalciteConnectionConfig.DEFAULT.set(CalciteConnectionProperty.CASE_SENSITIVE, "false");
  private static final Map<String, DataType> TYPE_ALIASES =
      Map.of(
          "string",
          DataType.VARCHAR,
          "text",
          DataType.VARCHAR,
          "long",
          DataType.BIGINT,
          "timestamp_ntz",
          DataType.TIMESTAMP,
          "bytes",
          DataType.VARBINARY,
          "timestamptz",
          DataType.TIMESTAMP_TZ,
          "timestamp_ltz",
          DataType.TIMESTAMP_TZ);

  private final Map<String, Relation> relations = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Map<String, SqlOperator> functions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private AtomicLong lastRecursionId = new AtomicLong();
  private ClassLoader userClassLoader = Catalog.class.getClassLoader();

  public Optional<Relation> findRelation(String name) {
    return Optional.ofNullable(relations.get(name));
  }

  public void putRelation(String name, Relation relation) {
    relations.put(name, relation);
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

  public SqlOperator putFunction(String name, String className) {
    if (OperatorTable.isBuiltIn(name) || FunctionAliases.isAlias(name)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, name + " is the name of a built-in function");
    }
    SqlOperator function =
        UserOperators.createOperator(name, UserFunction.loadClass(className, userClassLoader));
    functions.put(name, function);
    return function;
  }

  /** Returns a catalog whose later definitions do not affect this one. */
  Catalog copyCatalog() {
    Catalog copy = new Catalog();
    copy.relations.putAll(relations);
    copy.functions.putAll(functions);
    copy.userClassLoader = userClassLoader;
    copy.lastRecursionId = lastRecursionId;
    return copy;
  }

  /** Returns a number above 0 that no other WITH RECURSIVE of the script has. */
  long allocateRecursionId() {
    return lastRecursionId.incrementAndGet();
  }

  SqlOperatorTable getOperators() {
    return OperatorTable.addFunctions(functions.values());
  }

  CalciteCatalogReader createReader() {
    CalciteSchema schema = CalciteSchema.createRootSchema(false, false);
    TYPE_ALIASES.forEach((name, type) -> schema.add(name, _ -> TypeMapping.toCalciteType(type)));
    relations.forEach(
        (name, relation) ->
            schema.add(
                name,
                new AbstractTable() {
                  @Override
                  public RelDataType getRowType(RelDataTypeFactory typeFactory) {
                    return TypeMapping.toRowType(relation.getColumns());
                  }
                }));
    return new CalciteCatalogReader(schema, List.of(), TypeMapping.TYPE_FACTORY, READER_CONFIG);
  }
}
