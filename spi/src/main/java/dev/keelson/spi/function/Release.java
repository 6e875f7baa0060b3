package dev.keelson.spi.function;

import java.util.List;

/** The releases whose stored jobs this build continues, oldest first. Plans store their numbers. */
public enum Release {
  FIRST("f316c2a"),
  SECOND("272d3c3b"),
  THIRD("6661d097"),
  FOURTH("e39a200f"),
  FIFTH("f8fc715c"),
  SIXTH("this release");

  public static final Release CURRENT = SIXTH;

  private final String displayName;

  Release(String displayName) {
    this.displayName = displayName;
  }

  /** Returns the release with {@code number}, or the current one if it is 0. */
  public static Release getByNumber(int number) {
    return number == 0 ? CURRENT : values()[number - 1];
  }

  public int getNumber() {
    return List.of(values()).indexOf(this) + 1;
  }

  public String getDisplayName() {
    return displayName;
  }

  public boolean isBefore(Release other) {
    return compareTo(other) < 0;
  }
}
