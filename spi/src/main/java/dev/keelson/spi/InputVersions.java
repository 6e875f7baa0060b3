package dev.keelson.spi;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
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

  /**
   * Creates an instance for one attempt to plan a job. Different keys are resolved concurrently.
   */
  static InputVersions createShared() {
    Map<List<Object>, AtomicReference<Object>> values = new ConcurrentHashMap<>();
    return new InputVersions() {
      @Override
      public <T> T resolveOnce(Class<T> type, Object key, Supplier<T> resolver) {
        AtomicReference<Object> value =
            values.computeIfAbsent(List.of(type, key), _ -> new AtomicReference<>());
        synchronized (value) {
          if (value.get() == null) {
            value.set(resolver.get());
          }
          return type.cast(Objects.requireNonNull(value.get()));
        }
      }
    };
  }
}
