package dev.keelson.execution.aggregation;

import dev.keelson.spi.function.BuiltInAggregate;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The functions of the first and second moments of one argument y, or of two, y and x. */
enum Statistic {
  VAR_SAMP(1),
  VAR_POP(1),
  STDDEV_SAMP(1),
  STDDEV_POP(1),
  COVAR_SAMP(2),
  COVAR_POP(2),
  CORR(2),
  REGR_SLOPE(2),
  REGR_INTERCEPT(2),
  REGR_R2(2);

  /** A group's exact sums. With one argument, x is y. */
  record Moments(
      BigDecimal count, BigDecimal y, BigDecimal yy, BigDecimal x, BigDecimal xx, BigDecimal xy) {
    /** Returns the count times the sum of the products of the deviations from the means. */
    private BigDecimal centerProducts(BigDecimal products, BigDecimal first, BigDecimal second) {
      return products.multiply(count).subtract(first.multiply(second));
    }
  }

  private final int argumentCount;

  Statistic(int argumentCount) {
    this.argumentCount = argumentCount;
  }

  static Optional<Statistic> findStatistic(BuiltInAggregate function) {
    for (Statistic statistic : values()) {
      if (statistic.name().equals(function.name())) {
        return Optional.of(statistic);
      }
    }
    return Optional.empty();
  }

  int getArgumentCount() {
    return argumentCount;
  }

  /** Returns the count of exact sums in a state: y and yy, then x, xx and xy. */
  int getSumCount() {
    return argumentCount == 1 ? 2 : 5;
  }

  int getMinRowCount() {
    return this == VAR_SAMP || this == STDDEV_SAMP || this == COVAR_SAMP ? 2 : 1;
  }

  /** Returns null for NULL. */
  @Nullable BigDecimal computeResult(Moments moments) {
    BigDecimal count = moments.count();
    // Products that underflow can make these slightly negative.
    BigDecimal yy = moments.centerProducts(moments.yy, moments.y, moments.y).max(BigDecimal.ZERO);
    BigDecimal xx = moments.centerProducts(moments.xx, moments.x, moments.x).max(BigDecimal.ZERO);
    BigDecimal xy = moments.centerProducts(moments.xy, moments.x, moments.y);
    BigDecimal divisor = count.multiply(count.subtract(BigDecimal.valueOf(getMinRowCount() - 1L)));
    return switch (this) {
      case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP -> divide(yy, divisor);
      case COVAR_SAMP, COVAR_POP -> divide(xy, divisor);
      case CORR -> divide(xy, xx.multiply(yy).sqrt(MathContext.DECIMAL128));
      case REGR_SLOPE -> divide(xy, xx);
      case REGR_INTERCEPT ->
          divide(moments.y.multiply(xx).subtract(moments.x.multiply(xy)), count.multiply(xx));
      case REGR_R2 -> yy.signum() == 0 ? divide(xx, xx) : divide(xy.pow(2), xx.multiply(yy));
    };
  }

  /** Returns whether the function is the square root of {@link #computeResult}. */
  boolean isStandardDeviation() {
    return this == STDDEV_SAMP || this == STDDEV_POP;
  }

  private static @Nullable BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    return divisor.signum() == 0 ? null : dividend.divide(divisor, MathContext.DECIMAL128);
  }
}
