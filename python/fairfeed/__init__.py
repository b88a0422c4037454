"""Reads the rows of a fairfeed subscription.

    for row in fairfeed.subscribe("fraud"):
        print(row.table, row.op, row["total"])
"""

from fairfeed import fairfeed_pb2 as api
from fairfeed.connection import Error
from fairfeed.rows import Row
from fairfeed.stream import Stream, subscribe

__all__ = ["Error", "Row", "Stream", "api", "subscribe"]
