package example;

import dev.keelson.api.function.ScalarFunction;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Functions that stop or break the task that calls them. FaultFunctions compiles them. */
public final class Faults {
  /** Creates the file "blocked-PID" in a directory, and waits until "open" or "open-PID" is there. */
  public static final class Barrier implements ScalarFunction {
    private boolean isOpen;

    public long evaluate(long value, String directory) throws IOException, InterruptedException {
      long pid = ProcessHandle.current().pid();
      while (!isOpen
          && !Files.exists(Path.of(directory, "open"))
          && !Files.exists(Path.of(directory, "open-" + pid))) {
        Files.writeString(Path.of(directory, "blocked-" + pid), "");
        Thread.sleep(20);
      }
      isOpen = true;
      return value;
    }
  }

  /** Returns its argument after a sleep. */
  public static final class Delay implements ScalarFunction {
    public long evaluate(long value, long millis) throws InterruptedException {
      Thread.sleep(millis);
      return value;
    }
  }

  /** Returns its argument, except that it misbehaves for one value. */
  public static final class Poison implements ScalarFunction {
    public long evaluate(long value, long poisonedValue, String behavior) {
      if (value != poisonedValue) {
        return value;
      }
      if (behavior.equals("THROW")) {
        throw new IllegalStateException("poisoned value " + value);
      }
      if (behavior.equals("HALT")) {
        Runtime.getRuntime().halt(1);
      }
      List<long[]> arrays = new ArrayList<>();
      while (true) {
        if (behavior.equals("ALLOCATE")) {
          arrays.add(new long[1 << 20]);
        }
      }
    }
  }

  /** Returns other values in each run. */
  public static final class DrawRandom implements ScalarFunction {
    public double evaluate(long value) {
      return Math.random();
    }
  }
}
