package dev.keelson.planner.dialect;

import com.google.common.primitives.Ints;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.script.Lexeme;
import dev.keelson.planner.script.Token;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A type as a cast or a function's signature writes it. In a signature, a name can also be a type
 * variable.
 *
 * @param name is in lower case
 */
record TypeSyntax(
    String name, List<Integer> numbers, List<TypeSyntax> components, List<String> fieldNames) {
  private static final Map<String, TrinoKind> KINDS_BY_NAME = indexKinds();

  /** The words that continue the name of a type. */
  private static final Set<String> NAME_WORDS =
      Set.of(
          "precision", "with", "without", "time", "zone", "day", "to", "second", "year", "month");

  private static Map<String, TrinoKind> indexKinds() {
    Map<String, TrinoKind> kinds =
        new HashMap<>(
            Map.of(
                "int",
                TrinoKind.INTEGER,
                "double precision",
                TrinoKind.DOUBLE,
                "timestamp without time zone",
                TrinoKind.TIMESTAMP,
                "time without time zone",
                TrinoKind.TIME));
    Stream.of(TrinoKind.values()).forEach(kind -> kinds.put(kind.getSqlName(), kind));
    return kinds;
  }

  /** Parses types that are separated by commas. */
  static List<TypeSyntax> parseTypes(String text) {
    Deque<Lexeme> lexemes = new ArrayDeque<>(Lexeme.listLexemes("types(" + text + ")"));
    List<TypeSyntax> types = text.isEmpty() ? List.of() : parseType(lexemes).components;
    if (!text.isEmpty() && (types.isEmpty() || !lexemes.isEmpty())) {
      throw createSyntaxError();
    }
    return types;
  }

  private static TypeSyntax parseType(Deque<Lexeme> lexemes) {
    StringBuilder name = new StringBuilder(readLexeme(lexemes).text().toLowerCase(Locale.ROOT));
    List<Integer> numbers = new ArrayList<>();
    List<TypeSyntax> components = new ArrayList<>();
    List<String> fieldNames = new ArrayList<>();
    if (acceptSymbol(lexemes, "(") || acceptSymbol(lexemes, "<")) {
      do {
        if (!lexemes.isEmpty() && lexemes.getFirst().text().matches("\\d{1,10}")) {
          numbers.add(Ints.saturatedCast(Long.parseLong(readLexeme(lexemes).text())));
        } else {
          fieldNames.add(name.toString().equals("row") ? readFieldName(lexemes) : "");
          components.add(parseType(lexemes));
        }
      } while (acceptSymbol(lexemes, ","));
      if (!acceptSymbol(lexemes, ")") && !acceptSymbol(lexemes, ">")) {
        throw createSyntaxError();
      }
    }
    while (!lexemes.isEmpty()
        && NAME_WORDS.contains(lexemes.getFirst().text().toLowerCase(Locale.ROOT))) {
      name.append(' ').append(readLexeme(lexemes).text().toLowerCase(Locale.ROOT));
    }
    return new TypeSyntax(name.toString(), numbers, components, fieldNames);
  }

  private static String readFieldName(Deque<Lexeme> lexemes) {
    Lexeme first = readLexeme(lexemes);
    Lexeme second = lexemes.peekFirst();
    if (second == null
        || second.kind() != Token.Kind.WORD
        || (NAME_WORDS.contains(second.text().toLowerCase(Locale.ROOT))
            && !second.matches("time"))) {
      lexemes.addFirst(first);
      return "";
    }
    return first.kind() == Token.Kind.WORD
        ? first.text().toLowerCase(Locale.ROOT)
        : first.getValue();
  }

  private static Lexeme readLexeme(Deque<Lexeme> lexemes) {
    if (lexemes.isEmpty()) {
      throw createSyntaxError();
    }
    return lexemes.removeFirst();
  }

  private static boolean acceptSymbol(Deque<Lexeme> lexemes, String symbol) {
    boolean isMatch = !lexemes.isEmpty() && lexemes.getFirst().matches(symbol);
    if (isMatch) {
      lexemes.removeFirst();
    }
    return isMatch;
  }

  private static KeelsonException createSyntaxError() {
    return new KeelsonException(
        ErrorCode.SYNTAX_ERROR,
        "The type is malformed; expected a type such as bigint, decimal(10, 2) or array(varchar)");
  }

  Optional<TrinoKind> findKind() {
    return Optional.ofNullable(KINDS_BY_NAME.get(name));
  }

  /** Returns the n of {@code varchar(n)}. */
  Optional<Integer> findLength() {
    return numbers.stream()
        .findFirst()
        .filter(length -> name.equals("varchar") && length < Integer.MAX_VALUE);
  }

  /** A timestamp with time zone gets {@code zone}. */
  TrinoType resolveType(Map<String, TrinoType> variables, String zone) {
    if (variables.get(name) instanceof TrinoType bound) {
      return bound;
    }
    if (components.stream().anyMatch(component -> component.findLength().isPresent())) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED, "A length is not supported inside an ARRAY, MAP or ROW");
    }
    List<TrinoType> types =
        components.stream().map(component -> component.resolveType(variables, zone)).toList();
    if (!variables.isEmpty() && findKind().isEmpty() && !types.isEmpty()) {
      return deriveType(types.getFirst(), zone);
    }
    TrinoKind kind =
        findKind()
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.UNSUPPORTED, "Type %s is not supported".formatted(name)));
    if (!hasValidArguments(kind)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "The arguments of type %s are invalid".formatted(name));
    }
    if (kind == TrinoKind.DECIMAL) {
      return TrinoType.createDecimal(getNumber(0, DataType.MAX_DECIMAL_PRECISION), getNumber(1, 0));
    }
    if (kind.hasSeconds()) {
      return TrinoType.createTime(kind, getNumber(0, TrinoType.DEFAULT_TIME_PRECISION), zone);
    }
    return TrinoType.createNested(kind, types).withFieldNames(fieldNames);
  }

  private boolean hasValidArguments(TrinoKind kind) {
    return switch (kind) {
      case ARRAY, MAP -> numbers.isEmpty() && components.size() == (kind == TrinoKind.MAP ? 2 : 1);
      case ROW -> numbers.isEmpty() && !components.isEmpty();
      case DECIMAL ->
          components.isEmpty()
              && numbers.size() <= 2
              && getNumber(0, 1) >= 1
              && getNumber(0, 1) <= DataType.MAX_DECIMAL_PRECISION;
      default ->
          components.isEmpty()
              && numbers.size() <= (kind.hasSeconds() || kind == TrinoKind.VARCHAR ? 1 : 0);
    };
  }

  private int getNumber(int index, int defaultValue) {
    return index < numbers.size() ? numbers.get(index) : defaultValue;
  }

  /** Applies one of the type functions that {@code trino_functions.txt} describes. */
  private TrinoType deriveType(TrinoType base, String zone) {
    int integerDigitCount = base.precision() - base.scale();
    return switch (name) {
      case "rounded" -> TrinoType.createDecimal(integerDigitCount + Math.min(base.scale(), 1), 0);
      case "truncated" -> TrinoType.createDecimal(integerDigitCount, 0);
      case "widened" -> TrinoType.createDecimal(base.precision() + 1, base.scale());
      case "summed" -> TrinoType.createDecimal(DataType.MAX_DECIMAL_PRECISION, base.scale());
      case "millis" ->
          base.withPrecision(Math.max(base.precision(), TrinoType.DEFAULT_TIME_PRECISION));
      case "local" -> TrinoType.createTime(TrinoKind.TIMESTAMP, base.precision(), zone);
      case "zoned" ->
          TrinoType.createTime(TrinoKind.TIMESTAMP_WITH_TIME_ZONE, base.precision(), zone);
      default ->
          throw new IllegalArgumentException("name is " + name + "; expected a type function");
    };
  }
}
