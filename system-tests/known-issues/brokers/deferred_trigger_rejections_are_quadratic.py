"""A commit in which a deferred constraint trigger rejects 1,000 rows inserts each of them about 1,000 times, and stalls the stream.

The trigger requires the entries of each booking to sum to 0. In the control it is not deferrable. INDEX=1 indexes the booking column.
"""

import os
import time

from cluster_support import Cluster, EventDirectory, PostgresServer, describe_job, format_delta_options, poll_until, run_scenario, wait_until

REJECTED_ROW_COUNT = 1000
TIMEOUT_SECONDS = 120


def check_behavior(environment, is_control):
    cluster, postgres, events = Cluster(environment), PostgresServer(environment), EventDirectory(environment)
    postgres.run_sql(f"""CREATE TABLE entries (booking bigint, cents bigint); {'CREATE INDEX ON entries (booking);' if os.environ.get('INDEX') else ''}
        CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF (SELECT sum(cents) FROM entries WHERE booking = NEW.booking) <> 0 THEN RAISE check_violation USING MESSAGE = 'unbalanced booking'; END IF;
          RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON entries {'' if is_control else 'DEFERRABLE INITIALLY DEFERRED'}
          FOR EACH ROW EXECUTE FUNCTION check_balance()""")
    job_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (booking BIGINT, cents BIGINT) {events.options};
        CREATE TABLE entries (booking BIGINT, cents BIGINT) {postgres.format_options('entries')};
        CREATE TABLE rejected {format_delta_options('rejected')}; SET 'stream.dead-letter-table' = 'rejected'; INSERT INTO entries SELECT * FROM events""",
                                                 options={"parallelism.default": "1", "execution.checkpointing.interval": "500 ms"})
    events.write_events({"booking": -1, "cents": 0})
    wait_until(lambda: postgres.run_sql("TABLE entries"), "the first commit")
    events.write_events(*({"booking": index, "cents": index} for index in range(REJECTED_ROW_COUNT + 1)))
    start_time = time.monotonic()
    is_committed = bool(poll_until(lambda: postgres.run_sql("SELECT 1 FROM entries WHERE booking = 0"), TIMEOUT_SECONDS, 0.5))
    elapsed_seconds, table_bytes = time.monotonic() - start_time, postgres.run_sql("SELECT pg_relation_size('entries')")[0][0]
    return (is_committed and table_bytes < 20 << 20, f"a commit within {TIMEOUT_SECONDS} s, and a table of 2 rows under 20 MiB",
            f"is_committed={is_committed} after {elapsed_seconds:.0f} s, {table_bytes >> 20} MiB, {describe_job(cluster.get_job(job_id))}")


run_scenario(check_behavior)
