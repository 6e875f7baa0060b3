"""One job writes the tables of two tenants, whose URLs differ in `currentSchema`. Both are written on the first URL's connection.

The second table's trigger therefore reads the first tenant's `tariffs`, and stores a wrong price. With --control, each table has its own job.
"""

from service_support import IS_CONTROL, require_success, run_check, support, wait_for_job_end


def check_prices(environment):
    postgres, cluster = environment.start_postgres(), environment.start_cluster()
    declarations, inserts = [], []
    for schema, cents in (("north", 100), ("south", 250)):
        postgres.run_sql(f"""CREATE SCHEMA {schema}; SET search_path = {schema};
            CREATE TABLE tariffs AS SELECT {cents} AS cents; CREATE TABLE invoices (id int, cents int);
            CREATE FUNCTION set_price() RETURNS trigger LANGUAGE plpgsql AS $$
              BEGIN NEW.cents = (SELECT cents FROM tariffs); RETURN NEW; END $$;
            CREATE TRIGGER price BEFORE INSERT ON invoices FOR EACH ROW EXECUTE FUNCTION set_price()""")
        options = postgres.format_options(f"{schema}.invoices").replace("/postgres'", f"/postgres?currentSchema={schema}'")
        declarations.append(f"CREATE TABLE {schema} (id INT) {options};")
        inserts.append(f"INSERT INTO {schema} VALUES (1);")
    for statements in inserts if IS_CONTROL else ["".join(inserts)]:
        job_id = require_success(cluster.submit_job("".join(declarations) + statements)).get_job_id()
        support.assert_control("job state", "SUCCEEDED", wait_for_job_end(cluster, job_id, 60).state)
    rows, expected_rows = postgres.run_sql("TABLE north.invoices") + postgres.run_sql("TABLE south.invoices"), ["1,100", "1,250"]
    return rows == expected_rows, expected_rows, rows


run_check(check_prices)
