package dev.keelson.benchmarks;

/** The Kafka tables that a query of {@link StreamOperatorBenchmark} reads. */
interface InputTopics {
  /** The job that reads the tables. Only those of {@code STREAM} are unbounded. */
  enum JobKind {
    BATCH,
    STREAM,
    PEER
  }

  /** Returns the {@code CREATE TABLE} statements. */
  String defineTables(JobKind jobKind);
}
