"""An E'...' literal must be a valid operand of ||."""

import sys
import tempfile
import traceback
from pathlib import Path

from support import Cluster, ClusterSize, require_success

LITERAL = "CHR(9)" if "--control" in sys.argv else r"E'\t'"

try:
    with tempfile.TemporaryDirectory(prefix="keelson-overwrites-") as directory:
        cluster = Cluster(Path(directory), ClusterSize())
        try:
            cluster.start_processes()
            result = cluster.run_sql(f"SELECT LENGTH({LITERAL} || 'abc')")
            if not result.is_refusal("CHARACTER SET"):
                require_success(result)
        finally:
            cluster.stop_processes()
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"expected: ['4']; observed: {result.get_rows()}")
sys.exit(0 if result.get_rows() == ['4'] else 1)
