# A lease for takeovers

## The problem

Sessions fenced acknowledgements, and not rows. A consumer that needed 3 ms a row had seconds of them buffered when a second copy took over.
It went on applying them over its successor's newer ones, and 200 of 200 keys stayed wrong. Nothing repairs that, since neither gets those changes again.

Whatever stops the first must also cost nothing for 50,000 consumers, write nothing periodic to etcd, not delay a successor whose predecessor has crashed,
and let streams go on while etcd is away (`scenarios/metadata-outage.yaml`, in which a puller also dies meanwhile).

## Who grants it

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| An etcd lease for each consumer | 50,000 keep-alives, and every stream stops with etcd |
| Renewal on the legs | A slow consumer's legs are blocked by its own backlog, which is when it matters |
| One puller, named in the catalog at the takeover | If it dies during an outage of etcd, no other can be named |
| Any puller, on a call of its own | Chosen |

A client has one call for all its streams, and renews them with one message a second. A puller grants a lease until 5 s after the last moment at which it knew of every takeover.
So a successor is safe 5 s after its own. That it usually waits far less is only a shortcut: it asks every member, and each answers when the old leases are released.
A crashed client's connection closes, which releases them.

## Knowing of every takeover

Each head is written together with one fixed key. Twice a second a puller reads that key's revision, and checks that its watch has got that far.

Without etcd it asks its peers, which are then its witnesses. One that has etcd will do. If none has, each must say so.
A silent peer is the hard case: "etcd is down and the peer is dead" looks the same as "I am cut off". The rule is to stop granting, unless the peer's last word was that it had lost etcd too.
That keeps the outage scenario's lag at 0.23 s. Always stopping would fail the scenario, and never stopping would be wrong after a single partition.

## Pullers that go on without etcd

That rule alone gave wrong answers. Pullers lose etcd together and then each other, and one regains it; or a puller starts while the others have lost it.
A takeover then succeeds on one side while the other goes on granting. Neither side can tell a dead puller from a hidden one, so one of them must wait. These were compared on paper.

| Option | Why not |
|---|---|
| Grant only with etcd, on a long lease | The simplest. But after any crash of a puller, every takeover waits for that lease |
| Grant with a majority, for ever | When most pullers die and come back at new addresses, no takeover ever finishes. Two pullers have no majority |
| Grant for a minute, and wait that out only where no witness can say better | Chosen |

Each puller that may grant has an entry in etcd, on a lease of a minute, and grants nothing a minute after it last renewed that. A successor asks every entry's puller.

- The entry names the puller's witnesses, each by the id of its own entry. A witness that tells anyone that it has lost etcd takes a new id afterwards, and so does one that restarts.
  So if a witness answers the successor under the id that the silent puller names, that puller cannot be granting behind its back, and 5 s are enough. That is every single crash, pause or partition.
  [Two later rules](zones.md#a-new-consumer-waited-a-minute) extend that to the loss of a zone.
- The entry also has the revision whose takeovers the puller has known of for 5 s. Without it, a consumer that only reconnects after a restart would wait for a dead puller.
- A puller that finds another's entry at its address has crashed. It counts its former leases as in use for 5 s.
  That [does not hold up a successor](bugs/restarts-prolong-takeover.md) of which the former process had heard.

The price is time: rows stop after a minute without etcd, and a takeover can wait a minute when a lone puller has crashed and its successor has another address.
On real processes, one run each, `consume --take-over` took 0.2 s with every puller up, 5.3 s after one of two was killed, 5.0 s after a lone one was killed and restarted, and 60.1 s if that came back at another address.
It assumes that one address is one process at a time. `TestSuccessorOutwaitsAPullerThatMayNeverHearOfIt` plays five such partitions.

A closed connection was taken for a crash, so that crashes would not delay successors. [That was wrong](bugs/reset-frees-go-clients-lease.md), and now holds only for plain consumers.
A client that has only just started [asks for shorter leases](bugs/crashing-consumer-never-gets-a-turn.md), so that a program which keeps crashing still gets its turns.

## Stopping in the midst of an event

One event can hold 10,000 rows, which is 30 s for that consumer. So the loop over `Changes` reads the clock for each row.
Ending it early must lose nothing, and blocking in it would ignore the caller's context. So the rows left out are taken back, and become the next event if the lease returns.
That is safe only until `Next` is called again, as a position could then cover them. Events that a program keeps for later are never cut.

## Plain gRPC and HTTP

The gateway holds the lease, and sends nothing without it. It cannot see what the consumer's library has buffered, and ending the call does not discard that.
So a predecessor that is still connected costs its successor the whole 5 s, and the manual has the check of timestamps.

## What it costs

Three runs each, on a machine with several times more work than cores, so these are upper bounds:

| | Cost | Command |
|---|---|---|
| Renewing 50,000 leases at one puller | 39 to 61 ms a second | `go test ./internal/control/lease -bench Renew` |
| Reading a row in the Go client | 61 to 64 ns, against 18 to 29 ns for a peek | `go test ./client -bench Changes` |
| etcd | For each puller, four reads and two renewals a second, and a write at most every 5 s while there are takeovers | |

`fairfeed consume NAME --ack --take-over --until now` on three pullers, once for each predecessor:

| None | Killed | Running | Frozen | curl, connected |
|---|---|---|---|---|
| 0.26 s | 0.28 s | 0.29 s | 3.7 s | 5.1 s |

The clock is most of the cost of a row. A flag set by a timer would be cheaper, but a process that wakes from a freeze would run ahead of its timer.

## What was wrong at first

- The history check caught a row handed out 1 ms after the successor's first. A puller had been sent SIGTERM and had left the membership with leases outstanding, so nobody asked it.
  It now sends its clients away before it leaves. A closed connection also releases only after 0.25 s, for the row in hand.
- It caught the same after a 5 s pause of etcd (seed 1220). The pullers had gone on granting on each other's word, and their memberships lapsed as etcd woke, so again nobody was asked.
  The first cure, to wait after vouching for a peer, was forgotten in a restart. The entries above replace it.
- A puller that had lost touch ended the call. That released leases which a client beyond the same partition still relied on. It now answers with a lease of no length, and the client hangs up.
- One second to answer a renewal was too little on a machine with several times more work than cores. It is two.
- An acknowledgement could race a takeover's write to the catalog (seed 2111). A test now plays that race.
- Sessions count from the physical part of a timestamp, which PD moves every 50 ms, so a delete and a create within one tick repeated them. A delete now waits for the next tick.
