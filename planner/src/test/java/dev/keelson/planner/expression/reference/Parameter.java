package dev.keelson.planner.expression.reference;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A placeholder of a call template; see {@code parameters.txt}.
 *
 * @param texts the values of {@code defaultType}; if empty, each type's own boundary values apply
 */
record Parameter(String name, DataType defaultType, Conversion conversion, List<String> texts) {
  /** What a reference engine needs explicitly where Keelson converts an argument implicitly. */
  enum Conversion {
    NONE,
    /** Any scalar becomes its text. */
    TEXT,
    /** Any scalar other than a VARBINARY becomes its text. */
    STRING,

    /** A time, a timestamp or an interval becomes its text. */
    TEMPORAL_TEXT,
    DOUBLE,
    /** A position or a count is limited to 32 bits, which selects the same part of a value. */
    POSITION,
    /** An integer has 32 bits if it fits. */
    INTEGER,
    /** Text and a DATE become a TIMESTAMP. */
    TIMESTAMP
  }

  // DuckDB compares the entries of maps in the order of their insertion.
  private static final List<String> SORTED_KEYS = List.of("", "a", "abc");
  private static final int NULL_PERIOD = 16;
  private static final long MAX_POSITION = 1_000_000_000;
  private static final DataType INTEGER_ARRAY = DataType.ofArray(DataType.INTEGER);

  /** The types that the test offers to every parameter. Each kind and layout occurs. */
  static final List<DataType> TYPES =
      Stream.concat(
              Arrays.stream(TypeKind.values())
                  .filter(kind -> !kind.name().matches("DECIMAL|ARRAY|MAP|ROW"))
                  .map(DataType::of),
              Stream.of(
                  DataType.ofDecimal(3, 3),
                  DataType.ofDecimal(18, 2),
                  DataType.ofDecimal(38, 10),
                  INTEGER_ARRAY,
                  DataType.ofArray(DataType.VARCHAR),
                  DataType.ofArray(DataType.DOUBLE),
                  DataType.ofArray(DataType.ofDecimal(38, 10)),
                  DataType.ofArray(DataType.DATE),
                  DataType.ofArray(INTEGER_ARRAY),
                  createPairType(TypeKind.MAP, "key", "value"),
                  createPairType(TypeKind.ROW, "a", "b")))
          .toList();

  private static final Map<DataType, List<String>> TEXTS_BY_TYPE =
      readFields("values.txt")
          .collect(
              Collectors.toMap(
                  fields -> parseType(fields.getFirst()),
                  fields -> fields.subList(1, fields.size())));

  private static final Map<String, Parameter> PARAMETERS_BY_NAME =
      readFields("parameters.txt")
          .map(
              fields ->
                  new Parameter(
                      fields.getFirst(),
                      parseType(fields.get(1)),
                      Conversion.valueOf(fields.get(2)),
                      fields.subList(3, fields.size())))
          .collect(Collectors.toMap(Parameter::name, parameter -> parameter));

  private static DataType createPairType(TypeKind kind, String textName, String integerName) {
    return new DataType(
        kind,
        0,
        0,
        List.of(new Field(textName, DataType.VARCHAR), new Field(integerName, DataType.INTEGER)));
  }

  private static Stream<List<String>> readFields(String fileName) {
    return ReferenceFiles.readLines(fileName).stream()
        .map(line -> List.of(line.replace("<LF>", "\n").split(";", -1)));
  }

  private static DataType parseType(String name) {
    return TYPES.stream()
        .filter(type -> type.toString().startsWith(name))
        .findFirst()
        .orElseThrow();
  }

  static Parameter getParameter(String name) {
    return Objects.requireNonNull(PARAMETERS_BY_NAME.get(name), name);
  }

  /** The type of this parameter in a call whose other parameters have {@code type} too. */
  DataType adaptType(DataType type) {
    return defaultType.kind() == TypeKind.ARRAY ? DataType.ofArray(type) : type;
  }

  SampleValue drawValue(DataType type, SplittableRandom random) {
    return random.nextInt(NULL_PERIOD) == 0
        ? SampleValue.createScalar(type, null)
        : drawNonNullValue(type, random);
  }

  SampleValue drawNonNullValue(DataType type, SplittableRandom random) {
    List<SampleValue> components = new ArrayList<>();
    switch (type.kind()) {
      case ROW -> type.fields().forEach(field -> components.add(drawComponent(field, random)));
      case ARRAY -> {
        for (int count = random.nextInt(5); count > 0; count--) {
          components.add(drawComponent(type.fields().getFirst(), random));
        }
      }
      case MAP -> {
        for (String key : SORTED_KEYS.subList(random.nextInt(2), 2 + random.nextInt(2))) {
          components.add(SampleValue.createScalar(DataType.VARCHAR, key));
          components.add(drawComponent(type.fields().getLast(), random));
        }
      }
      default -> {
        List<String> candidates = listTexts(type);
        // A third of the values are among the first three, so that arguments are often equal.
        int count = random.nextInt(3) == 0 ? Math.min(3, candidates.size()) : candidates.size();
        return SampleValue.createScalar(type, candidates.get(random.nextInt(count)));
      }
    }
    return new SampleValue(type, null, components);
  }

  private SampleValue drawComponent(Field field, SplittableRandom random) {
    return random.nextInt(6) == 0
        ? SampleValue.createScalar(field.type(), null)
        : drawNonNullValue(field.type(), random);
  }

  /** Returns this parameter's values if {@code type} can represent them, or else the type's. */
  private List<String> listTexts(DataType type) {
    if (type.kind() == TypeKind.VARBINARY && conversion == Conversion.TEXT && !texts.isEmpty()) {
      return listTexts(DataType.VARCHAR).stream()
          .map(text -> HexFormat.of().formatHex(text.getBytes(UTF_8)))
          .toList();
    }
    if (type.kind() == TypeKind.VARCHAR && conversion == Conversion.TIMESTAMP) {
      return listTexts(defaultType);
    }
    List<String> typeTexts = TEXTS_BY_TYPE.get(type);
    if (texts.isEmpty()) {
      return typeTexts;
    }
    if (isInteger(type) && isInteger(defaultType)) {
      long max = typeTexts.stream().mapToLong(Long::parseLong).max().orElseThrow();
      return texts.stream().filter(text -> Math.abs(Long.parseLong(text)) <= max).toList();
    }
    return type.equals(defaultType) || type.kind() == TypeKind.VARCHAR ? texts : typeTexts;
  }

  private static boolean isInteger(DataType type) {
    return type.kind().name().matches("\\w+INT|INTEGER");
  }

  /** Returns {@code value} as the argument of a reference engine. */
  String formatArgument(SampleValue value, Dialect dialect, UnaryOperator<SampleValue> textCast) {
    TypeKind kind = value.type().kind();
    String sql = dialect.formatValue(value);
    return switch (conversion) {
      case NONE -> sql;
      case TEXT, STRING ->
          !value.type().fields().isEmpty()
                  || (conversion == Conversion.STRING && kind == TypeKind.VARBINARY)
              ? sql
              : dialect.formatValue(textCast.apply(value));

      case TEMPORAL_TEXT ->
          kind.name().matches("(TIME|INTERVAL).*")
              ? dialect.formatValue(textCast.apply(value))
              : sql;
      case DOUBLE -> "CAST(%s AS %s)".formatted(sql, dialect.formatType(DataType.DOUBLE));
      case POSITION, INTEGER ->
          isInteger(value.type())
              ? dialect.formatValue(narrowInteger(value))
              : "CAST(%s AS INTEGER)".formatted(sql);
      case TIMESTAMP ->
          kind == TypeKind.VARCHAR || kind == TypeKind.DATE
              ? "CAST(%s AS %s)".formatted(sql, dialect.formatType(DataType.TIMESTAMP))
              : sql;
    };
  }

  private SampleValue narrowInteger(SampleValue value) {
    if (value.isNull()) {
      return SampleValue.createScalar(DataType.INTEGER, null);
    }
    long number = Long.parseLong(value.text());
    if (conversion == Conversion.POSITION) {
      number = Math.clamp(number, -MAX_POSITION, MAX_POSITION);
    }
    return number == (int) number
        ? SampleValue.createScalar(DataType.INTEGER, Long.toString(number))
        : value;
  }
}
