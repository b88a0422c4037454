# Lent slots, or all of a node's scans on its home

## The problem

The scan cap is for each storage node across the whole cluster, but the pullers that want a node's pages are whichever serve those keys.
Each node's queue has a home puller. Either the slot travels to the work, or the work to the slot.

## The options

- **Lent slots** (`28156c0`): the home grants a slot, and the borrower reads the page itself. A slot idles for a round trip between tasks.
- **Read at the home** (`53a19af`, corrected in `b45d954`): a puller asks the home for two pages more than the cap, and the home reads them and passes
  them on undecoded. No slot idles, but with three pullers two pages in three cross the network twice. A silent home is given up when its lease is.
  Registrations still use lent slots, since a feed cannot be passed on so simply.

The method is in [scheduler.md](scheduler.md#how-these-pages-were-measured).

## With no fault

A fifth of Larkspur, seeds 1 to 3, each pair on one machine. The home's first run is `b45d954`, and the others `53a19af`.

| | Lent | At the home |
|---|---|---|
| Go-live, s | 108.6, 110.0, 108.4 | 110.2, 108.2, 108.4 |
| Lag p99, s | 0.63, 0.64, 0.63 | 0.64, 0.63, 0.63 |
| Pullers' CPU, s | 390, 406, 380 | 403, 406, 396 |
| Store's CPU, s | 276, 294, 272 | 295, 285, 275 |

## With a puller lost

[scanloss.yaml](scenarios/scanloss.yaml), seeds 1 and 2 on one machine, which grew slower from run to run: see the store's CPU.
Lag is the maximum among the consumers that use the Go client.

| | Lent | At the home, `53a19af` | At the home, `b45d954` |
|---|---|---|---|
| Go-live, s | 112, 114 | 112, 120 | 117, 118 |
| Lag when one is killed, s | 0.66, 0.66 | 0.65, 0.64 | 0.66, 0.68 |
| Lag when one is frozen, s | 1.25, 1.39 | 1.18, 1.26 | 1.29, 1.40 |
| Most pages on one node, cap 6 | 6, 6 | **7**, 6 | 6, 6 |
| Pullers' CPU, s | 273, 291 | 265, 349 | 386, 414 |
| Store's CPU, s | 197, 214 | 186, 263 | 292, 319 |

The 7 was the alternative's own bug: a cancelled page freed its slot before the node had stopped.

## Across machines

The whole of Larkspur on [11 machines](scheduler.md#larkspur-whole), once each and with different seeds. Both missed the scenario's bound for going live.

| | Lent, seed 1 | At the home, seed 2 |
|---|---|---|
| Go-live, s | over 175 | 171 |
| Longest wait for a first page, s | 171 | 147 |
| Lag p99, and maximum, s | 1.8, 2.1 | 1.3, 2.4 |
| Pullers' CPU, s | 1,418 | 1,522 |
| Store's CPU, s | 1,579 | 1,700 |

## The choice

On one machine it is a tie. The guess that passing pages on would cost noticeable CPU was wrong: snapshot pages are few beside the live changes.
Across machines the home was ahead, as its lack of an idle round trip would suggest, but one run each cannot show that.

Lent slots stay, because they are one mechanism for every kind of task, and reading at the home needs them as well as a relay.
If pullers are milliseconds apart and scans fall short of their floor, this is the experiment to repeat.
