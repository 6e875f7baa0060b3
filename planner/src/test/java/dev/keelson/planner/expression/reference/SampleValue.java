package dev.keelson.planner.expression.reference;

import dev.keelson.columnar.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An argument of a compared call. A NULL has neither a text nor components.
 *
 * @param text a scalar's text; hexadecimal for VARBINARY, and seconds or months for an interval
 * @param components the elements or fields, or a map's alternating keys and values
 */
record SampleValue(DataType type, @Nullable String text, @Nullable List<SampleValue> components) {
  static SampleValue createScalar(DataType type, @Nullable String text) {
    return new SampleValue(type, text, null);
  }

  SampleValue widenReal() {
    return type.equals(DataType.REAL)
        ? createScalar(
            DataType.DOUBLE, text == null ? null : Double.toString(Float.parseFloat(text)))
        : this;
  }

  boolean isNull() {
    return text == null && components == null;
  }
}
