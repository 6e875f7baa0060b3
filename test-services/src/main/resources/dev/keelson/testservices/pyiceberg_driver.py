"""The driver program of PyIceberg. A request is a function name, a catalog URI, a table name and further arguments."""

import json
import sys
from collections.abc import Callable

import pyarrow
from pyiceberg.catalog import load_catalog
from pyiceberg.expressions import BooleanExpression, EqualTo, IsNaN, IsNull
from pyiceberg.table import Table
from pyiceberg.types import BinaryType, DoubleType, FloatType, LongType

Rows = list[list[str | None]]


def read_rows(table: Table) -> Rows:
    rows = table.scan().to_arrow().to_pylist()
    return [[None if value is None else str(value) for value in row.values()] for row in rows]


def create_filter(table: Table, column: str, text: str | None) -> BooleanExpression:
    column_type = table.schema().find_type(column)
    if text is None:
        return IsNull(column)
    if isinstance(column_type, FloatType | DoubleType):
        return IsNaN(column) if text == "NaN" else EqualTo(column, float(text))
    if isinstance(column_type, LongType):
        # The library would convert the text through a float.
        return EqualTo(column, int(text))
    return EqualTo(column, text.encode() if isinstance(column_type, BinaryType) else text)


def select_ids(table: Table, column: str, *texts: str | None) -> Rows:
    scans = [table.scan(row_filter=create_filter(table, column, text), selected_fields=("id",)) for text in texts]
    return [[str(value) for value in scan.to_arrow()["id"].to_pylist()] for scan in scans]


def append_rows(table: Table, rows_json: str) -> Rows:
    table.append(pyarrow.Table.from_pylist(json.loads(rows_json), schema=table.schema().as_arrow()))
    return []


FUNCTIONS_BY_NAME: dict[str, Callable[..., Rows]] = {
    function.__name__: function for function in (read_rows, select_ids, append_rows)
}


def serve_requests() -> None:
    for line in sys.stdin:
        name, uri, table_name, arguments = json.loads(line)
        try:
            table = load_catalog("lake", type="rest", uri=uri).load_table(table_name)
            response = json.dumps({"rows": FUNCTIONS_BY_NAME[name](table, *arguments)})
        except Exception as error:  # noqa: BLE001 - PyIceberg's errors have no common class.
            response = json.dumps({"error": f"{type(error).__name__}: {error}"})
        print(response, flush=True)


if __name__ == "__main__":
    serve_requests()
