# A plan is the real command, run dry

**The problem.** `apply` promises that a bad file changes nothing, and that its plan names what is loaded, reloaded and deleted. Creates and changes already ran dry through the catalog. An update had a preview of its own, so it [missed refusals](bugs/bad-file-is-half-applied.md) and [effects](bugs/plan-hides-emptied-topic.md). The reason was written in the API: "only a write tells whether a destination is another".

| Option | Why not, or what it took |
|---|---|
| Copy the refusals into the preview | Two lists would drift again, and it still could not tell a move |
| Run the real check of the destination | It is exact, but `--dry-run` would create topics, folders and a replica's own tables |
| Use the passive check that runners make of themselves | It reads nothing but a folder's name, and must stay cheap |
| **A dry check** | Chosen. It is the real check with its creating left out. A destination that does not exist is another by definition |

The update now runs its own code under the catalog's dry run. That run remembers what it would have stored, since an update writes twice: the sink, and then the settings. `preview.go` only names what differs between that state and the present one.

**What is still worked out beside the command.** A sink that goes by names asks for its own rescans when it starts, after a route or when a topic of events begins to serve copies. The preview predicts those two from the URIs, and the test below holds it to them.

**What a dry check cannot find.** A missing right to create or to write, since only a write shows that, and foreign records in a topic whose register does not exist yet. Two steps of one subscription, such as new rules and other parts, are each planned against the present state.

**The test.** `tables.TestAPlanIsWhatThenHappens` edits a folder of Kafka and file sinks at random, over tables that nobody writes to. The dry run must leave no trace, the real run must print the same plan or the same refusal, a refusal must change nothing, and the tables of which a destination then gets rows or deletes must be those that the plan named.

With `-edits=500` it passed 125 runs of `apply`, of which 35 were refused.

**Wrong guesses.** We took a create's draft to have positions, as a seek's has, and every plan of a create lost its `Loaded`. The test's first round showed that. We also took a topic that begins to serve copies to lose only the rows of the tables that are followed. Within 90 edits it lost those of a table that had been removed earlier. Only the topic knows those, so the plan says that it is emptied.
