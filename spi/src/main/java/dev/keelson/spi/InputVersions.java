package dev.keelson.spi;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Gives all declarations of a stored table in one job the version that the first has resolved. */
public interface InputVersions {
  /** For a context that outlives the planning of one job. */
  InputVersions UNSHARED =
      new InputVersions() {
        @Override
        public <T> T resolveOnce(Class<T> type, Object key, Supplier<T> resolver) {
          return resolver.get();
        }
      };

  /** Returns the value of {@code type} and {@code key}, which {@code resolver} gives at first. */
  <T> T resolveOnce(Class<T> type, Object key, Supplier<T> resolver);

  /** Creates an instance for one attempt to plan a job. */
  static InputVersions createShared() {
    Map<List<Object>, Object> values = new HashMap<>();
    return new InputVersions() {
      @Override
      public synchronized <T> T resolveOnce(Class<T> type, Object key, Supplier<T> resolver) {
        return type.cast(values.computeIfAbsent(List.of(type, key), _ -> resolver.get()));
      }
    };
  }
}
