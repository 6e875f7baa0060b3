"""After 20 violations of a deferred trigger, a balanced pair is rejected if its booking also has an unbalanced entry.

The entries of two bookings alternate. The control omits the 20 unrelated violations.
"""

from cluster_support import Cluster, EventDirectory, PostgresServer, run_scenario, wait_until

BOOKING_COUNT = 10


def check_behavior(environment, is_control):
    cluster, postgres, events = Cluster(environment), PostgresServer(environment), EventDirectory(environment)
    postgres.run_sql("""CREATE TABLE entries (booking bigint, cents bigint); CREATE INDEX ON entries (booking);
        CREATE FUNCTION check_balance() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF (SELECT sum(cents) FROM entries WHERE booking = NEW.booking) <> 0 THEN RAISE check_violation USING MESSAGE = 'unbalanced booking'; END IF;
          RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER balance AFTER INSERT ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_balance()""")
    rows = [(-1, 0)] + [(-2 - index, 5) for index in range(0 if is_control else 20)]
    for booking in range(0, BOOKING_COUNT, 2):
        rows += [(booking + offset, cents) for cents in (5, 7, -7) for offset in (0, 1)]
    events.write_events(*({"booking": booking, "cents": cents} for booking, cents in rows))
    cluster.wait_for_nodes().submit_job(f"""CREATE TABLE events (booking BIGINT, cents BIGINT) {events.options};
        CREATE TABLE entries (booking BIGINT, cents BIGINT) {postgres.format_options('entries')};
        SET 'stream.rejected-rows' = 'skip'; INSERT INTO entries SELECT * FROM events""", options={"parallelism.default": "1"})
    wait_until(lambda: postgres.run_sql("SELECT 1 FROM entries WHERE booking = -1"), "the commit", 150, 0.5)
    row_count = postgres.run_sql("SELECT count(*) FROM entries WHERE booking >= 0")[0][0]
    return row_count == 2 * BOOKING_COUNT, f"{2 * BOOKING_COUNT} valid entries", row_count


run_scenario(check_behavior)
