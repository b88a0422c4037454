# A seek back over `ADD COLUMN` dropped that column at a Kafka archive's readers

**Found by** a reading of the code. The test below then showed it.

**How it showed.** The messages took the table back to its earlier columns. If the replay was cut short, the values that deleted rows had in the later ones were gone.

**Cause.** The list was compared with what readers had, and the difference sent as a `DROP COLUMN`.

**Fix.** Readers keep the later columns until the stream adds them again, with the default that earlier rows got. One whose name an earlier column needs is renamed meanwhile. Setting the table aside, as a replica does, would have taken all the kept rows from under its name.

**Test.** The case `rewound_columns` of `tables.TestAReaderWhoRunsTheMessagesHasTheSourcesRows`, which looks after each message.
