package dev.keelson.spi.option;

import java.util.Locale;

/** The meaning of a script's expressions. A view in the catalog stores its dialect's name. */
public enum SqlDialect {
  KEELSON,
  TRINO;

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
