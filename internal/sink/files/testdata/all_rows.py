"""Prints the rows of every table on one line."""

import sys

from pyspark.sql import SparkSession
from tables import Place

spark: SparkSession = SparkSession.builder.getOrCreate()
spark.sparkContext.setLogLevel("ERROR")
place: Place = Place(spark, sys.argv[1])
print(*(table[1] + "=" + ",".join(sorted("|".join(map(str, row)) for row in place.rows(*table).collect())) for table in sorted(place.tables)))
