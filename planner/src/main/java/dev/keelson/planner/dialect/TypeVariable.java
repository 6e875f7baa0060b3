package dev.keelson.planner.dialect;

import static dev.keelson.planner.dialect.TrinoKind.BIGINT;
import static dev.keelson.planner.dialect.TrinoKind.DATE;
import static dev.keelson.planner.dialect.TrinoKind.DECIMAL;
import static dev.keelson.planner.dialect.TrinoKind.DOUBLE;
import static dev.keelson.planner.dialect.TrinoKind.INTERVAL_DAY_TO_SECOND;
import static dev.keelson.planner.dialect.TrinoKind.INTERVAL_YEAR_TO_MONTH;
import static dev.keelson.planner.dialect.TrinoKind.REAL;
import static dev.keelson.planner.dialect.TrinoKind.ROW;
import static dev.keelson.planner.dialect.TrinoKind.TIME;
import static dev.keelson.planner.dialect.TrinoKind.TIMESTAMP;
import static dev.keelson.planner.dialect.TrinoKind.TIMESTAMP_WITH_TIME_ZONE;
import static dev.keelson.planner.dialect.TrinoKind.TINYINT;
import static dev.keelson.planner.dialect.TrinoKind.UNKNOWN;
import static dev.keelson.planner.dialect.TrinoKind.VARBINARY;
import static dev.keelson.planner.dialect.TrinoKind.VARCHAR;

import java.util.Locale;
import java.util.Optional;

/** The type variables of function signatures, each with the range of kinds that it stands for. */
enum TypeVariable {
  T(UNKNOWN, ROW),
  U(UNKNOWN, ROW),
  K(UNKNOWN, ROW),
  V(UNKNOWN, ROW),
  /** A scalar whose stored values compare as in Trino, which excludes floating-point numbers. */
  X(UNKNOWN, INTERVAL_YEAR_TO_MONTH),
  N(TINYINT, DOUBLE),
  I(TINYINT, BIGINT),
  D(DECIMAL, DECIMAL),
  F(REAL, DOUBLE),
  B(VARCHAR, VARBINARY),
  C(TIME, TIME),
  S(TIMESTAMP, TIMESTAMP),
  Y(TIMESTAMP_WITH_TIME_ZONE, TIMESTAMP_WITH_TIME_ZONE),
  Z(TIMESTAMP_WITH_TIME_ZONE, TIMESTAMP_WITH_TIME_ZONE),
  P(DATE, TIMESTAMP_WITH_TIME_ZONE),
  L(INTERVAL_DAY_TO_SECOND, INTERVAL_YEAR_TO_MONTH);

  private final TrinoKind firstKind;
  private final TrinoKind lastKind;

  TypeVariable(TrinoKind firstKind, TrinoKind lastKind) {
    this.firstKind = firstKind;
    this.lastKind = lastKind;
  }

  static Optional<TypeVariable> findVariable(TypeSyntax syntax) {
    return syntax.name().length() == 1
        ? Optional.of(valueOf(syntax.name().toUpperCase(Locale.ROOT)))
        : Optional.empty();
  }

  /** Returns the first type in this variable's range to which {@code type} converts implicitly. */
  Optional<TrinoType> promoteType(TrinoType type, String sessionZone) {
    if (type.kind().compareTo(firstKind) >= 0) {
      return Optional.of(type)
          .filter(
              _ ->
                  type.kind().compareTo(lastKind) <= 0
                      && !(this == X && type.kind().isFloatingPoint()));
    }
    TrinoType least =
        this == D ? TrinoType.createDecimal(1, 0) : TrinoType.createTime(firstKind, 0, sessionZone);
    return type.findCommonType(least, sessionZone);
  }
}
