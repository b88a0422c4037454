"""Prints how many rows of the files of shop.t pass some filters, which Spark pushes down to their pages."""

import sys

from pyspark.sql import DataFrame, SparkSession

rows: DataFrame = SparkSession.builder.getOrCreate().read.parquet(sys.argv[1] + "/tables/shop/t/*/*/*.parquet")
print("counts", [rows.where(condition).count() for condition in ("note = '7'", "note IS NOT NULL", "id < 5 AND note > '2'")])
