"""After an inner block comment, an apostrophe or `--` hides the end of the outer comment.

--control omits the apostrophes and the `--`.
"""

from query_support import declare_numbers, run_cases

PREFIX = declare_numbers(300) + "SELECT COUNT(*) FROM t "
SUFFIXES = [
    "/* JOIN u USING (id) /* old */ isn't needed */\nWHERE id < 10 /* we don't bill the others */",
    "WHERE id < 10 /* /* disabled */ AND id > 5 -- too strict */\n",
    "/* old /* inner */ it's unused */ WHERE id < 10 AND g <> '7'",
]

run_cases([(PREFIX + suffix, PREFIX + suffix.replace("'", "").replace("--", ""), ["10"]) for suffix in SUFFIXES])
