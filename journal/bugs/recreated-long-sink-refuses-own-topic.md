# A sink that was given the mode `long` could not be created again

**Found by** an independent model-run test of recent fixes.

**How it showed.** A Debezium sink was updated to that mode, deleted, and created with the same URI. It stopped at its own topic's encoding.

**Cause.** Only register entries of the same subscription id showed that it had topics with every digit.

**Fix.** So do those of the same name and store, and those of the one topic that its URI names.

**Cost.** Under another name, with a pattern of topics, it is still refused. Create it without the mode, and update it.

**Test.** `kafka.TestASinkThatWasGivenTheModeLongCanBeCreatedAgain`.
