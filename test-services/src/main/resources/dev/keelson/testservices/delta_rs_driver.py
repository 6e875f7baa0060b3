"""The driver program of DeltaRs. A request is a function name, a table path and a list of further arguments."""

import json
import sys
from collections.abc import Callable
from typing import Literal

import pyarrow
from deltalake import DeltaTable, QueryBuilder, write_deltalake

Rows = list[list[str | None]]


def compute_rows(path: str, query: str) -> pyarrow.Table:
    session = QueryBuilder()
    if DeltaTable.is_deltatable(path):
        session.register("target", DeltaTable(path))
    return pyarrow.table(session.execute(query).read_all())


def run_query(path: str, query: str) -> Rows:
    rows = compute_rows(path, query).to_pylist()
    return [[None if value is None else str(value) for value in row.values()] for row in rows]


def write_rows(path: str, query: str, mode: Literal["append", "overwrite"], predicate: str | None = None,
               schema_mode: Literal["overwrite"] | None = None) -> None:
    write_deltalake(path, compute_rows(path, query), mode=mode, predicate=predicate, schema_mode=schema_mode)


def delete_rows(path: str, predicate: str) -> None:
    DeltaTable(path).delete(predicate)


def add_constraint(path: str, name: str, predicate: str) -> None:
    DeltaTable(path).alter.add_constraint({name: predicate})


def create_checkpoint(path: str) -> None:
    DeltaTable(path).create_checkpoint()


FUNCTIONS_BY_NAME: dict[str, Callable[..., Rows | None]] = {
    function.__name__: function for function in (run_query, write_rows, delete_rows, add_constraint, create_checkpoint)
}


def serve_requests() -> None:
    for line in sys.stdin:
        name, path, arguments = json.loads(line)
        try:
            response = json.dumps({"rows": FUNCTIONS_BY_NAME[name](path, *arguments) or []})
        except Exception as error:  # noqa: BLE001 - delta-rs raises plain Exception objects.
            response = json.dumps({"error": f"{type(error).__name__}: {error}"})
        print(response, flush=True)


if __name__ == "__main__":
    serve_requests()
