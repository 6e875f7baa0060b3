"""NOT IN over a unique key and 12 nullable fields copies each row once per null mask, up to 4,096 times.

--control has no NULL values.
"""

from query_support import declare_numbers, run_cases

FIELD_COUNT = 12
VALUES = ", ".join(f"IF(ABS(HASH64(id, {index}) % 10) < 2, NULL, id) AS c{index}" for index in range(FIELD_COUNT))
NAMES = ", ".join(f"c{index}" for index in range(FIELD_COUNT))
QUERY = declare_numbers(200_000) + f"""CREATE VIEW v AS SELECT id, {VALUES} FROM t;
    SELECT COUNT(*) FROM v WHERE (id, {NAMES}) NOT IN (SELECT * FROM v WHERE id > 5)"""

run_cases([(QUERY, QUERY.replace("< 2,", "< 0,"), ["6"])])
