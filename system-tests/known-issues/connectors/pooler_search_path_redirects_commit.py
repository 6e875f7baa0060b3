"""connectors-7: behind PgBouncer, a successful job writes its rows to a new table in `public` after another table's dump is restored through the pool.

The table is in the role's own schema, which the default search_path finds. With --control, psql connects to PostgreSQL directly.
With --stream, a running stream job writes the table.
"""

import sys

from connector_support import PgBouncer
from service_support import IS_CONTROL, LOOPBACK_ADDRESS, require_success, run_check, support


def check_target_table(environment):
    postgres, cluster = environment.start_postgres(), environment.start_cluster()
    pooler = environment.start_server(PgBouncer(postgres))
    postgres.run_sql("CREATE SCHEMA AUTHORIZATION test; CREATE TABLE test.invoices (id bigint)")
    declaration = f"CREATE TABLE invoices (id BIGINT) {pooler.format_options('invoices')};"
    if is_stream := "--stream" in sys.argv:
        cluster.write_events({"id": 1})
        job_id = cluster.start_stream(f"{support.declare_monitored_events('id BIGINT')} {declaration} INSERT INTO invoices SELECT id FROM events")
    else:
        require_success(cluster.run_sql(f"{declaration} INSERT INTO invoices VALUES (1)"))
    support.assert_control("rows before the dump", ["1"], postgres.wait_for_rows("TABLE test.invoices", ["1"]))
    direct_url, pooled_url = (f"postgresql://test:unused@{LOOPBACK_ADDRESS}:{server.port}/postgres" for server in (postgres, pooler))
    postgres.run_sql("CREATE TABLE test.depots (id bigint)")
    dump_path = environment.directory / "depots.sql"
    support.run_setup_command(["pg_dump", "--clean", "--table", "test.depots", "--file", dump_path, direct_url])
    support.run_setup_command(["psql", "-X", "--file", dump_path, direct_url if IS_CONTROL else pooled_url])
    if is_stream:
        cluster.write_events({"id": 2})
    elif (result := cluster.run_sql(f"{declaration} INSERT INTO invoices VALUES (2)")).is_refusal("schema|search_path"):
        return True, "the row in test.invoices, or a refusal", result
    rows = postgres.wait_for_rows("TABLE test.invoices ORDER BY id", ["1", "2"])
    schemas = postgres.run_sql("SELECT schemaname FROM pg_tables WHERE tablename = 'invoices' ORDER BY 1")
    return (rows == ["1", "2"], "test.invoices has ['1', '2']",
            f"{cluster.get_status(job_id) if is_stream else result}; test.invoices has {rows}; schemas with such a table: {schemas}")


run_check(check_target_table)
