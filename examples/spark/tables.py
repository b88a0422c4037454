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
from functools import cache, reduce
from typing import Any

from pyspark.sql import Column, DataFrame, SparkSession, Window
from pyspark.sql import functions as F
from pyspark.sql.types import StructField, StructType

Json = dict[str, Any]
# The ids and types of a file's columns.
Layout = tuple[tuple[int, str], ...]
# A physical id, after its table's id in an archive. There an exchanged partition leaves its rows with its former table.
Owner = tuple[str, str]

SPARK_TYPES = {"UBIGINT": "decimal(20,0)", "VARCHAR": "string", "BLOB": "binary", "TIMESTAMP": "timestamp_ntz", "TIMESTAMPTZ": "timestamp_ltz"}
OWN_COLUMNS = ((2000000001, "VARCHAR"), (2000000002, "BIGINT"), (2000000004, "BLOB"))


def by_id(number: int) -> str:
    """Names a column as no file does. Spark finds a column by its id, but takes the type of any field that has the file's name for it."""
    return f"_fairfeed_{number}"


OP, COMMIT_TS, KEY = (by_id(number) for number, _ in OWN_COLUMNS)
EPOCH, IDENTITY, RANK = "_fairfeed_epoch", "_fairfeed_identity", "_fairfeed_rank"


class RowsMayBeMissing(Exception):
    """The markers do not show that the files have every row."""


class Place:
    """A folder or a bucket's prefix, as of each part's newest marker."""

    def __init__(self, spark: SparkSession, path: str) -> None:
        self.spark, self.path = spark, path.rstrip("/")
        self.markers = needed([json.loads(line.value) for line in spark.read.text(f"{self.path}/part-*/*/*.json").collect()])
        check_chains(self.markers)
        self.is_archive = any("archive" in m for m in self.markers)
        # The files by their owner, and then by epoch and layout.
        self.files: dict[Owner, dict[tuple[int, Layout], list[str]]] = defaultdict(lambda: defaultdict(list))
        by_part: dict[int, dict[str, Json]] = defaultdict(dict)
        written_by: dict[str, Json] = {}
        # Each owner's last definition, with its version.
        last: dict[Owner, tuple[tuple[int, int], Json]] = {}
        is_emptied = emptied_later(self.markers)
        definitions = self._read_definitions()
        for marker in self.markers:
            tables = by_part[marker["part"]]
            if marker.get("schema", {}).get("whole"):
                tables.clear()
            for file in marker.get("schema", {}).get("files", []):
                for table in definitions[file["path"]]:
                    tables[table["id"]] = table
                    for physical_id in table.get("physical_ids", []):
                        written_by[physical_id] = table
                        owner, defined = self._owner(table, physical_id), ((int(marker["epoch"]), int(marker["schema"]["ts"])), table)
                        last[owner] = max(defined, last.get(owner, defined), key=lambda pair: pair[0])
            for file in (file for file in marker["files"] if not is_emptied(marker, file)):
                table = written_by[file["physical_id"]]
                layout = tuple((c["id"], c["type"]) for c in table["columns"])
                self.files[self._owner(table, file["physical_id"])][int(marker["epoch"]), layout].append(f"{self.path}/{file['path']}")
        others = [by_part[part] for part in range(1, current(self.markers)[0]["parts"])]
        # A table is left out while some parts have come to a change of it, and others have not.
        self.tables = {(t["database"], t["name"]): t for t in by_part[0].values() if "name" in t and all(o.get(t["id"]) == t for o in others)}
        # An archive's definitions by name, the newest first, each with the physical ids that it was the last to have.
        self.archived: dict[tuple[str, str], dict[tuple[tuple[int, int], str], Json]] = defaultdict(dict)
        present = {(t["database"], t["name"]) for part in range(len(others) + 1) for t in by_part[part].values() if "name" in t}
        for owner in sorted(self.files if self.is_archive else [], key=lambda owner: last[owner][0], reverse=True):
            version, table = last[owner]
            name = table["database"], table["name"]
            self.archived[name].setdefault((version, table["id"]), {**table, "physical_ids": []})["physical_ids"].append(owner[1])
            if name not in present:
                self.tables.setdefault(name, table)

    def _owner(self, table: Json, physical_id: str) -> Owner:
        return table["id"] if self.is_archive else "", physical_id

    def _read_definitions(self) -> dict[str, list[Json]]:
        paths = [f"{self.path}/{file['path']}" for m in self.markers for file in m.get("schema", {}).get("files", [])]
        found: dict[str, list[Json]] = defaultdict(list)
        for line, path in self.spark.read.text(paths).select("value", F.input_file_name()).collect() if paths else []:
            found["/".join(path.split("/")[-3:])].append(without_source(json.loads(line)))
        return found

    def rows(self, database: str, name: str) -> DataFrame:
        """Returns a table's current rows. It fails if the sink has left one out."""
        table = self.tables[database, name]
        newest = self._newest_changes(table)
        if self.archived[database, name]:
            kept = [self._newest_changes(t).withColumn(IDENTITY, identity(t)) for t in self.archived[database, name].values()]
            by_version = Window.partitionBy(IDENTITY).orderBy(F.desc(EPOCH), F.desc(COMMIT_TS), F.col(OP) == "delete")
            newest = reduce(lambda a, b: a.unionByName(b, allowMissingColumns=True), kept, newest.limit(0))
            newest = newest.withColumn(RANK, F.row_number().over(by_version)).where(F.col(RANK) == 1)
        return newest.where(F.col(OP) != "delete").drop(OP, COMMIT_TS, KEY, EPOCH, IDENTITY, RANK)

    def _newest_changes(self, table: Json) -> DataFrame:
        """Returns each key's last change, unless that is cleared."""
        columns = table["columns"]
        alike: dict[tuple[int, Layout], list[str]] = defaultdict(list)
        for physical_id in table["physical_ids"]:
            for kind, paths in self.files[self._owner(table, physical_id)].items():
                alike[kind] += paths
        changes = [self._changes(columns, epoch, layout, paths) for (epoch, layout), paths in alike.items()]
        left_out = self._left_out(table)
        if left_out:
            changes.append(self.spark.createDataFrame(left_out, f"{KEY} binary, epoch long, {COMMIT_TS} long, {OP} string"))
        types = [(by_id(c["id"]), c["type"]) for c in columns] + [(by_id(number), kind) for number, kind in OWN_COLUMNS] + [("epoch", "BIGINT")]
        nothing = self.spark.range(0).select(*(F.lit(None).cast(spark_type(kind)).alias(name) for name, kind in types))
        newest = reduce(lambda a, b: a.unionByName(b, allowMissingColumns=True), changes, nothing)
        if changes:
            by_version = Window.partitionBy(KEY).orderBy(F.desc("epoch"), F.desc(COMMIT_TS), F.col(OP) == "left out")
            newest = self._drop_cleared(newest.withColumn("rank", F.row_number().over(by_version)).where("rank = 1"))
            # An error inside the query would not do, since a filter or a limit can skip it.
            if left_out and not newest.where(F.col(OP) == "left out").isEmpty():
                raise RowsMayBeMissing(f"a row of {table['database']}.{table['name']} was refused; write or delete it")
        return newest.select(*(F.col(by_id(c["id"])).alias(c["name"]) for c in columns), OP, COMMIT_TS, KEY, F.col("epoch").alias(EPOCH))

    def _changes(self, columns: list[Json], epoch: int, layout: Layout, paths: list[str]) -> DataFrame:
        """Reads files of one layout by their columns' ids, and gives their rows the present columns."""
        self.spark.conf.set("spark.sql.parquet.fieldId.read.enabled", "true")
        stored = layout + OWN_COLUMNS
        typed = self.spark.range(0).select(*(F.lit(None).cast(spark_type(kind)) for _, kind in stored)).schema
        schema = StructType([StructField(by_id(number), field.dataType, metadata={"parquet.field.id": number}) for (number, _), field in zip(stored, typed)])
        files = self.spark.read.schema(schema).option("datetimeRebaseMode", "CORRECTED").parquet(*paths)
        present = dict(layout)
        values = ((F.col(by_id(c["id"])) if c["id"] in present else default(c)).cast(spark_type(c["type"])).alias(by_id(c["id"])) for c in columns)
        return files.select(*values, OP, COMMIT_TS, KEY, F.lit(epoch).cast("long").alias("epoch"))

    def _left_out(self, table: Json) -> list[tuple[bytes, int, int, str]]:
        changes = ((m, c) for m in self.markers for c in m.get("left_out", []) if c["physical_id"] in table["physical_ids"])
        return [(base64.b64decode(c["key"]), int(m["epoch"]), int(c["commit_ts"]), "left out") for m, c in changes]

    def _drop_cleared(self, rows: DataFrame) -> DataFrame:
        ranges = [
            (base64.b64decode(r["start"]), base64.b64decode(r["end"]), *((m["part"], m["parts"]) if r.get("hashed") else (0, 1)), int(m["epoch"]), int(r["before_ts"]))
            for m in self.markers
            for r in m.get("clear", [])
        ]
        clears = self.spark.createDataFrame(ranges, "first binary, last binary, part int, parts int, clear_epoch long, before_ts long")
        covers = f"""{KEY} >= first AND (length(last) = 0 OR {KEY} < last) AND crc32({KEY}) % parts = part
            AND (epoch < clear_epoch OR epoch = clear_epoch AND {COMMIT_TS} < before_ts)"""
        return rows.join(F.broadcast(clears), F.expr(covers), "left_anti")


def without_source(table: Json) -> Json:
    """Keeps only the primary key of a definition's largest field."""
    indexes = table.pop("source", {}).get("indexes", [])
    return {**table, "primary_key": [part.get("column") for index in indexes if index.get("primary") for part in index["parts"]]}


def identity(table: Json) -> Column:
    """A row gets another key in the store after a TRUNCATE, so an archive knows it by its primary key, if it has one."""
    names: list[str] = table["primary_key"]
    if not names or not set(names) <= {c["name"] for c in table["columns"]}:
        return F.array(F.hex(KEY))
    return F.array(*(text for name in names for text in (F.lit(name), F.col("`" + name.replace("`", "``") + "`").cast("string"))))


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
