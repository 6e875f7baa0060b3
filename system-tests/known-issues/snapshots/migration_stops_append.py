"""An appending job reports a restore after an UPDATE, an INSERT and a table rewrite, although no row was deleted.

MIGRATIONS selects the DDL. Each statement has its own transaction. The control only adds the column.
"""

import os

from cluster_support import TERMINAL_STATES, Cluster, EventDirectory, PostgresServer, describe_job, run_scenario, wait_until

ADD_COLUMN = "ADD COLUMN external_id uuid DEFAULT gen_random_uuid()"
ACTIONS_BY_MIGRATION = {"add_column": [ADD_COLUMN],
                        "set_not_null": [ADD_COLUMN, "ALTER external_id SET NOT NULL"],
                        "set_default": ["ALTER status TYPE varchar(20)", "ALTER status SET DEFAULT 'new'"],
                        "set_logged": ["SET UNLOGGED", "SET LOGGED"]}


def run_migration(environment, cluster, postgres, name):
    """Returns None if the job commits after the migration, and otherwise its status."""
    events = EventDirectory(environment, name)
    postgres.run_sql(f"CREATE TABLE {name} (id bigint, status text)")
    job_id = cluster.submit_job(f"""CREATE TABLE events (id BIGINT) {events.options};
        CREATE TABLE charges (id BIGINT, status VARCHAR) {postgres.format_options(name)};
        INSERT INTO charges SELECT id, 'new' FROM events""", options={"parallelism.default": "1"})

    def try_append_rows(first_id):
        events.write_events(*({"id": first_id + index} for index in range(50)))
        query = f"SELECT 1 FROM {name} WHERE id = {first_id + 49}"
        wait_until(lambda: postgres.run_sql(query) or cluster.get_job(job_id)["state"] in TERMINAL_STATES, "the commit")
        return bool(postgres.run_sql(query))

    for first_id in (0, 50, 100):
        assert try_append_rows(first_id)
        postgres.run_sql(f"UPDATE {name} SET status = 'billed' WHERE status = 'new'")
    postgres.run_sql(f"INSERT INTO {name} VALUES (-1, 'manual')")
    for action in ACTIONS_BY_MIGRATION[name]:
        postgres.run_sql(f"ALTER TABLE {name} {action}")
    return None if try_append_rows(150) else describe_job(cluster.get_job(job_id))[:200]


def check_behavior(environment, is_control):
    cluster, postgres = Cluster(environment), PostgresServer(environment)
    cluster.wait_for_nodes()
    names = ["add_column"] if is_control else os.environ.get("MIGRATIONS", "set_not_null set_default set_logged").split()
    failures = {name: run_migration(environment, cluster, postgres, name) for name in names}
    return not any(failures.values()), "a further commit after each migration", failures


run_scenario(check_behavior)
