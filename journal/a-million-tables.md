# A million tables, and DDLs that cost only their own

## The problem

Among a million tables a `create` [did not return](bugs/create-stalls-on-a-million-tables.md). The target is to start in five minutes, and to take 100 DDLs a second under 300 subscriptions.

## The roofline

| Work | Floor |
|---|---|
| Reading 3.5 GB of definitions, on each puller | 4 s from 40 shards. Looking at each byte once is 3.5 s of CPU |
| Keeping them | About 100 bytes a table, and each distinct list of columns once |
| Registering a million shards | 20 s of CPU in all |
| Telling 300 streams of 1.3 million tables | About 10 µs a table at both ends, so 13 s of CPU |
| A DDL | One parse on each puller, and one message for each of the 2.5 streams that follow its table: 0.03 cores at 100 a second |

## Every cost that grew

N is the store's tables, T one subscription's, and S the subscriptions.

| Where | It cost | Now |
|---|---|---|
| Loading | N parses of 3.5 KB, and then N clones, since a database's key follows its tables' | Columns and indexes are cut out of the text, and parsed once for each shape. Tables are shared only at the end |
| Memory, in pullers and consumers | 3 KB a table | 0.8 KB where shapes repeat |
| A new list of rules | N matches | An index by the start of either name. A rule such as `*.*x` still has N |
| Each call for a selection: every tick of every leg | Its rules were spelt out as a key | The list's address is the key |
| A stream of raw keys, and `create` of one | N | An index by id |
| `create`, `change` and `seek` with rules that withhold; any new exclusion | N, at 11 µs each | The tables in the rules' reach, and those that the DDLs touch. The allow-list's model checks at each command that this gives the same list |
| A DDL, for each selection that has its table | T | Nothing, unless ids or names move |
| A DDL, for each leg of schemas | Its effect was worked out | A leg sees only its selection's commits |
| A leg of schemas that moves to another puller | A list of T, to find the imports | Those are undone from the present |
| A status after any DDL | T, and the list was decoded again | It follows the DDLs of its tables |
| Forgetting history | A copy of N, under the mutex of all streams | The index is copied on write |
| The puller's wanted keys, after any DDL | All subscriptions' ranges were sorted | Only when ids move, only for the sets that changed, and in a fiftieth of the time |
| Ranks and load samples | A search for each range of each subscription | Their outlines |
| The feed's minimum and counts | Two searches of a leaf for each range, under the feed's mutex | Leaves that cannot be lower are skipped, the rest are merged by leaps, and a zero ends the query |
| Giving a table its route | Two passes over the log's blocks, to retract their stamps for the gaps beside it: 45 s of a puller's start, under the feed's mutex | One for each 128 routes. Its gain has not been measured |
| A cluster's first subscriptions | Those after its first 5 s were newcomers, and read each shard's history again | They count as first until the creates pause |
| Names for the proofs of imports | A call to the store and a whole parse for each table | Pages, and no columns |
| A status, a survey and a probe | A walk or a copy of T ranges | Outlines, of a bounded number of ranges |
| Picking a leg's changes from a block | A search of T ranges for each change: 1,366 ns | One by the row's table: 287 ns |
| A restarted puller | It loaded the definitions again and again, for a position that the store was about to collect | Once |
| The first subscriptions' start | Each looked like a straggler of the others | They start together: 91 s became 66 among 300,000 tables, in one run each on five cores |
| Positions, acknowledgements, the catalog, the census | Nothing for a DDL. A census is sampled | Unchanged |

## What each change gained

`go test ./internal/deliver/tables -bench .`, once each on three busy cores. `TestWorkOnAFewTablesTakesNoMemoryForTheOthers` pins the shape of these.

| Job | Before, among 10,000 | Before, 100,000 | After, 100,000 | After, a million |
|---|---|---|---|---|
| Loading | | 15.1 s, and 2,962 bytes a table | 4.5 s, and 818 | |
| New rules for 12 tables | 4.3 ms | 39 ms | 0.13 ms | 0.13 ms |
| A `create` that withholds, of 100 tables | 107 ms | 1,100 ms | 3.2 ms | 1.9 ms |
| A DDL, and then the keys of `*.*` | 1.2 ms | 7.4 ms | 0.36 ms | 0.43 ms |
| A DDL, and then a status of `*.*` | 25 ms | 230 ms | 0.25 ms | 0.39 ms |
| The list for a stream of raw keys | 7.1 ms | 76 ms | 0.22 ms | 0.24 ms |

`BenchmarkQueriesOfManyTables` in `capture/keyspace`, with 300,000 tables:

| Query | Before | After |
|---|---|---|
| A minimum while they await their routes | 94 ms | 0.5 µs |
| A minimum once they are live | 95 ms | 1.4 ms |
| A count, in the same two states | 88 and 85 ms | 24 and 19 ms |

## At full size

One run each, on 32 EPYC cores, with a profile running, in order of time.

| Scenario | Withheld by the host | Cold start | Lag p99 | Also |
|---|---|---|---|---|
| `many-tables`, before the feed's queries were mended | 2% | 58 s | **15.3 s** | Every row right. Each 5 s sample was under 2.4 s but for 17 s after the kill, and 4.2 s at the restart. **The analyst was not live by 180 s** |
| `many-tables`, after, and cut to 70 s | **37%, so invalid** | 213 s | 22.3 s | Every row right. All pullers had given up their second copies |
| `million-tables`, before | 0% | **None in 430 s** | | |
| `million-tables`, after, and stopped at 75 s of its timeline | **20%, so invalid** | About 290 s | Not judged | Samples were 1.1 to 2.9 s, but for two stalls of 10 and 11 s. The analyst was live by 70 s. A puller's heap was 2.8 GB |
| `many-tables`, with outlines | 0.1% | 57 s | 3.63 s | Every row right. The peak was 4.4 s, at the kill. **The analyst took 2.86 times its floor,** with the pullers' two cores full |
| `million-tables`, the same, and stopped at 130 s of its timeline | 0.1% | About 135 s | Not judged | Samples were 1.1 to 1.5 s, but for stalls of 5.0 and 7.7 s |

Among 300,000 tables, with two pullers and the lab on five cores, 100 DDLs a second gave a lag p99 of 2.14 and 2.37 s, and the newcomer took 1.23 and 1.40 times its floor. The second run started in 55 s, and every row was right.

[The bug's page](bugs/create-stalls-on-a-million-tables.md) has what is known of the misses.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| How to load less | Decode only what a rule can match; keep each definition packed; share shapes | **Shapes.** Subscriptions together match every table, and a packed one must be unpacked for each stream. A store whose million tables all differ keeps the former costs |
| How to find the shape | A JSON library's iterator; two passes of `encoding/json`; counting brackets | **Brackets.** By estimate two passes cost about as much as the whole parse. The parts are still decoded by the library, and any doubt takes the whole parse |
| A stream that goes back further than the history | Load again; undo the DDLs since | **Load again,** and say so in its status. Undoing needs a read of each changed key, and would differ on ingested definitions |
| The memory limit | Count shared shapes once; count as before | **As before,** which is safe. So a million tables need a limit of 8 GiB, and use far less |

## What failed, and wrong guesses

- The open bug blamed the definitions alone. With those mended, a million tables **still never started**: 387 s behind, on a machine that was 22% busy. Until it has a route, each table is an entry of the feed's table and so is each gap. Probes and surveys searched those under the feed's mutex, which left none for the registrations that would have ended this.
- The first cure for the feed was a leaf that remembers which ranges cover it. That serves only live shards, and so missed the start. It made a count 4.7 ms, and was deleted.
- Reading the databases first would have spared the clones too. It took a second scan, and a test rightly counts those.
- Each puller took a table for unfollowed until it had read the definitions. That [lost a safeguard](bugs/restart-forgets-split-tables.md), and drew slices to a puller that was still loading.

## What still grows

- Each selection looks at each DDL's name, at about 0.2 µs. Rules that narrow check every DDL, at a few. An index from names to selections would end the first.
- DDLs that move ids copy their subscription's ranges, once for each resolved timestamp however many they are, and open the legs of their slices again. A DDL that brings rows opens all of its stream's legs again.
- An import's start or end passes over all tables, and a restore's end reads them all.
- A list of subscriptions returns all of their rules.
- The record of split shards has a range for each table.
