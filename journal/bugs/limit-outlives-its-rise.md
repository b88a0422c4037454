# Large rows were still left out after the topic's limit was raised

**Found by** a model's reading of the Kafka sink. It was then shown against kfake.

**How it showed.** A sink with a dead-letter place never stops, so nobody resumes it. It went on leaving out rows that the topic would now take.

**Cause.** The limit was read once for each writer, or learned once for each part. The suspicion had named only the second.

**Fix.** A writer reads the limit again before it refuses a row for its size, and starts afresh if that has risen. A learned limit is forgotten after a minute, at a new watermark, so that the part always gets past the row that taught it.

**Cost.** One request for each such row. Without the right to read the limit, a part that keeps meeting large rows fails and starts again about once a minute, and a rise can go unnoticed for a minute, or until a snapshot's end.

**Test.** `kafka.TestNoRowIsLeftOutForALimitThatHasRisen`.
