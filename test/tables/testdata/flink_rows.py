"""Prints the rows that Flink makes of topics. After the brokers, each argument is TOPIC:FORMAT:COLUMNS."""

import sys
from collections import Counter

from pyflink.table import EnvironmentSettings, TableEnvironment


def read(flink: TableEnvironment, brokers: str, topic: str, encoding: str, columns: str) -> list[str]:
    options = "" if encoding == "canal-json" else ", 'debezium-json.timestamp-format.standard' = 'ISO-8601'"
    if encoding == "debezium-json+schema":
        encoding, options = "debezium-json", options + ", 'debezium-json.schema-include' = 'true'"
    flink.execute_sql("DROP TABLE IF EXISTS t")
    flink.execute_sql(f"""CREATE TABLE t ({columns}) WITH (
        'connector' = 'kafka', 'properties.bootstrap.servers' = '{brokers}', 'topic' = '{topic}',
        'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset',
        'scan.bounded.mode' = 'latest-offset', 'format' = '{encoding}'{options})""")
    names = flink.from_path("t").get_resolved_schema().get_column_names()
    cells = ", ".join(f"COALESCE(CAST(`{name}` AS STRING), 'NULL')" for name in names)
    rows: Counter[str] = Counter()
    with flink.execute_sql(f"SELECT CONCAT_WS('|', {cells}) FROM t").collect() as changes:
        for change in changes:
            rows[change[0]] += 1 if str(change.get_row_kind()).startswith("+") else -1
    return [*rows.elements(), *(f"a retraction of {row}" for row in -rows)]


def main() -> None:
    flink = TableEnvironment.create(EnvironmentSettings.in_streaming_mode())
    flink.get_config().set("parallelism.default", "1").set("table.local-time-zone", "UTC").set("table.exec.source.cdc-events-duplicate", "true")
    for argument in sys.argv[2:]:
        topic, encoding, columns = argument.split(":")
        for row in read(flink, sys.argv[1], topic, encoding, columns):
            print(f"{topic}\t{row}")


main()
