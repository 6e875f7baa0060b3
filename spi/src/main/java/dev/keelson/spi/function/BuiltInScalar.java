package dev.keelson.spi.function;

import static dev.keelson.spi.function.FunctionDeclaration.declareCall;
import static dev.keelson.spi.function.FunctionDeclaration.declareInternal;
import static dev.keelson.spi.function.FunctionDeclaration.declareStandard;
import static dev.keelson.spi.function.FunctionProperty.ACCEPTS_NULL;
import static dev.keelson.spi.function.FunctionProperty.COMPARISON;
import static dev.keelson.spi.function.FunctionProperty.CONDITIONAL;
import static dev.keelson.spi.function.FunctionProperty.DIVISION;
import static dev.keelson.spi.function.FunctionProperty.INFALLIBLE;
import static dev.keelson.spi.function.FunctionProperty.NONDETERMINISTIC;
import static dev.keelson.spi.function.FunctionProperty.PARTIAL;
import static dev.keelson.spi.function.ParameterType.ANY;
import static dev.keelson.spi.function.ParameterType.ANY_ARRAY;
import static dev.keelson.spi.function.ParameterType.ANY_MAP;
import static dev.keelson.spi.function.ParameterType.BOOLEAN;
import static dev.keelson.spi.function.ParameterType.BYTES;
import static dev.keelson.spi.function.ParameterType.COLLECTION;
import static dev.keelson.spi.function.ParameterType.DATETIME;
import static dev.keelson.spi.function.ParameterType.INTEGER;
import static dev.keelson.spi.function.ParameterType.NUMBER;
import static dev.keelson.spi.function.ParameterType.STRING;
import static dev.keelson.spi.function.ParameterType.TEMPORAL;
import static dev.keelson.spi.function.ParameterType.TEXT;

import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;

/** The registry of scalar functions and operators. SQL reaches no function that is absent here. */
@SuppressWarnings("ImmutableEnumChecker") // A declaration does not change after initialization.
public enum BuiltInScalar implements BuiltInFunction {
  /** A user-defined or unknown function, or an expression that is no call. */
  NONE(declareInternal()),

  // Logic and comparison
  AND(declareStandard().setProperties(CONDITIONAL, INFALLIBLE, ACCEPTS_NULL)),
  OR(declareStandard().setProperties(CONDITIONAL, INFALLIBLE, ACCEPTS_NULL)),
  NOT(declareStandard().setProperties(INFALLIBLE)),
  EQUAL(declareStandard().setProperties(COMPARISON, INFALLIBLE)),
  NOT_EQUAL(declareStandard().setProperties(COMPARISON, INFALLIBLE)),
  LESS(declareStandard().setProperties(COMPARISON, INFALLIBLE)),
  LESS_OR_EQUAL(declareStandard().setProperties(COMPARISON, INFALLIBLE)),
  GREATER(declareStandard().setProperties(COMPARISON, INFALLIBLE)),
  GREATER_OR_EQUAL(declareStandard().setProperties(COMPARISON, INFALLIBLE)),
  IS_DISTINCT_FROM(declareStandard().setProperties(INFALLIBLE, ACCEPTS_NULL)),
  IS_NULL(declareStandard().setProperties(INFALLIBLE, ACCEPTS_NULL)),
  IS_NOT_NULL(declareStandard().setProperties(INFALLIBLE, ACCEPTS_NULL)),
  IN(declareStandard().setProperties(INFALLIBLE, ACCEPTS_NULL)),
  OVERLAPS(declareStandard().setProperties(ACCEPTS_NULL)),
  CASE(declareStandard().setAliases("if").setProperties(CONDITIONAL, ACCEPTS_NULL)),
  COALESCE(declareStandard().setAliases("ifnull", "nvl").setProperties(CONDITIONAL, ACCEPTS_NULL)),
  NULLIF(declareStandard().setProperties(ACCEPTS_NULL)),
  LEAST(declareStandard().setProperties(ACCEPTS_NULL)),
  GREATEST(declareStandard().setProperties(ACCEPTS_NULL)),
  /** True wherever its argument is true or fails. */
  TRUE_OR_FAILING(declareInternal()),
  /** Takes a value and its column's name, and is true or fails. */
  REQUIRE_NOT_NULL(declareInternal()),
  /** Takes a condition and a message, and is true or fails with the message. */
  REQUIRE_TRUE(declareInternal()),
  /** Takes a string, a maximum length and its column's name, and is true or fails. */
  REQUIRE_MAX_LENGTH(declareInternal()),
  /** Fails with its argument as the message, unless that is NULL. Only stored plans call it. */
  RAISE_UNSUPPORTED(declareInternal().setProperties(PARTIAL)),

  // Conversions
  CAST(declareStandard()),
  TRY_CAST(declareStandard()),
  /** A cast that fails if it would round, truncate or shift the value. */
  EXACT_CAST(declareInternal().setProperties(PARTIAL)),
  /** A cast of text to TIMESTAMP that fails for an offset other than zero. */
  LOCAL_TIME_CAST(declareInternal().setProperties(PARTIAL)),
  /** As {@link #LOCAL_TIME_CAST}, but invalid text gives NULL. */
  TRY_EXACT_CAST(declareInternal()),
  /** Returns the text of a timestamp, and fails if it has an offset, even that of UTC. */
  REJECT_OFFSET(declareInternal().setProperties(PARTIAL)),
  /** Rounds the text of a time or timestamp to six fractional digits. Other text is unchanged. */
  ROUND_TIME_TEXT(declareStandard()),
  /**
   * A cast to a DECIMAL of larger scale. A value out of range becomes one just outside the range.
   */
  SATURATING_CAST(declareInternal().setProperties(INFALLIBLE)),
  /** A BIGINT by which an exact and a floating-point number compare without rounding. */
  NUMBER_KEY(declareInternal().setProperties(INFALLIBLE)),

  // Numbers
  ADD(declareStandard()),
  SUBTRACT(declareStandard()),
  MULTIPLY(declareStandard().setAliases("*")),
  DIVIDE(declareStandard().setProperties(DIVISION)),
  NEGATE(declareStandard()),
  MOD(
      declareCall(ResultType.REMAINDER, NUMBER, NUMBER)
          .setPlanName("modulo")
          .setProperties(DIVISION)),
  PMOD(declareCall(ResultType.COMMON, NUMBER, NUMBER).setProperties(DIVISION)),
  DIV(declareCall(ResultType.BIGINT, INTEGER, INTEGER).setProperties(DIVISION)),
  ABS(declareCall(ResultType.FIRST_ARGUMENT, ANY)),
  SIGN(declareCall(ResultType.SIGN, NUMBER).setAliases("signum")),
  FLOOR(declareStandard()),
  CEIL(declareStandard()),
  ROUND(declareCall(ResultType.ROUNDED, NUMBER, INTEGER).makeLastOptional()),
  BROUND(declareCall(ResultType.ROUNDED, NUMBER, INTEGER).makeLastOptional()),
  TRUNC(declareCall(ResultType.FIRST_ARGUMENT, ANY, ANY).makeLastOptional().setAliases("truncate")),
  WIDTH_BUCKET(
      declareCall(ResultType.BIGINT, NUMBER, NUMBER, NUMBER, INTEGER).setProperties(PARTIAL)),
  SQRT(declareCall(ResultType.DOUBLE, NUMBER).setProperties(PARTIAL)),
  CBRT(declareCall(ResultType.DOUBLE, NUMBER)),
  EXP(declareCall(ResultType.DOUBLE, NUMBER)),
  EXPM1(declareCall(ResultType.DOUBLE, NUMBER)),
  LN(declareCall(ResultType.DOUBLE, NUMBER).setProperties(PARTIAL)),
  LOG(declareCall(ResultType.DOUBLE, NUMBER, NUMBER).makeLastOptional().setProperties(PARTIAL)),
  LOG10(declareCall(ResultType.DOUBLE, NUMBER).setProperties(PARTIAL)),
  LOG2(declareCall(ResultType.DOUBLE, NUMBER).setProperties(PARTIAL)),
  LOG1P(declareCall(ResultType.DOUBLE, NUMBER).setProperties(PARTIAL)),
  POWER(declareCall(ResultType.DOUBLE, NUMBER, NUMBER).setAliases("pow").setProperties(PARTIAL)),
  HYPOT(declareCall(ResultType.DOUBLE, NUMBER, NUMBER)),
  SIN(declareCall(ResultType.DOUBLE, NUMBER)),
  COS(declareCall(ResultType.DOUBLE, NUMBER)),
  TAN(declareCall(ResultType.DOUBLE, NUMBER)),
  COT(declareCall(ResultType.DOUBLE, NUMBER)),
  ASIN(declareCall(ResultType.DOUBLE, NUMBER).setProperties(PARTIAL)),
  ACOS(declareCall(ResultType.DOUBLE, NUMBER).setProperties(PARTIAL)),
  ATAN(declareCall(ResultType.DOUBLE, NUMBER)),
  ATAN2(declareCall(ResultType.DOUBLE, NUMBER, NUMBER)),
  SINH(declareCall(ResultType.DOUBLE, NUMBER)),
  COSH(declareCall(ResultType.DOUBLE, NUMBER)),
  TANH(declareCall(ResultType.DOUBLE, NUMBER)),
  DEGREES(declareCall(ResultType.DOUBLE, NUMBER)),
  RADIANS(declareCall(ResultType.DOUBLE, NUMBER)),
  PI(declareStandard()),
  ISNAN(declareCall(ResultType.BOOLEAN, NUMBER)),
  ISINF(declareCall(ResultType.BOOLEAN, NUMBER)),
  NANVL(declareCall(ResultType.DOUBLE, NUMBER, NUMBER)),
  /** NANVL of two DOUBLE values, whose second may be NULL without making every result NULL. */
  REPLACE_NAN(declareInternal().setProperties(ACCEPTS_NULL)),
  BITAND(declareCall(ResultType.COMMON, INTEGER, INTEGER)),
  BITOR(declareCall(ResultType.COMMON, INTEGER, INTEGER)),
  BITXOR(declareCall(ResultType.COMMON, INTEGER, INTEGER)),
  BITNOT(declareCall(ResultType.FIRST_ARGUMENT, INTEGER)),
  BIT_COUNT(declareCall(ResultType.INTEGER, INTEGER).setAliases("bitcount")),
  SHIFTLEFT(declareCall(ResultType.FIRST_ARGUMENT, INTEGER, INTEGER).setProperties(PARTIAL)),
  SHIFTRIGHT(declareCall(ResultType.FIRST_ARGUMENT, INTEGER, INTEGER).setProperties(PARTIAL)),
  RAND(declareCall(ResultType.DOUBLE).setAliases("random").setProperties(NONDETERMINISTIC)),
  RAND_INTEGER(declareCall(ResultType.INTEGER, INTEGER).setProperties(NONDETERMINISTIC)),

  // Strings
  CONCATENATE(declareStandard().setAliases("||").setPlanName("||")),
  CONCAT(declareCall(ResultType.CONCATENATED, ANY).makeVariadic().setProperties(ACCEPTS_NULL)),
  CONCAT_WS(
      declareCall(ResultType.VARCHAR, STRING, ANY)
          .makeLastOptional()
          .makeVariadic()
          .setProperties(ACCEPTS_NULL)),
  LENGTH(
      declareCall(ResultType.INTEGER, BYTES).setAliases("len", "char_length", "character_length")),
  OCTET_LENGTH(declareCall(ResultType.INTEGER, BYTES)),
  BIT_LENGTH(declareCall(ResultType.INTEGER, BYTES)),
  ASCII(declareCall(ResultType.INTEGER, TEXT)),
  CHR(declareCall(ResultType.VARCHAR, INTEGER).setProperties(PARTIAL)),
  SUBSTRING(declareStandard()),
  SUBSTR(declareCall(ResultType.FIRST_ARGUMENT, BYTES, INTEGER, INTEGER).makeLastOptional()),
  LEFT(declareCall(ResultType.FIRST_ARGUMENT, BYTES, INTEGER)),
  RIGHT(declareCall(ResultType.FIRST_ARGUMENT, BYTES, INTEGER)),
  SPLIT_PART(declareCall(ResultType.VARCHAR, STRING, STRING, INTEGER)),
  SUBSTRING_INDEX(declareCall(ResultType.VARCHAR, STRING, STRING, INTEGER)),
  OVERLAY(declareStandard()),
  POSITION(declareStandard()),
  LOCATE(declareCall(ResultType.INTEGER, BYTES, BYTES, INTEGER).makeLastOptional()),
  STRPOS(declareCall(ResultType.INTEGER, BYTES, BYTES).setAliases("instr")),
  CONTAINS(declareCall(ResultType.BOOLEAN, BYTES, BYTES)),
  STARTS_WITH(declareCall(ResultType.BOOLEAN, BYTES, BYTES).setAliases("startswith")),
  ENDS_WITH(declareCall(ResultType.BOOLEAN, BYTES, BYTES).setAliases("endswith")),
  UPPER(declareCall(ResultType.VARCHAR, TEXT).setAliases("ucase")),
  LOWER(declareCall(ResultType.VARCHAR, TEXT).setAliases("lcase")),
  INITCAP(declareCall(ResultType.VARCHAR, TEXT)),
  REVERSE(declareCall(ResultType.VARCHAR, TEXT)),
  REPEAT(declareCall(ResultType.VARCHAR, TEXT, INTEGER)),
  REPLACE(declareCall(ResultType.VARCHAR, TEXT, TEXT, TEXT)),
  TRANSLATE3(declareStandard()),
  TRIM(declareStandard()),
  BTRIM(declareCall(ResultType.VARCHAR, TEXT, TEXT).makeLastOptional()),
  LTRIM(declareCall(ResultType.VARCHAR, TEXT, TEXT).makeLastOptional()),
  RTRIM(declareCall(ResultType.VARCHAR, TEXT, TEXT).makeLastOptional()),
  LPAD(declareCall(ResultType.VARCHAR, TEXT, INTEGER, TEXT).makeLastOptional()),
  RPAD(declareCall(ResultType.VARCHAR, TEXT, INTEGER, TEXT).makeLastOptional()),
  FORMAT_STRING(
      declareCall(ResultType.VARCHAR, STRING, ANY)
          .makeLastOptional()
          .makeVariadic()
          .setAliases("printf")
          .setProperties(ACCEPTS_NULL)),
  FORMAT_NUMBER(declareCall(ResultType.VARCHAR, NUMBER, INTEGER)),
  LEVENSHTEIN(declareCall(ResultType.INTEGER, STRING, STRING)),
  PARSE_URL(declareCall(ResultType.VARCHAR, STRING, STRING, STRING).makeLastOptional()),
  URL_ENCODE(declareCall(ResultType.VARCHAR, STRING)),
  URL_DECODE(declareCall(ResultType.VARCHAR, STRING).setProperties(PARTIAL)),
  STR_TO_MAP(declareCall(ResultType.VARCHAR_MAP, STRING, STRING, STRING).setProperties(PARTIAL)),

  // Patterns
  LIKE(declareStandard()),
  ILIKE(declareStandard()),
  SIMILAR_TO(declareStandard().setAliases("similar to").setPlanName("similar to")),
  REGEXP_LIKE(
      declareCall(ResultType.BOOLEAN, STRING, STRING, STRING)
          .makeLastOptional()
          .setAliases("rlike", "regexp", "regexp_matches")),
  REGEXP_COUNT(declareCall(ResultType.INTEGER, STRING, STRING)),
  REGEXP_EXTRACT(declareCall(ResultType.VARCHAR, STRING, STRING, INTEGER).makeLastOptional()),
  REGEXP_SUBSTR(declareCall(ResultType.VARCHAR, STRING, STRING)),
  REGEXP_EXTRACT_ALL(
      declareCall(ResultType.VARCHAR_ARRAY, STRING, STRING, INTEGER).makeLastOptional()),
  REGEXP_REPLACE(
      declareCall(ResultType.VARCHAR, STRING, STRING, STRING, STRING).makeLastOptional()),

  // Hashes and encodings
  HASH64(declareCall(ResultType.BIGINT, ANY).makeVariadic().setProperties(ACCEPTS_NULL)),
  MD5(declareCall(ResultType.VARCHAR, BYTES)),
  SHA1(declareCall(ResultType.VARCHAR, BYTES)),
  SHA224(declareCall(ResultType.VARCHAR, BYTES)),
  SHA256(declareCall(ResultType.VARCHAR, BYTES)),
  SHA384(declareCall(ResultType.VARCHAR, BYTES)),
  SHA512(declareCall(ResultType.VARCHAR, BYTES)),
  CRC32(declareCall(ResultType.BIGINT, BYTES)),
  BIN(declareCall(ResultType.VARCHAR, INTEGER)),
  HEX(declareCall(ResultType.VARCHAR, ANY)),
  TO_HEX(declareCall(ResultType.VARCHAR, ANY)),
  UNHEX(declareCall(ResultType.VARBINARY, STRING).setAliases("from_hex").setProperties(PARTIAL)),
  TO_BASE64(declareCall(ResultType.VARCHAR, BYTES).setAliases("base64")),
  FROM_BASE64(
      declareCall(ResultType.VARBINARY, STRING).setAliases("unbase64").setProperties(PARTIAL)),
  ENCODE(declareCall(ResultType.VARBINARY, STRING, STRING)),
  DECODE(declareCall(ResultType.VARCHAR, BYTES, STRING)),
  UUID(declareCall(ResultType.VARCHAR).setProperties(NONDETERMINISTIC)),

  // Dates and times
  CURRENT_TIMESTAMP(declareStandard().setAliases("localtimestamp")),
  CURRENT_DATE(declareStandard()),
  CURRENT_TIME(declareStandard().setAliases("localtime")),
  NOW(declareCall(ResultType.TIMESTAMP)),
  EXTRACT(declareStandard()),
  DATE_PART(declareCall(ResultType.DATETIME_FIELD, ANY, TEMPORAL)),

  YEAR(declareCall(ResultType.BIGINT, TEMPORAL)),
  QUARTER(declareCall(ResultType.BIGINT, TEMPORAL)),
  MONTH(declareCall(ResultType.BIGINT, TEMPORAL)),
  WEEK(declareCall(ResultType.BIGINT, TEMPORAL).setAliases("weekofyear")),
  DAY(declareCall(ResultType.BIGINT, TEMPORAL)),
  DAYOFMONTH(declareCall(ResultType.BIGINT, TEMPORAL)),
  DAYOFYEAR(declareCall(ResultType.BIGINT, TEMPORAL)),
  HOUR(declareCall(ResultType.BIGINT, TEMPORAL)),
  MINUTE(declareCall(ResultType.BIGINT, TEMPORAL)),
  SECOND(declareCall(ResultType.BIGINT, TEMPORAL)),

  DAYOFWEEK(declareCall(ResultType.BIGINT, DATETIME)),
  DATE_TRUNC(declareCall(ResultType.SECOND_ARGUMENT, ANY, TEMPORAL)),
  /** Takes a stride, a timestamp and an origin. */
  DATE_BIN(declareInternal()),
  TIMESTAMPADD(declareStandard()),
  TIMESTAMPDIFF(declareStandard()),
  DATE_ADD(declareCall(ResultType.DATE, DATETIME, INTEGER)),
  DATE_SUB(declareCall(ResultType.DATE, DATETIME, INTEGER)),
  ADD_MONTHS(declareCall(ResultType.DATE, DATETIME, INTEGER)),
  MONTHS_BETWEEN(declareCall(ResultType.DOUBLE, DATETIME, DATETIME)),
  LAST_DAY(declareCall(ResultType.DATE, DATETIME)),
  NEXT_DAY(declareCall(ResultType.DATE, DATETIME, STRING)),
  MAKE_DATE(declareCall(ResultType.DATE, INTEGER, INTEGER, INTEGER).setProperties(PARTIAL)),
  MAKE_TIMESTAMP(
      declareCall(ResultType.TIMESTAMP, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, NUMBER)
          .setProperties(PARTIAL)),
  DATE(declareStandard()),
  TO_DATE(declareCall(ResultType.DATE, ANY, STRING).makeLastOptional().setProperties(PARTIAL)),
  TO_TIMESTAMP(
      declareCall(ResultType.TIMESTAMP, ANY, STRING).makeLastOptional().setProperties(PARTIAL)),
  TO_CHAR(declareCall(ResultType.VARCHAR, TEMPORAL, STRING)),
  DATE_FORMAT(declareCall(ResultType.VARCHAR, TEMPORAL, STRING)),
  DAYNAME(declareCall(ResultType.VARCHAR, DATETIME).setPlanName("dayname_v2")),
  MONTHNAME(declareCall(ResultType.VARCHAR, DATETIME).setPlanName("monthname_v2")),
  UNIX_SECONDS(declareCall(ResultType.BIGINT, DATETIME).setAliases("unix_timestamp")),
  UNIX_MILLIS(declareCall(ResultType.BIGINT, DATETIME)),
  UNIX_MICROS(declareCall(ResultType.BIGINT, DATETIME)),
  TIMESTAMP_SECONDS(declareCall(ResultType.TIMESTAMP, NUMBER)),
  TIMESTAMP_MILLIS(declareCall(ResultType.TIMESTAMP, NUMBER)),
  TIMESTAMP_MICROS(declareCall(ResultType.TIMESTAMP, NUMBER)),
  TIMEZONE(declareCall(ResultType.SECOND_IN_ZONE, STRING, DATETIME)),
  AT_TIME_ZONE(declareCall(ResultType.FIRST_IN_ZONE, DATETIME, STRING)),
  FROM_UTC_TIMESTAMP(declareCall(ResultType.TIMESTAMP, DATETIME, STRING)),
  TO_UTC_TIMESTAMP(
      declareCall(ResultType.TIMESTAMP, DATETIME, STRING).setPlanName("to_utc_timestamp_v2")),
  CONVERT_TIMEZONE(
      declareCall(ResultType.TIMESTAMP, STRING, STRING, DATETIME)
          .setPlanName("convert_timezone_v2")),

  // ARRAY, MAP and ROW
  ARRAY(declareStandard().setProperties(ACCEPTS_NULL)),
  MAP(declareStandard().setProperties(ACCEPTS_NULL)),
  ROW(declareStandard().setProperties(ACCEPTS_NULL)),
  NAMED_STRUCT(
      declareCall(ResultType.NAMED_ROW, STRING, ANY).makeVariadic().setProperties(ACCEPTS_NULL)),
  /** Takes a row and the index of a field. */
  FIELD(declareInternal()),
  ITEM(declareStandard()),
  ELEMENT_AT(declareCall(ResultType.ELEMENT, COLLECTION, ANY)),
  CARDINALITY(
      declareCall(ResultType.INTEGER, COLLECTION).setAliases("size", "array_size", "array_length")),
  ARRAY_CONTAINS(declareCall(ResultType.BOOLEAN, ANY_ARRAY, ANY)),
  ARRAY_POSITION(
      declareCall(ResultType.INTEGER, ANY_ARRAY, ANY)
          .setPlanName("array_position_v2")
          .setProperties(ACCEPTS_NULL)),
  ARRAY_MIN(declareCall(ResultType.ELEMENT, ANY_ARRAY)),
  ARRAY_MAX(declareCall(ResultType.ELEMENT, ANY_ARRAY)),
  ARRAY_CONCAT(
      declareCall(ResultType.COMMON, ANY_ARRAY).makeVariadic().setProperties(ACCEPTS_NULL)),
  ARRAY_APPEND(declareCall(ResultType.APPENDED, ANY_ARRAY, ANY).setProperties(ACCEPTS_NULL)),
  ARRAY_PREPEND(declareCall(ResultType.PREPENDED, ANY, ANY_ARRAY).setProperties(ACCEPTS_NULL)),
  ARRAY_SLICE(declareCall(ResultType.FIRST_ARGUMENT, ANY_ARRAY, INTEGER, INTEGER)),
  SLICE(declareCall(ResultType.FIRST_ARGUMENT, ANY_ARRAY, INTEGER, INTEGER)),
  ARRAY_SORT(declareCall(ResultType.FIRST_ARGUMENT, ANY_ARRAY)),
  SORT_ARRAY(declareCall(ResultType.FIRST_ARGUMENT, ANY_ARRAY, BOOLEAN)),
  ARRAY_REVERSE(declareCall(ResultType.FIRST_ARGUMENT, ANY_ARRAY)),
  ARRAY_DISTINCT(declareCall(ResultType.FIRST_ARGUMENT, ANY_ARRAY)),
  ARRAY_COMPACT(declareCall(ResultType.FIRST_ARGUMENT, ANY_ARRAY)),
  ARRAY_REMOVE(
      declareCall(ResultType.APPENDED, ANY_ARRAY, ANY)
          .setPlanName("array_remove_v2")
          .setProperties(ACCEPTS_NULL)),
  ARRAY_INTERSECT(declareCall(ResultType.COMMON, ANY_ARRAY, ANY_ARRAY)),
  ARRAY_EXCEPT(declareCall(ResultType.COMMON, ANY_ARRAY, ANY_ARRAY)),
  ARRAYS_OVERLAP(declareCall(ResultType.BOOLEAN, ANY_ARRAY, ANY_ARRAY)),
  ARRAY_JOIN(declareCall(ResultType.VARCHAR, ANY_ARRAY, STRING).setAliases("array_to_string")),
  ARRAY_ZIP(declareInternal()),
  FLATTEN(declareCall(ResultType.ELEMENT, ANY_ARRAY)),
  SPLIT(declareCall(ResultType.VARCHAR_ARRAY, STRING, STRING)),
  STRING_TO_ARRAY(
      declareCall(ResultType.VARCHAR_ARRAY, STRING, STRING).setPlanName("string_to_array_v2")),
  SEQUENCE(
      declareCall(ResultType.BIGINT_ARRAY, INTEGER, INTEGER, INTEGER)
          .makeLastOptional()
          .setPlanName("sequence_v2")
          .setProperties(PARTIAL)),
  MAP_CONTAINS_KEY(declareCall(ResultType.BOOLEAN, ANY_MAP, ANY)),
  MAP_KEYS(declareCall(ResultType.KEY_ARRAY, ANY_MAP)),
  MAP_VALUES(declareCall(ResultType.VALUE_ARRAY, ANY_MAP)),
  MAP_ENTRIES(declareCall(ResultType.ENTRY_ARRAY, ANY_MAP)),
  MAP_FROM_ARRAYS(declareCall(ResultType.ZIPPED_MAP, ANY_ARRAY, ANY_ARRAY).setProperties(PARTIAL)),

  // Byte strings that sort in the SQL order of nested values
  ORDER_KEY(declareInternal()),
  ATTACH_VALUE(declareInternal()),
  DETACH_VALUE(declareInternal()),
  MAX_BY_KEY(declareInternal()),
  MIN_BY_KEY(declareInternal()),
  SELECTED_VALUE(declareInternal()),

  // JSON
  JSON_VALUE(declareStandard().setProperties(ACCEPTS_NULL)),
  JSON_QUERY(declareStandard().setProperties(ACCEPTS_NULL)),
  JSON_EXISTS(declareStandard()),
  JSON_OBJECT(declareStandard().setProperties(ACCEPTS_NULL)),
  JSON_ARRAY(declareStandard().setProperties(ACCEPTS_NULL)),
  IS_JSON_VALUE(declareStandard().setAliases("is json value").setPlanName("is json value")),
  IS_JSON_OBJECT(declareStandard().setAliases("is json object").setPlanName("is json object")),
  IS_JSON_ARRAY(declareStandard().setAliases("is json array").setPlanName("is json array")),
  IS_JSON_SCALAR(declareStandard().setAliases("is json scalar").setPlanName("is json scalar")),
  GET_JSON_OBJECT(
      declareCall(ResultType.VARCHAR, STRING, STRING).setAliases("json_extract_string")),
  JSON_ARRAY_LENGTH(declareCall(ResultType.INTEGER, STRING, STRING).makeLastOptional()),
  TO_JSON(declareCall(ResultType.VARCHAR, ANY).setAliases("json_string")),

  // The kernels that only Trino's dialect reaches; see trino_functions.txt
  TRY(declareInternal().setProperties(ACCEPTS_NULL)),
  ARRAY_TRANSFORM(declareInternal().setProperties(PARTIAL, ACCEPTS_NULL)),
  ARRAY_FILTER(declareInternal().setProperties(PARTIAL, ACCEPTS_NULL)),
  ARRAY_REDUCE(declareInternal().setProperties(PARTIAL, ACCEPTS_NULL)),
  IEEE_MATH(declareInternal()),
  IEEE_COMPARE(declareInternal()),
  STRICT_FORMAT(declareInternal()),
  ROUND_TIME(declareInternal()),
  SIGNED_SUBSTR(declareInternal()),
  JSON_SELECT(declareInternal()),
  VALUE_TO_JSON(declareInternal()),
  MAP_OF_FIRST_ENTRIES(declareInternal()),
  RAISE_INVALID(declareInternal().setProperties(PARTIAL)),
  SIGNED_MATH(declareInternal().setProperties(PARTIAL, ACCEPTS_NULL)),
  SIGNED_ZERO(declareInternal().setProperties(PARTIAL, ACCEPTS_NULL)),
  STRICT_PARSE(declareInternal().setProperties(PARTIAL)),
  WRITTEN_ZONE(declareInternal().setProperties(PARTIAL)),
  ZONED_LOCAL(declareInternal().setProperties(PARTIAL)),
  ZONED_INSTANT(declareInternal().setProperties(PARTIAL)),
  ZONED_TRUNC(declareInternal().setProperties(PARTIAL)),
  ZONED_ADD(declareInternal().setProperties(PARTIAL)),
  ZONED_DIFF(declareInternal().setProperties(PARTIAL)),
  PATTERN_FORMAT(declareInternal().setProperties(PARTIAL)),
  PATTERN_PARSE(declareInternal().setProperties(PARTIAL)),
  SPLIT_FIELD(declareInternal().setProperties(PARTIAL)),
  SPLIT_LIMITED(declareInternal().setProperties(PARTIAL)),
  DECODE_UTF8(declareInternal().setProperties(PARTIAL)),
  TO_RADIX(declareInternal().setProperties(PARTIAL)),
  FROM_RADIX(declareInternal().setProperties(PARTIAL)),
  TRINO_REGEXP(declareInternal().setProperties(PARTIAL)),
  JSON_NORMALIZE(declareInternal().setProperties(PARTIAL)),
  JSON_TO_VALUE(declareInternal().setProperties(PARTIAL)),

  // Earlier definitions, which stored plans contain
  /** In f316c2a, a floating-point tie was rounded away from zero if a digit count was given. */
  ROUND_V0(declareInternal()),
  /** In f316c2a, a name did not have its token's letter case, and SSSS was no token. */
  TO_CHAR_V0(declareInternal()),
  /** TO_TIMESTAMP or TO_DATE. In f316c2a, YY was a year from 2000 to 2099. */
  TO_TIMESTAMP_V0(declareInternal().setProperties(PARTIAL)),
  /** The full name. */
  DAYNAME_V1(declareInternal().setPlanName("dayname")),
  /** The full name. */
  MONTHNAME_V1(declareInternal().setPlanName("monthname")),
  /** NULL if the value is NULL. */
  ARRAY_POSITION_V1(declareInternal().setPlanName("array_position")),
  /** NULL if the value is NULL. */
  ARRAY_REMOVE_V1(declareInternal().setPlanName("array_remove")),
  /** The same as {@link #SPLIT}. */
  STRING_TO_ARRAY_V1(declareInternal().setPlanName("string_to_array")),
  /** The default step is 1, and a step in the wrong direction gives an empty array. */
  SEQUENCE_V1(declareInternal().setPlanName("sequence")),
  /** An ambiguous local time is the later instant. */
  TO_UTC_TIMESTAMP_V1(declareInternal().setPlanName("to_utc_timestamp")),
  /** An ambiguous local time is the later instant. */
  CONVERT_TIMEZONE_V1(declareInternal().setPlanName("convert_timezone"));

  private static final FunctionIndex<BuiltInScalar> INDEX = new FunctionIndex<>(values(), NONE);

  private final FunctionDeclaration declaration;

  BuiltInScalar(FunctionDeclaration declaration) {
    this.declaration = declaration;
  }

  public static BuiltInScalar getFunction(Call call) {
    return INDEX.getByPlanName(call.getFunctionName(), call.getClassName());
  }

  /** Returns whether {@code call} succeeds for all values of its arguments. */
  public static boolean isInfallibleCall(Expression call) {
    BuiltInScalar function = getFunction(call.getCall());
    return function.hasProperty(INFALLIBLE)
        || (function == CAST
            && call.getType().getKind().equals("BIGINT")
            && call.getCall().getArguments(0).getType().getKind().equals("INTEGER"));
  }

  /** Returns the function with this name or alias in any case, or {@link #NONE}. */
  public static BuiltInScalar getBySqlName(String name) {
    return INDEX.getBySqlName(name);
  }

  @Override
  public FunctionDeclaration getDeclaration() {
    return declaration;
  }
}
