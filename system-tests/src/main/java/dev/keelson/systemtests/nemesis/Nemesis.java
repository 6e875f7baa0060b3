package dev.keelson.systemtests.nemesis;

import java.io.IOException;
import java.util.Optional;
import java.util.Random;

/** Injects faults of one family in a seeded order. One thread uses an instance. */
public interface Nemesis {
  /** Waits for a random time, injects at most one fault, and returns after its repair. */
  Optional<InjectedFault> injectFault(Random random) throws IOException, InterruptedException;
}
