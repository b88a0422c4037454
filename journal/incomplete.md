# Green means complete

## The problem

A table that the rules matched, and that was not sent, showed only in a clause of the status's reason. The state was `running`, the watermark was fresh, no alert fired, and `verify` said "equals", since it compares only what is sent.
A replica that lacked a virtual column said nothing at all.

## The rule

A status has one list of what the copy lacks. The [allow-list](allow-list.md) adds the tables that wait to be named, and a replica adds its lacking columns and what its audit has found.
Everything that people see follows from that list: the word `incomplete`, the page, the metric, the alert and the outcome of `verify`.
No other sink goes on without a table: it stops, which is `failed`. Rows that an operator has had skipped are no lack.

| Choice | Rejected | Why |
|---|---|---|
| The API's state stays what it was, beside the list | A state `INCOMPLETE` | Released programs wait for `RUNNING`, as `create --wait` does, and would wait for ever. A scan or a pause can be incomplete too |
| A metric of its own | A value of the label `state` | Four alerts on lag select `running\|scanning`, and would fall silent for just these subscriptions |
| `equal` is false in `verify`'s outcome | A new field alone | A released program reads only `equal` |
| A lack is looked for after the comparison and the repair | Refusing to compare | The repair is the remedy for a replica's extra rows |
| The puller works it out from the definitions | Streams report it | A subscription with no consumer would be green |
| At most 100 are listed, with their count | All | A million tables may wait, and every scrape lists every subscription |
| The alert waits five minutes | At once | A table is made a moment before it is named, and an audit mends missing rows by itself |

## What was wrong at first

- `verify` asked the puller that took the call, which need not be the one that had compared. It now waits until it has the definitions as of the copy's watermark.
- A puller that had yet to read the definitions, or to migrate an imported subscription, knew of no waiting table, and so showed it green.

## What is left

A replica's lacks come from the process that runs it. While none does, the status says that the sink is waiting, and lists none.
