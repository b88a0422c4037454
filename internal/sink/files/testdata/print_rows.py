"""Prints the rows of each table whose first column is 1."""

import sys

from pyspark.sql import DataFrame, SparkSession
from tables import Place

place: Place = Place(SparkSession.builder.getOrCreate(), sys.argv[1])
for database, name in place.tables:
    rows: DataFrame = place.rows(database, name)
    print(name, *("|".join(map(str, row)) for row in rows.where(rows[0] == 1).collect()), ".")
