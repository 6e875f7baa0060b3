"""Reads small CSV and JSON tables, and compares their row counts.

Usage: text_cases.py [--control] [CASE ...]. The control run deletes the text between « and » from each file.
"""

import re
import sys

from cluster_support import Cluster, HarnessError, format_options, run_scenario

# name: (format, column list, select list, file texts, expected row count, whether a refusal is correct)
CASES = {
    "title_with_total": ("csv", "", "*", ["«Report,January\n»id,depot\n1,HH\n2,B\n3,M\nTotal,\n"], 4, True),
    "title_with_one_word": ("csv", "", "*", ["«Report,January\n»depot,cents\nHH,1\nB,2\nM,unknown\nK,4\n"], 4, True),
    "title_with_one_row": ("csv", "", "*", ["«Report,January\n»id,cents\n1,500\n"], 1, True),
    "narrow_title": ("csv", "", "1", ["«Report,January\n»name,city,cents\nAnn,Rome,5\nBob,Oslo,6\n"], 2, True),
    "narrow_title_star": ("csv", "", "*", ["«Report,January\n»name,city,cents\nAnn,Rome,5\nBob,Oslo,6\n"], 2, True),
    "week_groups": ("csv", "", "*", ["«Site,January,,February,\n»depot,1,2,5,6\nHH,500,600,700,800\nB,510,610,710,810\n"], 2, True),
    "index_groups": ("csv", "", "*", ["«,Sales,,Cost\n»depot,1,2,3\nHH,500,600,700\nB,510,610,710\n"], 2, True),
    "groups_with_empty_year": ("csv", "", "*", ["«Site,Actual,,Plan,\n»depot,2025,2026,2027,2028\nHH,500,600,700,\nB,510,610,710,\n"], 2, True),
    "groups_with_name_as_value": ("csv", "", "*", ["«Sender,,Receiver,\n»name,city,company,depot\nAnn,Rome,Acme,hub\nBob,Oslo,Zeta,depot\n"], 2, True),
    "pandas_pivot": ("csv", "", "*", ["«,cents,cents\n»year,2026,2027\n«depot,,\n»HH,10,5\nB,11,6\n"], 2, True),
    "title_above_years": ("csv", "", "*", ["«Report,Sales,EUR\n»depot,2026,2027\nHH,10,5\nB,11,6\n"], 2, True),
    "index_years": ("csv", "", "*", ["«,Sales,Cost\n»depot,2026,2027\nHH,10,5\nB,11,6\n"], 2, True),
    "declared_full_title": ("csv", "(depot VARCHAR)", "*", ["«Depot,Hamburg,Region,North\nMonth,January,State,final\n»depot,name,city,note\nHH,Ann,Rome,a\nB,Bob,Oslo,b\n"], 2, True),
    "declared_weeks": ("csv", "(depot VARCHAR)", "*", ["«Depot,Hamburg,North\n»depot,cents,1\nHH,5,6\nB,7,8\n"], 2, True),
    "first_phone": ("csv", "", "*", ["name,phone\nAnn,«(»040«)» 123\nBob,030 456\nCy,089 789\n"], 3, False),
    "first_postcode": ("csv", "", "*", ["city,postcode\nLondon,«SW»1«A» 1«AA»\nBerlin,10115\nRome,00100\n"], 3, False),
    "one_column": ("csv", "", "*", ["note\nok\nlate\nfine\nlate«;» damaged\nwet«;» torn\n"], 5, False),
    "one_column_quoted": ("csv", "", "*", ['name\n"Doe, Ann"\n"Roe, Bob"\n"Poe, Cy"\n'], 3, False),
    "declared_name_as_value": ("csv", "(depot VARCHAR)", "*", ["depot,kind\nHH,hub\nB,«depot»\nM,shop\n"], 3, False),
    "declared_name_in_own_field": ("csv", "(depot VARCHAR)", "*", ["depot,note\nHH,a\n«depot»,b\nB,c\n"], 3, False),
    "other_event": ("json", "(id BIGINT, depot VARCHAR, cents BIGINT)", "*",
                    ['{"id":1,"depot":"HH","cents":5}\n', '{"type":"ping","device":{«"id":7»}}\n' * 2], 3, False),
    "name_list_pages": ("json", "(id BIGINT, depot VARCHAR)", "*",
                        ['{«"page":1,»"columns":["id","depot"],"data":[{"row":[1,"HH"]},{"row":[2,"B"]}]}\n' * 2], 4, True),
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
