"""A comment that contains ` /*` extends to the end of a later comment that directly follows a token.

--control puts a space before the later comment.
"""

from query_support import declare_numbers, run_cases

QUERY = declare_numbers(100) + "SELECT COUNT(*) FROM t /* files that match /*.csv */ WHERE id < 10/* sample */"

run_cases([(QUERY, QUERY.replace("10/*", "10 /*"), ["10"])])
