package dev.keelson.examples.nightrun;

/**
 * A fault that starts when the batch job reaches {@code progress}, from 0 to 1.
 *
 * @param action injects the fault on its own thread, and returns when the fault has ended
 */
public record Fault(String description, double progress, Action action) {
  /** Injects a fault. */
  public interface Action {
    void inject() throws Exception;
  }
}
