# Checking rolling snapshots and changes in place

## Rolling snapshots

A row now carries its page's timestamp, and a key's timestamps must still never fall on a stream. The ledger's four bytes a key have no room for one.
A second array would add 0.7 GB or more for `real-size.yaml`. The rows of a page are neighbours, so the ledger keeps runs of keys with one timestamp.
On a heavily loaded machine, 173 million synthetic rows with four reopened streams took 58 ns each in the ledger and peaked at 2.7 GB; looking up every key's truth for the sweep took 25 s.

The deleted row that lingers needed no new rule: every change from the start is owed, whether or not its range has been scanned.

Writing the rule for "a change may come in place of its row" showed a hole in the design. The change may be above the first watermark, and a consumer that crashes forgets it.
A lower watermark on the next stream then finds the copy without the key. The checker fails that.

## Changes in place

One option was to teach the ledger about editions, with more bits for each key. That would have put rare states on the path of every row of every timed run, and was not built.
Instead each edition has an ordinary ledger, and what spans editions is checked by plain maps, played from a log at the end. It costs memory only for subscriptions that change.

There are two replicas because they fail differently. One that forgets at a crash shows a clear that is not repeated. One that the parts share shows a clear of another part's keys.

Its first run against the product found pages that were sent before their rescan's clear.
