package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlReturnTypeInference;

/** The result types of the built-in functions that Calcite's standard operator table lacks. */
final class LibraryFunctions {
  private final List<SqlOperator> functions = new ArrayList<>();

  private LibraryFunctions() {}

  static List<SqlOperator> createFunctions() {
    LibraryFunctions library = new LibraryFunctions();
    library.addFunctions(
        DataType.BOOLEAN, "contains starts_with ends_with regexp_like regexp_matches isnan isinf");
    library.addFunctions(
        DataType.INTEGER, "length bit_length locate strpos instr regexp_count bit_count");
    library.addFunctions(DataType.BIGINT, "hash64");
    library.addFunctions(DataType.DOUBLE, "log log2 pow sinh cosh tanh random");
    library.addFunctions(
        DataType.VARCHAR,
        "concat concat_ws split_part btrim ltrim rtrim lpad rpad repeat reverse chr translate3");
    library.addFunctions(DataType.VARCHAR, "regexp_extract regexp_substr regexp_replace");
    library.addFunctions(DataType.VARCHAR, "md5 sha1 sha256 hex to_hex to_base64 uuid");
    library.addFunctions(DataType.VARBINARY, "from_hex unhex from_base64");
    library.addFunctions(DataType.TIMESTAMP, "now");
    library.addFunctions(1, ReturnTypes.ARG0, "substr left right trunc shiftleft shiftright");
    return library.functions;
  }

  private void addFunctions(DataType resultType, String names) {
    addFunctions(0, _ -> TypeMapping.toCalciteType(resultType), names);
  }

  private void addFunctions(int minArgumentCount, SqlReturnTypeInference resultType, String names) {
    for (String name : names.split(" ", 0)) {
      functions.add(new LibraryFunction(name, minArgumentCount, resultType));
    }
  }
}
