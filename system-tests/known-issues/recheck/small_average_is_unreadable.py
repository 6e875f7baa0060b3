"""A view with a small avg() or a large sum() cannot be read without a column list. With --control, the values fit DECIMAL(38, 20)."""

from decimal import Decimal

from service_support import IS_CONTROL, run_check


def check_reads(environment):
    postgres, cluster = environment.start_postgres(), environment.start_cluster()
    postgres.run_sql(f"""CREATE VIEW rates AS SELECT avg((id = 1)::int) AS v FROM generate_series(1, {3 if IS_CONTROL else 30000}) id;
        CREATE VIEW balances AS SELECT sum({10 ** (17 if IS_CONTROL else 18)}) AS v""")
    expected, actual = [], []
    for name in ("rates", "balances"):
        expected.append(Decimal(postgres.run_sql(f"TABLE {name}")[0]))
        result = cluster.run_sql(f"CREATE TABLE t {postgres.format_options(name)}; SELECT * FROM t")
        actual.append(Decimal(result.stdout) if result.is_successful else str(result))
    return actual == expected, expected, actual


run_check(check_reads)
