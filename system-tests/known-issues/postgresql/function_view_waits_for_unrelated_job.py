"""views-2: a view whose function reads no table is refused while a job's publication of two other tables is stalled.

--control declares the function IMMUTABLE.
"""

from harness.cluster import Cluster
from harness.postgres import PostgresServer
from harness.scenario import run_scenario, wait_until


def check_query_succeeds(environment, is_control):
    cluster, postgres = Cluster(environment), PostgresServer(environment)
    # The first insertion verifies the commit. The second one publishes it, and sleeps. A wait for a lock would
    # end at the lock timeout, after which the rolled-back publication blocks no read.
    postgres.run_sql(f"""CREATE TABLE a (id int); CREATE TABLE b (id int); CREATE SEQUENCE insertions;
        CREATE FUNCTION delay_insertion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          IF nextval('insertions') > 1 THEN PERFORM pg_sleep(300); END IF; RETURN NEW; END $$;
        CREATE TRIGGER stall BEFORE INSERT ON b FOR EACH ROW EXECUTE FUNCTION delay_insertion();
        CREATE FUNCTION get_id() RETURNS int LANGUAGE sql {'IMMUTABLE' if is_control else 'STABLE'} AS 'SELECT 1';
        CREATE VIEW v AS SELECT get_id() AS id""")
    query = f"CREATE TABLE v {postgres.format_options('v')}; SELECT * FROM v"
    cluster.wait_for_nodes().run_job(query)
    cluster.submit_job("".join(f"CREATE TABLE {name} (id INT) {postgres.format_options(name)}; INSERT INTO {name} VALUES (1);" for name in "ab"))
    wait_until(lambda: postgres.run_sql("SELECT 1 FROM insertions WHERE last_value > 1"), "the stalled publication")
    is_refused = cluster.is_refused(query)
    return not is_refused, "a result", f"is_refused={is_refused}"


run_scenario(check_query_succeeds)
