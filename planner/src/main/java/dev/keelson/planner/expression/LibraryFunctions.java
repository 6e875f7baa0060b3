package dev.keelson.planner.expression;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.type.ReturnTypes;
import org.apache.calcite.sql.type.SqlReturnTypeInference;
import org.apache.calcite.sql.type.SqlTypeUtil;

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
        "concat concat_ws split_part btrim ltrim rtrim lpad rpad repeat reverse chr");
    library.addFunctions(DataType.VARCHAR, "regexp_extract regexp_substr regexp_replace");
    library.addFunctions(DataType.VARCHAR, "md5 sha1 sha256 hex to_hex to_base64 uuid");
    library.addFunctions(DataType.VARBINARY, "from_hex unhex from_base64");
    library.addFunctions(DataType.DATE, "to_date make_date date_add date_sub add_months next_day");
    library.addFunctions(
        DataType.TIMESTAMP,
        "now to_timestamp make_timestamp timestamp_seconds timestamp_millis timestamp_micros");
    library.addFunctions(
        DataType.TIMESTAMP, "from_utc_timestamp to_utc_timestamp convert_timezone");
    library.addFunctions(2, deriveType(types -> deriveTimeZoneType(types.get(1))), "timezone");
    library.addFunctions(
        2, deriveType(types -> deriveTimeZoneType(types.getFirst())), "at_time_zone");
    library.addFunctions(2, LibraryFunctions::inferFieldType, "date_part");
    library.addFunctions(2, ReturnTypes.ARG1, "date_trunc");
    library.addFunctions(
        DataType.BIGINT, "date_field day unix_timestamp unix_seconds unix_millis unix_micros");
    library.addFunctions(DataType.VARCHAR, "date_format to_char dayname monthname");
    library.addFunctions(
        DataType.VARCHAR, "get_json_object json_extract_string to_json array_join array_to_string");
    library.addFunctions(DataType.INTEGER, "json_array_length array_length size array_position");
    library.addFunctions(DataType.BOOLEAN, "array_contains map_contains_key");
    library.addFunctions(DataType.ofArray(DataType.VARCHAR), "split string_to_array");
    library.addFunctions(DataType.ofArray(DataType.BIGINT), "sequence");
    library.addFunctions(
        1, ReturnTypes.ARG0, "array_slice array_reverse array_distinct array_sort");
    library.addFunctions(1, binding -> inferConcatenatedType(binding, -1), "array_concat");
    library.addFunctions(2, binding -> inferConcatenatedType(binding, 1), "array_append");
    library.addFunctions(2, binding -> inferConcatenatedType(binding, 0), "array_prepend");
    library.addFunctions(
        1,
        deriveType(types -> getFields(types, 0).getLast().type()),
        "element_at array_min array_max");
    library.addFunctions(
        1,
        deriveType(types -> DataType.ofArray(getFields(types, 0).getFirst().type())),
        "map_keys");
    library.addFunctions(
        1,
        deriveType(types -> DataType.ofArray(getFields(types, 0).getLast().type())),
        "map_values");
    library.addFunctions(
        1,
        deriveType(
            types -> DataType.ofArray(new DataType(TypeKind.ROW, 0, 0, getFields(types, 0)))),
        "map_entries");
    library.addFunctions(2, deriveType(LibraryFunctions::deriveMapType), "map_from_arrays");
    library.addFunctions(
        1, ReturnTypes.ARG0, "substr left right trunc shiftleft shiftright array_compact");
    library.addFunctions(2, ReturnTypes.ARG0, "sort_array slice array_remove");
    library.addFunctions(
        2, binding -> inferConcatenatedType(binding, -1), "array_intersect array_except");
    library.addFunctions(1, deriveType(types -> getFields(types, 0).getFirst().type()), "flatten");
    library.addFunctions(DataType.BOOLEAN, "arrays_overlap");
    library.addFunctions(2, LibraryFunctions::inferRowType, "named_struct");
    library.addFunctions(DataType.ofArray(DataType.VARCHAR), "regexp_extract_all");
    library.addFunctions(
        DataType.VARCHAR,
        "substring_index format_number format_string parse_url url_encode url_decode bin");
    library.addFunctions(DataType.VARCHAR, "sha224 sha384 sha512 decode");
    library.addFunctions(DataType.VARBINARY, "encode");
    library.addFunctions(DataType.INTEGER, "levenshtein");
    library.addFunctions(DataType.BIGINT, "crc32 div width_bucket");
    library.addFunctions(DataType.DOUBLE, "log1p expm1 hypot nanvl months_between");
    library.addFunctions(2, ReturnTypes.LEAST_RESTRICTIVE, "pmod");
    library.addFunctions(1, LibraryFunctions::inferRoundedType, "bround");
    DataType textArray = DataType.ofArray(DataType.VARCHAR);
    library.addFunctions(deriveMapType(List.of(textArray, textArray)), "str_to_map");
    return library.functions;
  }

  /** Calcite's ROUND keeps its argument's type, which cannot hold 9.99 rounded to 10.0. */
  static SqlOperator createRound() {
    return new LibraryFunction("round", 1, LibraryFunctions::inferRoundedType);
  }

  private static RelDataType inferRoundedType(SqlOperatorBinding binding) {
    RelDataType type = binding.getOperandType(0);
    if (!SqlTypeUtil.isDecimal(type)) {
      return type;
    }
    int scale = binding.getOperandCount() == 1 ? 0 : type.getScale();
    if (binding.getOperandCount() == 2
        && binding.isOperandLiteral(1, false)
        && SqlTypeUtil.isIntType(binding.getOperandType(1))) {
      scale =
          Math.clamp(
              Objects.requireNonNullElse(binding.getOperandLiteralValue(1, Long.class), 0L),
              0,
              scale);
    }
    int precision =
        Math.min(type.getPrecision() - type.getScale() + 1 + scale, DataType.MAX_DECIMAL_PRECISION);
    return TypeMapping.toCalciteType(DataType.ofDecimal(precision, scale));
  }

  /**
   * Returns an array type that holds the operands: arrays, and one element at {@code elementIndex}.
   */
  private static RelDataType inferConcatenatedType(SqlOperatorBinding binding, int elementIndex) {
    List<RelDataType> elementTypes = new ArrayList<>();
    for (RelDataType type : binding.collectOperandTypes()) {
      RelDataType componentType = type.getComponentType();
      elementTypes.add(
          elementTypes.size() == elementIndex || componentType == null ? type : componentType);
    }
    RelDataType commonType = TypeMapping.TYPE_FACTORY.leastRestrictive(elementTypes);
    if (commonType == null) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The element types %s have no common type".formatted(elementTypes));
    }
    return TypeMapping.TYPE_FACTORY.createArrayType(commonType, -1);
  }

  /** The stored value of a field with a fraction is a number of microseconds. */
  private static RelDataType inferFieldType(SqlOperatorBinding binding) {
    return TypeMapping.toCalciteType(
        switch (getName(binding, 0).toUpperCase(Locale.ROOT)) {
          case "EPOCH" -> DataType.ofDecimal(18, 6);
          case "SECOND", "SECONDS" -> DataType.ofDecimal(8, 6);
          case "MILLISECOND", "MILLISECONDS" -> DataType.ofDecimal(8, 3);
          default -> DataType.BIGINT;
        });
  }

  /** The operands are pairs of a name and a value. */
  private static RelDataType inferRowType(SqlOperatorBinding binding) {
    if (binding.getOperandCount() % 2 != 0) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "NAMED_STRUCT expects pairs of a name and a value");
    }
    List<Field> fields = new ArrayList<>();
    for (int index = 0; index < binding.getOperandCount(); index += 2) {
      fields.add(
          new Field(
              getName(binding, index), TypeMapping.toDataType(binding.getOperandType(index + 1))));
    }
    return TypeMapping.toRowType(fields);
  }

  /** Returns an operand that must be a string literal or a time unit. */
  private static String getName(SqlOperatorBinding binding, int index) {
    if (binding instanceof SqlCallBinding call
        && call.operand(index) instanceof SqlIntervalQualifier unit) {
      return Convertlets.getUnitName(unit);
    }
    if (!binding.isOperandLiteral(index, false)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Argument %d of %s must be a string literal".formatted(index + 1, binding.getOperator()));
    }
    return String.valueOf(binding.getOperandLiteralValue(index, String.class));
  }

  private static SqlReturnTypeInference deriveType(Function<List<DataType>, DataType> rule) {
    return binding ->
        TypeMapping.toCalciteType(
            rule.apply(
                binding.collectOperandTypes().stream().map(TypeMapping::toDataType).toList()));
  }

  private static DataType deriveTimeZoneType(DataType type) {
    return type.kind() == TypeKind.TIMESTAMP_TZ ? DataType.TIMESTAMP : DataType.TIMESTAMP_TZ;
  }

  private static DataType deriveMapType(List<DataType> types) {
    Field key = new Field("key", getFields(types, 0).getFirst().type());
    Field value = new Field("value", getFields(types, 1).getFirst().type());
    return new DataType(TypeKind.MAP, 0, 0, List.of(key, value));
  }

  private static List<Field> getFields(List<DataType> types, int argumentIndex) {
    DataType type = types.get(argumentIndex);
    if (type.fields().isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Argument %d is %s; expected an ARRAY or a MAP".formatted(argumentIndex + 1, type));
    }
    return type.fields();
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
