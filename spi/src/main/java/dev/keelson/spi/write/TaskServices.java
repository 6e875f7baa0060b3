package dev.keelson.spi.write;

import dev.keelson.columnar.MemoryReservation;
import java.util.function.Supplier;

/**
 * What a writer that does long work of its own needs from its task.
 *
 * @param reservations creates reservations of the task's memory
 * @param progressReporter tells that the task has not stalled. It throws if the task is cancelled,
 *     and blocks while it is suspended.
 */
public record TaskServices(Supplier<MemoryReservation> reservations, Runnable progressReporter) {}
