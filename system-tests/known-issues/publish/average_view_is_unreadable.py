"""A view with avg() cannot be read without a column list, nor can a numeric(78, 0). With --control, the values fit DECIMAL(38, 18)."""

from decimal import Decimal

from service_support import IS_CONTROL, run_check


def check_reads(environment):
    postgres, cluster = environment.start_postgres(), environment.start_cluster()
    postgres.run_sql(f"""CREATE VIEW rates AS SELECT avg(is_late) AS v FROM (VALUES ({3 if IS_CONTROL else 1}), (0), (0)) t (is_late);
        CREATE TABLE balances (v numeric(78, 0)); INSERT INTO balances VALUES ({10 ** (10 if IS_CONTROL else 21)})""")
    expected, actual = [], []
    for name in ("rates", "balances"):
        expected.append(Decimal(postgres.run_sql(f"TABLE {name}")[0]))
        result = cluster.run_sql(f"CREATE TABLE t {postgres.format_options(name)}; SELECT * FROM t")
        actual.append(Decimal(result.stdout) if result.is_successful else str(result))
    return actual == expected, expected, actual


run_check(check_reads)
