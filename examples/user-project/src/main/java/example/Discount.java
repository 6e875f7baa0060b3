package example;

import dev.keelson.api.function.ScalarFunction;

/** A SQL function that reduces a price by a percentage. */
public final class Discount implements ScalarFunction {
  public long evaluate(long cents, int percent) {
    return cents * (100 - percent) / 100;
  }
}
