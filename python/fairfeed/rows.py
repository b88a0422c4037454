"""Rows, and the definitions by which they are read."""

from collections.abc import Iterator, Mapping
from typing import Any

from fairfeed import fairfeed_pb2 as api
from fairfeed import values

OPS = {number: name.lower() for name, number in api.Row.Op.items()}


class Layout:
    """One version of a table."""

    def __init__(self, table: api.Table) -> None:
        self.table = table
        self.columns = {column.name: (i, values.reader(column)) for i, column in enumerate(table.columns)}

    def __reduce__(self) -> tuple[type, tuple[api.Table]]:
        return Layout, (self.table,)  # Its readers cannot be pickled.


class Row(Mapping[str, Any]):
    """A change of one row: its columns by name, each converted when it is read. A delete has the row that it removed."""

    __slots__ = ("_layout", "message")

    def __init__(self, layout: Layout, message: api.Row) -> None:
        self._layout = layout
        self.message = message

    def __getitem__(self, column: str) -> Any:  # noqa: ANN401 - the column decides
        i, read = self._layout.columns[column]
        return read(self.message.values[i])

    def __iter__(self) -> Iterator[str]:
        return iter(self._layout.columns)

    def __len__(self) -> int:
        return len(self._layout.columns)

    def __repr__(self) -> str:
        return f"<{self.op} {self.database}.{self.table} {dict(self)!r}>"

    @property
    def op(self) -> str:
        """One of insert, update, delete and snapshot."""
        return OPS[self.message.op]

    @property
    def database(self) -> str:
        return self._layout.table.database

    @property
    def table(self) -> str:
        return self._layout.table.name

    @property
    def definition(self) -> api.Table:
        return self._layout.table

    @property
    def key(self) -> bytes:
        """The row's key in the store, which tells rows apart even in a table with no primary key."""
        return self.message.key

    @property
    def commit_ts(self) -> int:
        return self.message.commit_ts

    @property
    def previous(self) -> dict[str, Any] | None:
        """The row before an update, if the subscription has previous values."""
        before = self.message.previous_values
        return {name: read(before[i]) for name, (i, read) in self._layout.columns.items()} if before else None


class Definitions:
    """Follows a stream's tables."""

    def __init__(self) -> None:
        self.layouts: dict[int, Layout] = {}
        self._begun: api.SubscribeResponse | None = None

    def see(self, event: api.SubscribeResponse) -> api.SubscribeResponse | None:
        """Returns the event, joined to those that began its list, or None while that list goes on."""
        kind = event.WhichOneof("event")
        if kind == "opened":
            self.layouts, self._begun = {}, None
        if kind not in ("tables", "schema_change"):
            return event
        more = getattr(event, kind).more
        if self._begun is not None:
            self._begun.MergeFrom(event)
            event = self._begun
        getattr(event, kind).more = False
        self._begun = event if more else None
        if more:
            return None
        # A table may take the id that another gives up in the same change.
        for change in event.schema_change.tables:
            self.layouts.pop(change.before.id, None)
        for table in (*event.tables.tables, *(c.after for c in event.schema_change.tables if c.HasField("after"))):
            self.layouts[table.id] = Layout(table)
        return event
