"""Connects to the port in its argument, and runs each line from there, a JSON string, as SQL. It answers each with a line of JSON."""

import json
import socket
import sys

from pyspark.sql import SparkSession

spark = SparkSession.builder.getOrCreate()
spark.sparkContext.setLogLevel("ERROR")
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
for line in connection.makefile("rb"):
    try:
        result = spark.sql(json.loads(line))
        cells = [f"string(`{name.replace('`', '``')}`)" for name in result.columns]
        answer = {
            "Columns": result.columns,
            "Rows": result.selectExpr(*cells).collect() if cells else [],
        }
    except Exception as error:  # noqa: BLE001 The test reports it.
        answer = {"Error": str(error)[:3000]}
    connection.sendall(json.dumps(answer).encode() + b"\n")
