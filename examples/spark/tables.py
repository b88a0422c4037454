"""Reads the current rows of the tables that a file sink writes in Parquet.

    place = Place(spark, "s3a://lake/shop")
    place.rows("shop", "orders").show()

Or from the shell: spark-submit tables.py PLACE DATABASE TABLE

It gives every row, or an error that says what is missing. Make a new Place to see later changes.
In an archive, a table also has the rows that were kept when it was truncated or dropped.
"""

import base64
import json
import sys
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import cache, reduce
from typing import Any

from pyspark.sql import Column, DataFrame, SparkSession, Window
from pyspark.sql import functions as F
from pyspark.sql.types import StructField, StructType

Json = dict[str, Any]
Name = tuple[str, str]
# An epoch and a timestamp.
Version = tuple[int, int]
# The ids and types of a file's columns.
Layout = tuple[tuple[int, str], ...]

SPARK_TYPES = {"UBIGINT": "decimal(20,0)", "VARCHAR": "string", "BLOB": "binary", "TIMESTAMP": "timestamp_ntz", "TIMESTAMPTZ": "timestamp_ltz"}
OWN_COLUMNS = ((2000000001, "VARCHAR"), (2000000002, "BIGINT"), (2000000004, "BLOB"), (2000000005, "VARCHAR"))


def by_id(number: int) -> str:
    """Names a column as no file does. Spark finds a column by its id, but takes the type of any field that has the file's name for it."""
    return f"_fairfeed_{number}"


OP, COMMIT_TS, KEY, EXACT = (by_id(number) for number, _ in OWN_COLUMNS)
EPOCH, IDENTITY, AGE, RANK = "_fairfeed_epoch", "_fairfeed_identity", "_fairfeed_age", "_fairfeed_rank"


class RowsMayBeMissing(Exception):
    """The markers do not show that the files have every row."""


@dataclass
class Definition:
    """A table as one marker defines it."""

    marker: Json
    table: Json
    # The definition before it in the same part.
    former: "Definition | None"

    @property
    def version(self) -> Version:
        return version_of(self.marker)

    @property
    def column_ids(self) -> set[int]:
        return {c["id"] for c in self.table["columns"]}


@dataclass
class File:
    """A file, with the definition that its marker gives its table."""

    path: str
    physical_id: str
    marker: Json
    definition: Definition


class Place:
    """A folder or a bucket's prefix, as of each part's newest marker."""

    def __init__(self, spark: SparkSession, path: str) -> None:
        self.spark, self.path = spark, path.rstrip("/")
        self.markers = needed([json.loads(line.value) for line in spark.read.text(f"{self.path}/part-*/*/*.json").collect()])
        check_chains(self.markers)
        self.is_archive = any("archive" in m for m in self.markers)
        self.files: dict[str, list[File]] = defaultdict(list)
        self.definitions: list[Definition] = []
        # When each table was said to have only left the subscription.
        self.departures: dict[str, list[Version]] = defaultdict(list)
        parts = self._follow_chains()
        self.tables = {name_of(t): t for tables in parts for t in tables.values() if "name" in t}
        # Some parts have come to a change of these tables, and others have not.
        self.unsettled = {name for name, t in self.tables.items() if any(shape_of(tables.get(t["id"])) != shape_of(t) for tables in parts)}
        self.archived = self._group_archive() if self.is_archive else {}
        for name, groups in self.archived.items():
            self.tables.setdefault(name, groups[0][1])

    def _follow_chains(self) -> list[dict[str, Json]]:
        """Collects the files and definitions, and returns each present part's tables by id."""
        by_part: dict[int, dict[str, Json]] = defaultdict(dict)
        latest: dict[tuple[int, str], Definition] = {}
        written_by: dict[str, Definition] = {}
        is_emptied, stored = emptied_later(self.markers), self._read_definitions()
        for marker in self.markers:
            tables, schema = by_part[marker["part"]], marker.get("schema", {})
            if schema.get("whole"):
                tables.clear()
            for table in (table for file in schema.get("files", []) for table in stored[file["path"]]):
                tables[table["id"]] = table
                if "name" in table:
                    definition = Definition(marker, table, latest.get((marker["part"], table["id"])))
                    latest[marker["part"], table["id"]] = definition
                    self.definitions.append(definition)
                    written_by.update(dict.fromkeys(table["physical_ids"], definition))
                elif table.get("departed"):
                    self.departures[table["id"]].append(version_of(marker))
            for file in (file for file in marker["files"] if not is_emptied(marker, file)):
                physical_id = file["physical_id"]
                self.files[physical_id].append(File(f"{self.path}/{file['path']}", physical_id, marker, written_by[physical_id]))
        return [by_part[part] for part in range(current(self.markers)[0]["parts"])]

    def _read_definitions(self) -> dict[str, list[Json]]:
        paths = [f"{self.path}/{file['path']}" for m in self.markers for file in m.get("schema", {}).get("files", [])]
        found: dict[str, list[Json]] = defaultdict(list)
        for line, path in self.spark.read.text(paths).select("value", F.input_file_name()).collect() if paths else []:
            found["/".join(path.split("/")[-3:])].append(without_source(json.loads(line)))
        return found

    def _find_moves(self) -> tuple[dict[Name, list[tuple[Version, Version, Name]]], set[str]]:
        """Returns, for each name in order, up to which version its files move, when they do, and where. Also the tables that are set aside.

        A rename takes along all the files that the former name has, and so does a departed table once another takes its name.
        """
        moves: dict[Name, list[tuple[Version, Version, Name]]] = defaultdict(list)
        holders: dict[Name, Definition] = {}
        departed: set[str] = set()
        unseen = [version_of(m) for m in self.markers if m.get("schema", {}).get("unseen")]
        for d in (d for d in self.definitions if d.marker["part"] == 0):
            database, name = name_of(d.table)
            if d.former and name_of(d.former.table) != (database, name) and d.former.version < d.version:
                moves[name_of(d.former.table)].append((d.former.version, d.version, (database, name)))
            holder, holders[database, name] = holders.get((database, name), d), d
            number = holder.table["id"]
            if number != d.table["id"] and any(holder.version < version <= d.version for version in self.departures[number] + unseen):
                moves[database, name].append(((d.version[0], d.version[1] - 1), d.version, (database, f"{name[:36]}_archived_{number}")))
                departed.add(number)
        return {name: sorted(steps) for name, steps in moves.items()}, departed

    def _group_archive(self) -> dict[Name, list[tuple[Version, Json, list[File]]]]:
        """Returns each name's files by their version and the definition that they are read by, the newest first.

        A file belongs to the last definition in which its table had the file's physical id.
        With no key, nothing tells the rows that a reload has moved, or a DDL that a seek skipped, from their copies. So those are a table
        of their own, as are the rows of a former key.
        """
        last: dict[tuple[str, str], Definition] = {}
        reloads: dict[str, list[Definition]] = defaultdict(list)
        by_id_or_name: dict[str | Name, list[Definition]] = defaultdict(list)
        for d in sorted(self.definitions, key=lambda d: d.version):
            by_id_or_name[d.table["id"]].append(d)
            by_id_or_name[name_of(d.table)].append(d)
            last.update({(d.table["id"], physical_id): d for physical_id in d.table["physical_ids"]})
            for physical_id in d.table.get("reloaded", []):
                reloads[physical_id].append(d)
        moves, departed = self._find_moves()

        def home_of(owner: Definition) -> Name:
            home, since = name_of(owner.table), owner.version
            while move := next((move for move in moves.get(home, []) if move[0] >= since), None):
                _, since, home = move
            return home

        keys = {home_of(owner): owner.table["primary_key"] for owner in sorted(last.values(), key=lambda d: d.version)}

        @cache
        def was_skipped(table_id: str, physical_id: str) -> bool:
            """Whether the first definition without a physical id is in the list of a later epoch."""
            owner = last[table_id, physical_id]
            later = (d for d in by_id_or_name[table_id] + by_id_or_name[name_of(owner.table)] if d.version > owner.version)
            (epoch, _), whole = min(((d.version, d.marker["schema"]["whole"]) for d in later), default=(owner.version, False))
            return bool(whole) and epoch > owner.version[0] and table_id not in departed

        groups: dict[tuple[Name, Version, bool, int], tuple[Json, list[File]]] = {}
        for file in (file for files in self.files.values() for file in files):
            owner = last[file.definition.table["id"], file.physical_id]
            database, name = home_of(owner)
            moved = any(file.physical_id not in d.table["physical_ids"] and d.version > owner.version for d in reloads[file.physical_id])
            key = owner.table["primary_key"]
            if key != keys[database, name] or not key and (moved or was_skipped(owner.table["id"], file.physical_id)):
                name += "_archived"
            table = read_by(file, owner, reloads[file.physical_id]).table
            groups.setdefault(((database, name), owner.version, table is owner.table, id(table)), (table, []))[1].append(file)
        archived: dict[Name, list[tuple[Version, Json, list[File]]]] = defaultdict(list)
        for key in sorted(groups, reverse=True):
            archived[key[0]].append((key[1], *groups[key]))
        return archived

    def rows(self, database: str, name: str) -> DataFrame:
        """Returns a table's current rows. It fails if the sink has left one out."""
        table = self.tables[database, name]
        if (database, name) in self.unsettled:
            raise RowsMayBeMissing(f"some parts have yet to store the last change of {database}.{name}; make a new Place")
        files = [] if self.is_archive else [file for physical_id in table["physical_ids"] for file in self.files[physical_id]]
        newest = self._newest_changes(table, files)
        groups = self.archived.get((database, name), [])
        versions = [version for version, _, _ in groups]
        for version, definition, kept in groups:
            changes = self._newest_changes(definition, kept)
            newest = newest.unionByName(changes.withColumns({IDENTITY: identity(definition), AGE: F.lit(versions.index(version))}), allowMissingColumns=True)
        if groups:
            newest = first_of_each(newest, KEY, F.desc(EPOCH), F.desc(COMMIT_TS), F.col(AGE))
        self._check_none_left_out(table, {*table["physical_ids"], *(file.physical_id for _, _, kept in groups for file in kept)}, newest)
        if groups:
            # The table that had the name last has a key's row. A rename brings no rows, so that one's may be the older.
            newest = first_of_each(newest, IDENTITY, F.col(AGE), F.col(OP) == "delete", F.desc(EPOCH), F.desc(COMMIT_TS))
        return newest.where(F.col(OP) != "delete").drop(OP, COMMIT_TS, KEY, EXACT, EPOCH, IDENTITY, AGE)

    def _newest_changes(self, table: Json, files: list[File]) -> DataFrame:
        """Returns each key's last change, unless that is cleared."""
        columns = table["columns"]
        alike: dict[tuple[int, Layout], list[str]] = defaultdict(list)
        for file in files:
            alike[int(file.marker["epoch"]), self._layout(file)].append(file.path)
        changes = [self._changes(columns, epoch, layout, paths) for (epoch, layout), paths in alike.items()]
        types = [(by_id(c["id"]), c["type"]) for c in columns] + [(by_id(number), kind) for number, kind in OWN_COLUMNS] + [(EPOCH, "BIGINT")]
        nothing = self.spark.range(0).select(*(F.lit(None).cast(spark_type(kind)).alias(name) for name, kind in types))
        newest = reduce(DataFrame.unionByName, changes, nothing)
        if changes:
            newest = self._drop_cleared(first_of_each(newest, KEY, F.desc(EPOCH), F.desc(COMMIT_TS)))
        return newest.select(*(F.col(by_id(c["id"])).alias(c["name"]) for c in columns), OP, COMMIT_TS, KEY, EXACT, EPOCH)

    def _layout(self, file: File) -> Layout:
        """A marker that defines a table may also list files from before that DDL, so those must say which columns they have."""
        columns = file.definition.table["columns"]
        if file.marker is not file.definition.marker:
            return tuple((c["id"], c["type"]) for c in columns)
        own = dict(self.spark.read.parquet(file.path).dtypes)
        return tuple((c["id"], own[c["name"]]) for c in columns if c["name"] in own)

    def _changes(self, columns: list[Json], epoch: int, layout: Layout, paths: list[str]) -> DataFrame:
        """Reads files of one layout by their columns' ids, and gives their rows the present columns."""
        self.spark.conf.set("spark.sql.parquet.fieldId.read.enabled", "true")
        stored = layout + OWN_COLUMNS
        typed = self.spark.range(0).select(*(F.lit(None).cast(spark_type(kind)) for _, kind in stored)).schema
        schema = StructType([StructField(by_id(number), field.dataType, metadata={"parquet.field.id": number}) for (number, _), field in zip(stored, typed)])
        files = self.spark.read.schema(schema).option("datetimeRebaseMode", "CORRECTED").parquet(*paths)
        present = dict(layout)
        values = ((F.col(by_id(c["id"])) if c["id"] in present else default(c)).cast(spark_type(c["type"])).alias(by_id(c["id"])) for c in columns)
        return files.select(*values, OP, COMMIT_TS, KEY, EXACT, F.lit(epoch).cast("long").alias(EPOCH))

    def _check_none_left_out(self, table: Json, physical_ids: set[str], newest: DataFrame) -> None:
        """An error inside the query would not do, since a filter or a limit can skip it. A row of the same version is one that a later try did deliver."""
        changes = ((m, c) for m in self.markers for c in m.get("left_out", []) if c["physical_id"] in physical_ids)
        refused = [(base64.b64decode(c["key"]), int(m["epoch"]), int(c["commit_ts"]), "left out") for m, c in changes]
        if not refused:
            return
        left_out = self._drop_cleared(self.spark.createDataFrame(refused, f"{KEY} binary, {EPOCH} long, {COMMIT_TS} long, {OP} string"))
        latest = first_of_each(left_out.unionByName(newest.select(*left_out.columns)), KEY, F.desc(EPOCH), F.desc(COMMIT_TS), F.col(OP) == "left out")
        if not latest.where(F.col(OP) == "left out").isEmpty():
            raise RowsMayBeMissing(f"a row of {table['database']}.{table['name']} was refused; write or delete it")

    def _drop_cleared(self, rows: DataFrame) -> DataFrame:
        ranges = [
            (base64.b64decode(r["start"]), base64.b64decode(r["end"]), *((m["part"], m["parts"]) if r.get("hashed") else (0, 1)), int(m["epoch"]), int(r["before_ts"]))
            for m in self.markers
            for r in m.get("clear", [])
        ]
        clears = self.spark.createDataFrame(ranges, "first binary, last binary, part int, parts int, clear_epoch long, before_ts long")
        covers = f"""{KEY} >= first AND (length(last) = 0 OR {KEY} < last) AND crc32({KEY}) % parts = part
            AND ({EPOCH} < clear_epoch OR {EPOCH} = clear_epoch AND {COMMIT_TS} < before_ts)"""
        return rows.join(F.broadcast(clears), F.expr(covers), "left_anti")


def first_of_each(rows: DataFrame, key: str, *order: Column) -> DataFrame:
    return rows.withColumn(RANK, F.row_number().over(Window.partitionBy(key).orderBy(*order))).where(F.col(RANK) == 1).drop(RANK)


def version_of(marker: Json) -> Version:
    return int(marker["epoch"]), int(marker["schema"]["ts"])


def name_of(table: Json) -> Name:
    return table["database"], table["name"]


def shape_of(table: Json | None) -> list[Any]:
    """Returns what the parts must agree on."""
    return [(table or {}).get(field) for field in ("database", "name", "physical_ids", "columns")]


def read_by(file: File, last: Definition, reloads: list[Definition]) -> Definition:
    """Returns the definition that has an archived file's columns.

    If a later reload has given the table other columns, the file keeps those from before it.
    So it does its own, if a seek has gone back to before one of them.
    """
    part, epoch, own = file.marker["part"], int(file.marker["epoch"]), file.definition

    def applies(d: Definition) -> bool:
        follows = d.marker["sequence"] > file.marker["sequence"] if d.marker["part"] == part else d.marker["part"] == 0 and d.version[0] > epoch
        return follows and d.former is not None and d.former.column_ids != d.column_ids and d.table["id"] == own.table["id"]

    first = min(filter(applies, reloads), key=lambda d: (d.version[0], d.marker["part"] != part, d.marker["sequence"]), default=None)
    later = first.former if first and first.former else last
    return own if later.version[1] < own.version[1] and not own.column_ids <= later.column_ids else later


def without_source(table: Json) -> Json:
    """Keeps only the primary key of a definition's largest field."""
    indexes = table.pop("source", {}).get("indexes", [])
    return {**table, "primary_key": [part.get("column") for index in indexes if index.get("primary") for part in index["parts"]]}


def identity(table: Json) -> Column:
    """A row gets another key in the store after a TRUNCATE, so an archive knows it by its primary key, if it has one."""
    names: list[str] = table["primary_key"]
    types = {c["name"]: c["type"] for c in table["columns"]}
    if not names or not set(names) <= types.keys():
        return F.array(F.hex(KEY))

    def exact_text(name: str) -> Column:
        """A value that its column cannot hold is in EXACT, under the name that the column then had. A local time may stand for two."""
        value = F.col("`" + name.replace("`", "``") + "`")
        text = (F.unix_micros(value) if types[name] == "TIMESTAMPTZ" else value).cast("string")
        return F.coalesce(F.from_json(EXACT, "map<string, string>")[name], text, F.hex(KEY))

    return F.array(*(text for name in names for text in (F.lit(name), exact_text(name))))


def spark_type(stored: str) -> str:
    return SPARK_TYPES.get(stored, stored)


def default(column: Json) -> Column:
    text = F.lit(column["default"]).cast("string")
    return F.unbase64(text) if column["type"] == "BLOB" else text


def current(markers: list[Json]) -> list[Json]:
    epoch = max(int(m["epoch"]) for m in markers)
    return [m for m in markers if int(m["epoch"]) == epoch]


def needed(markers: list[Json]) -> list[Json]:
    """Sorts the markers, and drops those from before the last time that every part cleared all its keys."""
    markers.sort(key=lambda m: (m["part"], m["sequence"]))
    cleared: dict[tuple[int, int], dict[int, int]] = defaultdict(dict)
    for m in markers:
        if m.get("clears_all"):
            cleared[int(m["epoch"]), m["parts"]][m["part"]] = m["sequence"]
    epoch, first = max(((e, starts) for (e, parts), starts in cleared.items() if len(starts) == parts), key=lambda pair: pair[0], default=(0, {}))
    following = {m["part"]: m["sequence"] + 1 for m in markers if int(m["epoch"]) < epoch} | first
    markers = [m for m in markers if m["sequence"] >= following.get(m["part"], 1)]
    for m in markers:
        if m["sequence"] != following.get(m["part"], 1):
            raise RowsMayBeMissing(f"marker {m['sequence'] - 1} of part {m['part']} is missing")
        following[m["part"]] = m["sequence"] + 1
    for ended in (ended for m in markers for ended in m.get("ended_parts", [])):
        if int(ended["epoch"]) >= epoch and ended["sequence"] >= following.get(ended["part"], 1):
            raise RowsMayBeMissing(f"marker {ended['sequence']} of part {ended['part']} is missing")
    return markers


def emptied_later(markers: list[Json]) -> Callable[[Json, Json], bool]:
    """Returns a test of whether a DDL has emptied a marker's file. It may then be another table's, whose columns have the same ids."""
    ddls = [m for m in markers if not m.get("schema", {}).get("whole", True)]
    passed: dict[tuple[str, str], set[int]] = defaultdict(set)
    for m in ddls:
        passed[m["epoch"], m["schema"]["ts"]].add(m["part"])
    clears = [(m, base64.b64decode(r["start"]), base64.b64decode(r["end"])) for m in ddls for r in m.get("clear", []) if r["before_ts"] == m["schema"]["ts"]]

    @cache
    def emptying(physical_id: str) -> list[Json]:
        prefix = b"t" + (int(physical_id) | 1 << 63).to_bytes(8, "big")
        return [m for m, start, end in clears if start < prefix + b"_s" and end > prefix + b"_r"]

    def follows(ddl: Json, marker: Json) -> bool:
        if ddl["epoch"] == marker["epoch"]:
            return bool(ddl["part"] == marker["part"] and ddl["sequence"] > marker["sequence"])
        return int(ddl["epoch"]) > int(marker["epoch"]) and len(passed[ddl["epoch"], ddl["schema"]["ts"]]) == ddl["parts"]

    return lambda marker, file: any(follows(ddl, marker) for ddl in emptying(file["physical_id"]))


def check_chains(markers: list[Json]) -> None:
    """Fails during a restore, a snapshot or an import, and if the subscription has skipped rows."""
    sessions = {(m["part"], m["sequence"]): m["session"] for m in markers}
    least_later: dict[int, int] = {}
    for m in reversed(markers):
        part: int = m["part"]
        least = least_later.get(part, int(m["session"]))
        if m["files"] or m.keys() & {"watermark", "clear", "left_out", "schema"}:
            least_later[part] = min(least, m["session"])
            misplaced = any(sessions.get((part, t["sequence"]), t["session"]) < t.get("trial_since", t["session"]) for t in m["takeovers"])
        else:
            misplaced = "trial_since" in m["takeovers"][-1] and m["session"] > least
        if misplaced:
            raise RowsMayBeMissing(f"part {part} has markers of both a backup and the sink; wait for the restore to end")
    newest = current(markers)
    finished: dict[int, bool] = {}
    reached: dict[int, int] = defaultdict(int)
    for m in newest:
        if m.get("partial"):
            raise RowsMayBeMissing("the subscription has skipped rows or changes; seek it with a snapshot")
        if m.keys() & {"watermark", "clear"} or not m.get("schema", {}).get("whole", True) or int(m["resume_ts"]) > reached[m["part"]]:
            finished[m["part"]] = "watermark" in m
        reached[m["part"]] = int(m["resume_ts"])
    for part in range(newest[0]["parts"]):
        if not finished.get(part):
            raise RowsMayBeMissing(f"part {part} has no watermark yet, as during a snapshot or an import")


if __name__ == "__main__":
    Place(SparkSession.builder.getOrCreate(), sys.argv[1]).rows(sys.argv[2], sys.argv[3]).show()
