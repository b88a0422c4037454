"""Prints the rows of a place's tables whose databases match a pattern, with every value as text."""

import json
import re
import sys

from pyspark.sql import SparkSession
from pyspark.sql import functions as F
from tables import Place

spark: SparkSession = SparkSession.builder.getOrCreate()
spark.sparkContext.setLogLevel("ERROR")
place: Place = Place(spark, sys.argv[1])
for database, name in place.tables:
    if not re.search(sys.argv[2], database):
        continue
    rows = place.rows(database, name)
    numbered = rows.toDF(*(f"c{i}" for i in range(len(rows.columns))))
    cells = (F.translate(F.base64(column), "\r\n", "") if kind == "binary" else F.col(column).cast("string") for column, kind in numbered.dtypes)
    print(json.dumps([f"{database}.{name}", None]))
    for row in numbered.select(*cells).collect():
        print(json.dumps([f"{database}.{name}", dict(zip(rows.columns, row))]))
