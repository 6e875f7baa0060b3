package dev.keelson.spi.option;

import com.google.common.collect.ImmutableSortedMap;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Optional;

/** The registry of job options: every public {@link JobOption} constant of the listed classes. */
public final class JobOptions {
  private static final ImmutableSortedMap<String, JobOption<?>> OPTIONS_BY_KEY =
      indexOptions(
          CommonOptions.class, BatchOptions.class, StreamOptions.class, ResumeOptions.class);

  private JobOptions() {}

  private static ImmutableSortedMap<String, JobOption<?>> indexOptions(
      Class<?>... declaringClasses) {
    ImmutableSortedMap.Builder<String, JobOption<?>> options = ImmutableSortedMap.naturalOrder();
    for (Class<?> declaringClass : declaringClasses) {
      for (Field field : declaringClass.getFields()) {
        try {
          if (field.get(null) instanceof JobOption<?> option) {
            options.put(option.key(), option);
          }
        } catch (IllegalAccessException e) {
          throw new IllegalStateException("Cannot read the constant " + field, e);
        }
      }
    }
    return options.buildOrThrow();
  }

  public static List<JobOption<?>> listOptions() {
    return OPTIONS_BY_KEY.values().asList();
  }

  public static Optional<JobOption<?>> findOption(String key) {
    return Optional.ofNullable(OPTIONS_BY_KEY.get(key));
  }

  public static boolean isOption(String key) {
    return OPTIONS_BY_KEY.containsKey(key);
  }

  /** Returns whether {@code key} is an option that only the other kind of job reads. */
  public static boolean isForOtherJobKind(String key, boolean isStream) {
    return findOption(key).filter(option -> !option.jobKind().includesJob(isStream)).isPresent();
  }

  /** Returns whether {@code key} starts like an option, up to and including its first dot. */
  public static boolean hasOptionPrefix(String key) {
    String prefix = key.substring(0, key.indexOf('.') + 1);
    return !prefix.isEmpty()
        && OPTIONS_BY_KEY.keySet().stream().anyMatch(name -> name.startsWith(prefix));
  }

  /** Returns {@code text}, or throws if {@code key} is no option or does not accept it. */
  public static String validateOption(String key, String text) {
    JobOption<?> option = OPTIONS_BY_KEY.get(key);
    if (option == null) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' is unknown; expected one of %s".formatted(key, OPTIONS_BY_KEY.keySet()));
    }
    var _ = option.parseText(text);
    return text;
  }
}
