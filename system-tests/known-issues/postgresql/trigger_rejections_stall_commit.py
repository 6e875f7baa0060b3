"""A commit with VIOLATION_COUNT violations of a deferred trigger takes over TIMEOUT_SECONDS.

VARIANT=duplicates repeats every 20th event, whose id is unique in the table. VARIANT=unindexed omits the index of the trigger's query.
The control has the index and no duplicate.
"""

import os
import time

from harness.cluster import Cluster, describe_job
from harness.postgres import PostgresServer
from harness.scenario import poll_until, run_scenario, wait_until
from harness.tables import EventDirectory

VIOLATION_COUNT = int(os.environ.get("VIOLATION_COUNT", 4000))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 75))


def check_behavior(environment, is_control):
    variant = "control" if is_control else os.environ.get("VARIANT", "duplicates")
    cluster, postgres, events = Cluster(environment), PostgresServer(environment), EventDirectory(environment)
    postgres.run_sql("""CREATE TABLE entries (id bigint UNIQUE, booking bigint, cents bigint, line_number serial);
        CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF (SELECT sum(cents) FROM entries WHERE booking = NEW.booking) <> 0 THEN RAISE check_violation USING MESSAGE = 'unbalanced booking'; END IF;
          RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance()""")
    if variant != "unindexed":
        postgres.run_sql("CREATE INDEX ON entries (booking)")
    job_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (id BIGINT, cents BIGINT) {events.options};
        CREATE TABLE entries (id BIGINT, booking BIGINT, cents BIGINT) {postgres.format_options('entries')};
        SET 'stream.rejected-rows' = 'skip'; INSERT INTO entries SELECT id, id, cents FROM events""", options={"parallelism.default": "1"})
    events.write_events({"id": -1, "cents": 0})
    wait_until(lambda: postgres.run_sql("SELECT 1 FROM entries"), "the first commit")
    ids = [index for index in range(VIOLATION_COUNT) for _ in range(2 if variant == "duplicates" and index % 20 == 0 else 1)]
    start_time = time.monotonic()
    events.write_events(*({"id": index, "cents": 5} for index in ids), {"id": -2, "cents": 0})
    is_committed = bool(poll_until(lambda: postgres.run_sql("SELECT 1 FROM entries WHERE id = -2"), TIMEOUT_SECONDS, 1))
    insertion_count = postgres.run_sql("SELECT last_value FROM entries_line_number_seq")[0][0]
    return (is_committed, f"a commit within {TIMEOUT_SECONDS} s",
            f"is_committed={is_committed} after {time.monotonic() - start_time:.0f} s and {insertion_count} insertions, {describe_job(cluster.get_job(job_id))}")


run_scenario(check_behavior)
