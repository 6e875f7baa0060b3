"""A stream job cannot append to a table that has a postgres_fdw table as an inheritance child. In the control the child is local."""

from append_stream import AppendStream
from cluster_support import HOST, Cluster, PostgresServer, describe_job, run_scenario


def check_behavior(environment, is_control):
    cluster, postgres = Cluster(environment), PostgresServer(environment)
    postgres.run_sql(f"""CREATE EXTENSION postgres_fdw;
        CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{HOST}', port '{postgres.port}', dbname 'postgres');
        CREATE USER MAPPING FOR test SERVER archive OPTIONS (user 'test'); CREATE TABLE archived_rows (id bigint); CREATE TABLE charges (id bigint)""")
    child = "TABLE charges_old () INHERITS (charges)"
    postgres.run_sql(f"CREATE {child}" if is_control else f"CREATE FOREIGN {child} SERVER archive OPTIONS (table_name 'archived_rows')")
    postgres.run_sql("INSERT INTO charges_old VALUES (-1)")
    stream = AppendStream(environment, cluster.wait_for_nodes(), postgres, "charges")
    is_committed = all(stream.try_append_rows(10) for _ in range(3))
    return is_committed, "30 appended rows", f"{postgres.run_sql('SELECT count(*) FROM ONLY charges')[0][0]} rows, {describe_job(stream.get_job())}"


run_scenario(check_behavior)
