package dev.keelson.execution.expression.function.trino;

import static java.time.temporal.ChronoField.AMPM_OF_DAY;
import static java.time.temporal.ChronoField.CLOCK_HOUR_OF_AMPM;
import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.DAY_OF_WEEK;
import static java.time.temporal.ChronoField.DAY_OF_YEAR;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MILLI_OF_SECOND;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.OFFSET_SECONDS;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;
import static java.time.temporal.ChronoField.YEAR_OF_ERA;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A date pattern of Joda-Time or of MySQL. Both have milliseconds and English names, and they parse
 * more leniently than {@code java.time}.
 */
record TimePattern(List<Element> elements) {
  /** Each MySQL specifier, followed by its Joda-Time pattern. */
  private static final Map<String, String> PATTERNS_BY_SPECIFIER =
      Splitter.on(',')
          .withKeyValueSeparator('=')
          .split(
              "a=EEE,b=MMM,c=M,d=dd,e=d,f=SSSSSS,H=HH,h=hh,I=hh,i=mm,j=DDD,k=H,l=h,M=MMMM,m=MM,p=a,r=hh:mm:ss a,S=ss,s=ss,T=HH:mm:ss,v=ww,W=EEEE,x=xxxx,Y=yyyy,y=yy");

  private static final String UNSUPPORTED_SPECIFIERS = "DUuVwX";
  private static final Pattern JODA_TOKEN =
      Pattern.compile("(?s)([a-zA-Z])\\1*+|''|'((?:[^']|'')++)'|[^']");
  private static final Pattern MYSQL_TOKEN = Pattern.compile("(?s)%(.?)|.");

  /**
   * A field with {@code width} letters, or else a {@code literal}.
   *
   * @param isMySql a year then has at most four digits, and a fraction up to nine
   */
  record Element(@Nullable TemporalField field, int width, String literal, boolean isMySql) {
    static Element createLiteral(String text) {
      return new Element(null, 0, text, false);
    }

    boolean isName() {
      return field == DAY_OF_WEEK || field == AMPM_OF_DAY || (field == MONTH_OF_YEAR && width >= 3);
    }

    boolean isYear() {
      return field == YEAR
          || field == YEAR_OF_ERA
          || Objects.equals(field, IsoFields.WEEK_BASED_YEAR);
    }
  }

  /** The last two arguments of {@code call} are the pattern, and {@code mysql} or {@code joda}. */
  static ArgumentCache<TimePattern> bindPattern(CallSignature call) {
    int syntaxIndex = call.getArgumentCount() - 1;
    boolean isMySql = call.getConstantString(syntaxIndex).equals("mysql");
    return new ArgumentCache<>(
        call,
        syntaxIndex - 1,
        text -> new TimePattern(isMySql ? parseMySqlPattern(text) : parseJodaPattern(text, false)));
  }

  private static List<Element> parseMySqlPattern(String text) {
    List<Element> elements = new ArrayList<>();
    for (Matcher token = MYSQL_TOKEN.matcher(text); token.find(); ) {
      String specifier = token.group(1);
      if (specifier == null) {
        elements.add(Element.createLiteral(token.group()));
      } else if (PATTERNS_BY_SPECIFIER.get(specifier) instanceof String pattern) {
        elements.addAll(parseJodaPattern(pattern, true));
      } else if (UNSUPPORTED_SPECIFIERS.contains(specifier)) {
        throw createUnsupportedError(token.group());
      } else {
        elements.add(Element.createLiteral(specifier));
      }
    }
    return elements;
  }

  private static List<Element> parseJodaPattern(String text, boolean isMySql) {
    List<Element> elements = new ArrayList<>();
    Matcher token = JODA_TOKEN.matcher(text);
    for (int offset = 0; offset < text.length(); offset = token.end()) {
      if (!token.region(offset, text.length()).lookingAt()) {
        throw createUnsupportedError(text.substring(offset));
      }
      elements.add(
          token.group(1) != null
              ? new Element(getField(token.group(1)), token.end() - offset, "", isMySql)
              : Element.createLiteral(
                  Objects.requireNonNullElse(token.group(2), token.group()).replace("''", "'")));
    }
    return elements;
  }

  private static TemporalField getField(String letter) {
    return switch (letter) {
      case "y" -> YEAR;
      case "Y" -> YEAR_OF_ERA;
      case "x" -> IsoFields.WEEK_BASED_YEAR;
      case "w" -> IsoFields.WEEK_OF_WEEK_BASED_YEAR;
      case "M" -> MONTH_OF_YEAR;
      case "D" -> DAY_OF_YEAR;
      case "d" -> DAY_OF_MONTH;
      case "E" -> DAY_OF_WEEK;
      case "a" -> AMPM_OF_DAY;
      case "H" -> HOUR_OF_DAY;
      case "h" -> CLOCK_HOUR_OF_AMPM;
      case "m" -> MINUTE_OF_HOUR;
      case "s" -> SECOND_OF_MINUTE;
      case "S" -> MILLI_OF_SECOND;
      case "Z" -> OFFSET_SECONDS;
      default -> throw createUnsupportedError(letter);
    };
  }

  static KeelsonException createUnsupportedError(Object part) {
    return new KeelsonException(
        ErrorCode.UNSUPPORTED, "%s is not supported in this date pattern".formatted(part));
  }

  /** The first two arguments are an instant and its zone. */
  static Kernel bindFormatter(CallSignature call) {
    ArgumentCache<ZoneId> zones = new ArgumentCache<>(call, 1, TimeZones::parseZone);
    ArgumentCache<TimePattern> patterns = bindPattern(call);
    return RowKernels.writeBytes(
        (arguments, row, output) -> {
          ZonedDateTime time =
              ((Instant)
                      ColumnValues.decodeLong(
                          DataType.TIMESTAMP_TZ, RowKernels.getLong(arguments[0], row)))
                  .atZone(zones.getValue(arguments, row));
          StringBuilder text = new StringBuilder();
          patterns
              .getValue(arguments, row)
              .elements
              .forEach(element -> text.append(formatElement(element, time)));
          output.appendString(text.toString());
        });
  }

  private static String formatElement(Element element, ZonedDateTime time) {
    TemporalField field = element.field();
    if (field == null) {
      return element.literal();
    }
    int value = time.get(field);
    int width = element.width();
    if (element.isName()) {
      return getName(field, value, width > 3);
    }
    if (field == MILLI_OF_SECOND) {
      return Strings.padEnd(padNumber(value, 3), width, '0').substring(0, width);
    }
    if (field == OFFSET_SECONDS) {
      int minutes = Math.abs(value) / 60;
      return width > 2
          ? time.getZone().getId()
          : (value < 0 ? "-" : "+")
              + padNumber(minutes / 60, 2)
              + (width == 2 ? ":" : "")
              + padNumber(minutes % 60, 2);
    }
    return padNumber(element.isYear() && width == 2 ? Math.abs(value) % 100 : value, width);
  }

  static String getName(TemporalField field, int value, boolean isFull) {
    if (field == AMPM_OF_DAY) {
      return value == 0 ? "AM" : "PM";
    }
    String name = field == DAY_OF_WEEK ? DayOfWeek.of(value).name() : Month.of(value).name();
    return name.charAt(0) + name.substring(1, isFull ? name.length() : 3).toLowerCase(Locale.ROOT);
  }

  private static String padNumber(int value, int width) {
    return (value < 0 ? "-" : "") + Strings.padStart(Integer.toString(Math.abs(value)), width, '0');
  }
}
