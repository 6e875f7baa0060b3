"""services-20: two rows that violate a deferrable constraint make a stream job reject three valid rows that rotate their values.

The constraint is on an expression, so its error identifies no row. The control run has one invalid row.
"""

from cluster_support import Cluster, EventDirectory, PostgresServer, run_scenario, wait_until


def check_behavior(environment, is_control):
    cluster, postgres, events = Cluster(environment), PostgresServer(environment), EventDirectory(environment)
    cluster.wait_for_nodes()
    postgres.run_sql("""CREATE TABLE ranking (id bigint PRIMARY KEY, depot bigint, EXCLUDE (abs(depot) WITH =) DEFERRABLE);
        INSERT INTO ranking SELECT id, id FROM generate_series(1, 6) id""")
    depots_by_id = {1: 3, 2: 6, 3: 5, 4: 4 if is_control else 6, 5: 1, 7: 7}
    events.write_events(*({"id": row_id, "depot": depot} for row_id, depot in depots_by_id.items()))
    cluster.submit_job(f"""SET 'stream.rejected-rows' = 'skip'; SET 'parallelism.default' = '1';
        CREATE TABLE events (id BIGINT, depot BIGINT) {events.options};
        CREATE TABLE ranking (id BIGINT, depot BIGINT, PRIMARY KEY (id) NOT ENFORCED) {postgres.format_options('ranking')};
        INSERT INTO ranking SELECT id, MAX(depot) FROM events GROUP BY id""")
    wait_until(lambda: postgres.run_sql("SELECT 1 FROM ranking WHERE id = 7"), "the commit")
    depots = [row[0] for row in postgres.run_sql("SELECT depot FROM ranking WHERE id IN (1, 3, 5) ORDER BY id")]
    return depots == [3, 5, 1], "depots [3, 5, 1]", depots


run_scenario(check_behavior)
