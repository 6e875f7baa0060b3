package dev.keelson.spi.option;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.JobSettings;
import java.util.Map;
import java.util.Optional;

/**
 * An option that SET and {@code -D} accept, with its only parser and its only default. {@link
 * JobOptions} lists the classes that declare options.
 *
 * @param isTuning whether a resumed stream job may change the option and still count as unchanged
 * @param textsByFormerText the current text for each text that only an earlier release accepted,
 *     and that a stored plan may therefore contain
 */
public record JobOption<T>(
    String key,
    JobKind jobKind,
    OptionParser<T> parser,
    T defaultValue,
    boolean isTuning,
    Map<String, String> textsByFormerText) {

  public static <T> JobOption<T> declareOption(
      String key, JobKind jobKind, OptionParser<T> parser, T defaultValue) {
    return new JobOption<>(key, jobKind, parser, defaultValue, false, Map.of());
  }

  /** Declares an option whose value is empty unless the job sets it. */
  public static <T> JobOption<Optional<T>> declareOption(
      String key, JobKind jobKind, OptionParser<T> parser) {
    return declareOption(key, jobKind, parser.mapValue(Optional::of), Optional.empty());
  }

  /** Returns this option with {@link #isTuning}. It must not affect a stream plan's operators. */
  public JobOption<T> markTuning() {
    return new JobOption<>(key, jobKind, parser, defaultValue, true, textsByFormerText);
  }

  public JobOption<T> withFormerTexts(Map<String, String> textsByFormerText) {
    return new JobOption<>(key, jobKind, parser, defaultValue, isTuning, textsByFormerText);
  }

  public T getValue(JobSettings settings) {
    return getValue(settings.getOptionsMap());
  }

  public T getValue(Map<String, String> textsByKey) {
    String text = textsByKey.get(key);
    return text == null ? defaultValue : parseText(textsByFormerText.getOrDefault(text, text));
  }

  /** Returns the value of {@code text}, or throws INVALID_OPTION. */
  T parseText(String text) {
    return parser
        .parseText(text)
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INVALID_OPTION,
                    "Option '%s' is '%s'; expected %s".formatted(key, text, parser.expectation())));
  }

  /** Returns the key, for messages. */
  @Override
  public String toString() {
    return key;
  }
}
