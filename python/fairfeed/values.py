"""Turns the API's values into Python's."""

import json
import struct
from collections.abc import Callable
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import Any

from fairfeed.fairfeed_pb2 import Column, Value

Reader = Callable[[Value], object]

FLOAT32 = struct.Struct("f")


def shortest_float(exact: float) -> float:
    """Returns 0.1 for a FLOAT of 0.1, and not 0.10000000149."""
    for digits in range(6, 10):
        short = float(f"{exact:.{digits}g}")
        try:
            if FLOAT32.unpack(FLOAT32.pack(short))[0] == exact:
                return short
        except OverflowError:
            continue
    return exact


def parse_time(text: str) -> timedelta:
    hours, minutes, seconds = text.lstrip("-").split(":")
    length = timedelta(hours=int(hours), minutes=int(minutes), microseconds=int(Decimal(seconds).scaleb(6)))
    return -length if text.startswith("-") else length


def or_text(parse: Callable[[str], object]) -> Callable[[str], object]:
    """Keeps the text of a date that no calendar has, such as 0000-00-00. None would pass for NULL."""

    def lenient(text: str) -> object:
        try:
            return parse(text)
        except ValueError:
            return text

    return lenient


PARSERS: dict[int, Callable[[Any], object]] = {
    Column.FLOAT: shortest_float,
    Column.DECIMAL: Decimal,
    Column.DATE: or_text(date.fromisoformat),
    Column.DATETIME: or_text(datetime.fromisoformat),
    Column.TIMESTAMP: or_text(lambda text: datetime.fromisoformat(text + "+00:00")),
    Column.TIME: parse_time,
    Column.SET: lambda text: frozenset(text.split(",") if text else ()),
    Column.JSON: json.loads,
    Column.VECTOR: lambda text: [float(number) for number in json.loads(text)],
}


def read_plain(value: Value) -> object:
    kind = value.WhichOneof("value")
    return getattr(value, kind) if kind else None


def reader(column: Column) -> Reader:
    parse = PARSERS.get(column.type)
    if parse is None:
        return read_plain

    def read(value: Value) -> object:
        kind = value.WhichOneof("value")
        if kind == "binary":  # text that is not UTF-8
            return value.binary
        return parse(getattr(value, kind)) if kind else None

    return read
