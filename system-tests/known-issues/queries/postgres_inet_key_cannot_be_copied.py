"""The PostgreSQL source reads an inet host address with a netmask, which the sink rejects as an upsert key.

--control uses a network address, whose netmask is part of its normal form.
"""

from query_support import IS_CONTROL, Outcome, compare_rows, run_check


def check_rows(cluster, postgres):
    address = "10.0.0.0/8" if IS_CONTROL else "10.0.0.1"
    postgres.run_sql(f"""CREATE TABLE requests (address inet); INSERT INTO requests VALUES ('{address}'), ('{address}');
        CREATE TABLE totals (address inet PRIMARY KEY, request_count bigint)""")
    source = f"CREATE TABLE requests {postgres.format_options('requests')};"
    result = cluster.run_sql(f"""{source}
        CREATE TABLE totals (address VARCHAR, request_count BIGINT, PRIMARY KEY (address) NOT ENFORCED) {postgres.format_options('totals')};
        INSERT INTO totals SELECT address, COUNT(*) FROM requests GROUP BY address""")
    rows = postgres.run_sql("SELECT abbrev(address), request_count FROM totals") if result.is_successful else str(result)
    yield Outcome("upsert", [f"{address},2"], rows, rows == [f"{address},2"])
    yield compare_rows("filter", cluster.run_sql(f"{source} SELECT COUNT(*) FROM requests WHERE address = '{address}'"), ["2"])


run_check(check_rows)
