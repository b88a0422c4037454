# The target on separate machines

## The questions

On 32 cores a slow puller and a dead one now keep the promises, but a delivery is a copy in memory there, and the lab is full in the largest runs.

1. Does three times Larkspur keep its promises with real packets and uneven hosts, while one puller is throttled and another loses power in the scan?
2. If so, does five times Larkspur, and what do sixteen pullers carry beside two?
3. Do `zone-lost.yaml` and `extremes/two-million-shards.yaml` hold once the lab has the cores that it needs?

Three times Larkspur sends 1.2 GB/s, and a machine's tunnel carries 200 to 300 MB/s. So the sizing rule asks for twelve pullers, and the store and the consumers need as many machines each.

## The machines

The store had 14 virtual machines of 8 cores, the consumers 14 of 4, and placement one of 8. The pullers first had 12 of 4, and then 18 of 8. They were taken as they came, for 77 minutes and about 400 core-hours.
**In every run the hosts withheld up to half of some machine's cores, so the lab calls each invalid.** A store machine that loses three quarters of its cores stops resolving, and no puller can hide that. No row was wrong in any run.

The scenario is `slow/threefold-uneven.yaml` with default flags and `pullers: {count: 18, cores: 4}`. Its pause and restart are left out: puller 1's machine is cut off and loses power at about 53 s, and is back 41 s later.
Puller 5 has 40% of its CPU from 25 to 125 s. The floor is 101 s.

## Every run

| Run | Build | Lag p99; the bound is 5 s | The newcomer is live after | What happened |
|---|---|---|---|---|
| 1 | `5f0f7990`, on the 12 small machines | **184 s** | **Never** | Half of each machine went to packets, and `cluster status` asked for 16 pullers. The power went only after the scan, by a slip of ours |
| 2 | `5f0f7990` | **6.3 s** | **Never;** a third of its rows in 240 s | Slots were 84% idle |
| 3 | The same, traced; 130 s, no loss of power | **18 s** | **Never;** slots 97% idle | A store machine lost 5.8 of its 8 cores |
| 4 | Newcomers ignore hiccups; 150 s, no loss of power | 3.3 s | Scanned at 141 s, as the run ended | Slots 77% busy with pages |
| 5, 6 | `faf74350`, which is that change | **6.0, 5.6 s** | 166, 182 s | Six pullers, and then two, gave up their second copies in the scan's first second |
| 7, 8 | And copies are kept for the inbound link | **9.3, 7.2 s** | 172, 161 s | In 7 three gave them up for the outbound link. In 8 one plain consumer was sent away while it took a takeover's backlog |
| 9 | `d5626037`: for both links | **29 s** | 203 s | A store machine lost 6.4 cores at 186 s. Before that the loss of power cost 7.9 s, since the throttled puller was an heir |
| 10, 11 | `d28306a8`: a stream leaves only a path that carries too little | 3.0, 4.0 s | 147, 150 s | Run 10 keeps every promise. In 11 a node saw **7 pages** at once |
| 12 | `8deb2f83`: a slow puller is no heir | **15 s** | 180 s | The loss of power cost 4.8 s. At 147 s a third puller's host took 5 of its cores, and seven streams stayed there for 15 s. A node saw **7 pages** |

Each of these builds has the others' changes of that hour too, and the hosts' noise is as large as most gains. Only the first fix is clear by itself. Every run that judged it also failed `over_capacity`, since the lab's record does not count what a host withholds as a full CPU, or at least does not confirm the claim.

**So the answer to the first question is no.** One of the last three runs kept every promise, where three are needed. Five times Larkspur and the sixteen pullers were therefore not played.

## Newcomers gave way to noise

We first blamed the links' controllers, since pullers said that their links were full. A trace of every controller, ten times a second, showed them idle.
Instead each puller found some consumer's connection stalled for 3% of the time, in bursts of 0.3 to 0.6 s, even while the newcomer read 0.1 MB/s. Each stall is told to all pullers, so each gave way 45% of the time.
A ceiling halves for each second of that, and needs seven calm seconds to double. So all sank to their floor of 64 KB/s within half a minute, and stayed.

| Option | Verdict |
|---|---|
| Count only stalls in which the connection carries nothing | Not built. A crowded link stalls single flows in the same way |
| Lift the ceiling when an alarm comes at the floor | Not built. It would sink again, for a quarter of the speed |
| Always wait a second before giving way | Not built. It would lengthen the first burst on a quiet, thin path, which is where the lag comes from |
| **Wait a second where a stall has lately passed within one** | Pullers gave way 1 to 2% of the time, and pages went from 3% of the slots to 77% |

Its price was measured on the five scenarios in `paths/`, each on a machine of 8 cores with two seeds. All 30 runs kept their promises.

| Lag p99 | `ef3b092d` | Just before | `e8f18c1c` |
|---|---|---|---|
| `consumer-link` | 3.0, 3.8 s | 2.0, 3.6 s | 4.0, 3.7 s |
| `storage-link` | 0.51, 1.4 s | 0.55, 0.62 s | 0.66, 0.67 s |
| The other three | 0.24 to 0.40 s | 0.25 to 0.39 s | 0.25 to 0.35 s |

So a consumer's full link may cost up to a second more. The first two scenarios were also played on a machine with a load of 170, where both builds failed alike.

## Second copies went as the scan began

A rule let 0.4 s of waiting at a scan's start take a puller's copies for two minutes, on the theory that a queue which comes with the first pages is no hiccup. But the first pages queue on any link.
We deleted the rule (`d5626037`), and no copy went at a scan's start in runs 9 to 12. But a scan on a link that is really full then waits 8 s for that room, in which the link reads over capacity and the slices are recut.

| `overload/thin-links.yaml`, on a busy machine | The newcomer is live at |
|---|---|
| With the rule | 50 to 78 s |
| Without it | 52, 54, 93, 101 and **124 s** |
| **With the rule, unless the puller has seen hiccups** | 34 to 60 s after its start at 10 s, in four runs |

## The stand-in stalled a minute after each start

In most runs 80 streams lagged 3 to 4 s at about 45 s. We took that for the loss of power, until it proved to follow the length of the cold start. All pullers ask for the hot shards once a minute, and the stand-in copied 1.5 million routes for each of them.
Look-ups then waited 2 s. It now keeps the list for a second. That is inferred from the timing and the code, and was not played again. Both excesses of the scan cap came a second or two after this stall. `31c0d053` closes two holes that a reading then found: a slow puller gave up its homes before etcd had told the others.

## Two million shards, and a lost zone

`extremes/two-million-shards.yaml` had eight pullers of two cores, and run 4's build. It started in 25 s.
The others' lag p99 was **6.2 s**, from one peak as the scan began. The kill and the mass return cost them 4 s. Those who returned were fresh at 150 s, where the bound is 135, since the killed puller's shards had no second copy.
The newcomer was **not live by 220 s**: all nodes had finished at 150 s but one, on which every table begins, and which serves each puller's reads of the tables' first rows.

`zone-lost.yaml` with the store in zones was played once, and we deleted its verdict by mistake. By the consumers' own lines all were fresh by 75 s, and stayed under 2 s afterwards. A second run beside it never started, for want of ports.
