"""After VIOLATION_COUNT violations of a deferred trigger, a commit rejects balanced bookings whose two entries are not adjacent.

The trigger requires the entries of each booking to sum to 0. The entries of two bookings alternate. The control has 20 violations.
"""

import os

from cluster_support import Cluster, EventDirectory, PostgresServer, describe_job, run_scenario, wait_until

VIOLATION_COUNT = int(os.environ.get("VIOLATION_COUNT", 100))
BOOKING_COUNT = 100


def check_behavior(environment, is_control):
    cluster, postgres, events = Cluster(environment), PostgresServer(environment), EventDirectory(environment)
    postgres.run_sql("""CREATE TABLE entries (booking bigint, cents bigint); CREATE INDEX ON entries (booking);
        CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF (SELECT sum(cents) FROM entries WHERE booking = NEW.booking) <> 0 THEN RAISE check_violation USING MESSAGE = 'unbalanced booking'; END IF;
          RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance()""")
    rows = [(-1, 0)] + [(-2 - index, 5) for index in range(20 if is_control else VIOLATION_COUNT)]
    for booking in range(0, BOOKING_COUNT, 2):
        rows += [(booking, 7), (booking + 1, 9), (booking, -7), (booking + 1, -9)]
    events.write_events(*({"booking": booking, "cents": cents} for booking, cents in rows))
    job_id = cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (booking BIGINT, cents BIGINT) {events.options};
        CREATE TABLE entries (booking BIGINT, cents BIGINT) {postgres.format_options('entries')};
        SET 'stream.rejected-rows' = 'skip'; INSERT INTO entries SELECT * FROM events""", options={"parallelism.default": "1"})
    wait_until(lambda: postgres.run_sql("SELECT 1 FROM entries WHERE booking = -1"), "the commit", 150, 0.5)
    row_count = postgres.run_sql("SELECT count(*) FROM entries WHERE booking >= 0")[0][0]
    return row_count == 2 * BOOKING_COUNT, f"{2 * BOOKING_COUNT} valid entries", f"{row_count}, {describe_job(cluster.get_job(job_id))}"


run_scenario(check_behavior)
