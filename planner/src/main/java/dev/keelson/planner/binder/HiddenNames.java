package dev.keelson.planner.binder;

import java.util.UUID;

/**
 * The names of the relations and columns that the planner adds around a statement's expressions.
 * Their prefix is random, so no script can refer to them and no stored column has one. A {@code *}
 * omits them.
 */
public final class HiddenNames {
  private static final String PREFIX = "$" + UUID.randomUUID();

  private HiddenNames() {}

  public static String createName(String suffix) {
    return PREFIX + suffix;
  }

  static boolean isHidden(String name) {
    return name.startsWith(PREFIX);
  }
}
