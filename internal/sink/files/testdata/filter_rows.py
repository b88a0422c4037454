"""Prints the rows of shop.t whose first column is positive."""

import sys

from pyspark.sql import DataFrame, SparkSession
from tables import Place

rows: DataFrame = Place(SparkSession.builder.getOrCreate(), sys.argv[1]).rows("shop", "t")
print(rows.where(rows[0] > 0).collect())
