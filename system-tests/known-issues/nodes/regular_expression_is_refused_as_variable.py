r"""The regular expression '^\${1,4}$' is refused as a malformed variable.

--control writes the dollar sign as a character class.
"""

from node_support import IS_CONTROL, run_check


def check_pattern(cluster):
    cluster.start_nodes("w1")
    pattern = "^[$]{1,4}$" if IS_CONTROL else r"^\${1,4}$"
    rows = cluster.run_sql(
        f"SELECT COUNT(*) FROM (VALUES ('$$'), ('free')) t(price_class) WHERE REGEXP_LIKE(price_class, '{pattern}')").get_rows()
    return rows == ["1"], ["1"], rows


run_check(check_pattern)
