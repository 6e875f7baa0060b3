"""Reads small CSV and JSON tables, and compares their row counts.

Usage: text_cases.py [--control] [CASE ...]. The control run deletes the text between « and » from each file.
"""

import re
import sys

from cluster_support import Cluster, HarnessError, format_options, run_scenario

# name: (format, column list, select list, file texts, expected row count, whether a refusal is correct)
CASES = {
    "title_above_particulates": ("csv", "", "*", ["«Report,January\n»station,PM2.5\nHH,11\nB,17\nM,9\n"], 3, True),
    "title_above_age_ranges": ("csv", "", "*", ["«Census,Hamburg,final\n»district,age_0_17,age_18_64\nAltona,11,50\nMitte,17,60\nNord,9,70\n"], 3, True),
    "title_above_quarters": ("csv", "", "*", ["«Report,Sales,EUR\n»depot,Q1 FY26,Q2 FY26\nHH,11,50\nB,17,60\nM,9,70\n"], 3, True),
    "groups_above_quarters": ("csv", "", "*", ["«,Actual,Plan\n»depot,Q1 FY26,Q2 FY26\nHH,11,50\nB,17,60\nM,9,70\n"], 3, True),
    "declared_title_above_ranges": ("csv", "(depot VARCHAR)", "*", ["«Depot,Hamburg,North\nperiod,Q1 FY26,Q2 FY26\n»depot,cents,weight\nHH,11,50\nB,17,60\nM,9,70\n"], 3, True),
    "house_numbers": ("csv", "", "*", ["street,number\nElm,12«a»\nOak,5\nAsh,7\nFir,3b\nYew,9\n"], 5, False),
    "sizes": ("csv", "", "*", ["item,size\nshirt,«XL»\nshoe,42\nboot,44\ncap,M\nbelt,90\n"], 5, False),
    "settings": ("csv", "", "*", ["key,value\nhost,«alpha»\nport,80\nthreads,4\nmode,fast\ntimeout,30\n"], 5, False),
    "unnamed_middle_column": ("csv", "", "*", ["name,,cents\nAnn,«x»,5\nBob,,6\nCy,,7\n"], 3, False),
    "unnamed_number_column": ("csv", "", "name, cents", ["name,,cents\nAnn,«1»,5\nBob,«2»,6\nCy,«3»,7\n"], 3, False),
    "ranges": ("csv", "", "*", ["name,low,high\nAnn,«2000»,2001\nBob,2100,2200\nCy,3000,3100\n"], 3, False),
    "audit_event": ("json", "(id BIGINT, depot VARCHAR)", "*",
                    ['{"id":1,"depot":"HH"}\n', '{"type":"audit","changed":["depot"]«,"tags":[]»}\n' * 2], 3, False),
}


def check_behavior(environment, is_control):
    cluster, failures = Cluster(environment).wait_for_nodes(), []
    for name in [name for name in CASES if name in sys.argv] or CASES:
        file_format, columns, select_list, texts, expected_count, allows_refusal = CASES[name]
        path = environment.directory / name
        path.mkdir()
        for index, text in enumerate(texts):
            (path / f"{index}.{file_format}").write_text(re.sub("«[^»]*»" if is_control else "[«»]", "", text))
        options = {"connector": "filesystem", "path": path, "format": file_format} | ({"csv.header": "true"} if file_format == "csv" else {})
        try:
            result = cluster.query_rows(f"CREATE TABLE t {columns} {format_options(options)}; SELECT {select_list} FROM t")
            is_correct = len(result) == expected_count
        except HarnessError as error:
            result, is_correct = "refused: " + str(error).split(str(path))[-1][:130], allows_refusal
        print("PASS" if is_correct else "FAIL", name, result, flush=True)
        if not is_correct:
            failures.append(name)
    return not failures, "each table's rows, or a refusal of an ambiguous file", failures or "no difference"


run_scenario(check_behavior)
