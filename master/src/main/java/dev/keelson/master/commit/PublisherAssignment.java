package dev.keelson.master.commit;

/**
 * A publisher on a worker.
 *
 * @param attempt the attempt number of its fencing token
 */
public record PublisherAssignment(long publisherId, String workerId, long attempt) {}
