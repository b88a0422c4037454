# One order for everything scarce

## The problem

[The first rule](scheduler.md) rationed only slots. Nine other places ordered work, and four brakes, each added for one scenario, let go under real overload.
On `1092ed5` a store that answered "busy" held standing subscriptions back by 34 s, and tight links by 14 to 148 s.

## The options

| Question | Options | Choice |
|---|---|---|
| How classes share | Due times with exceptions for each cap, as before. Strict priority, which [starves scans](scheduler.md#endless-errors). Weights | **Weights.** "A class that holds nothing goes next" replaced the table of exceptions, and the same rule divides bytes |
| How newcomers share | By turns: all progress, and none goes live. Oldest first: a small one waits for hours | **A lane for each size, oldest first within it** |
| When a read takes its slot | First, giving it back if memory is short, as before | **Last.** Nothing waits while it holds a slot |
| What "busy" does | A back-off for the refused task alone, as before | **The slot stays closed for a second,** at bulk work's expense. `busy-store.yaml`: lag p99 1.6 s with this, and 9.8 s without |
| Who orders a stream's slices | The client, by opening one leg at a time | **Due times.** All legs open at once, and the client schedules nothing |
| Which puller a stream reads | Seven inputs, three exceptions and two vetoes | **The least time to be fresh** |

Each figure is one run.

## What we got wrong

- **One turn for each lane was unfair to crowds.** In `newcomers.yaml` many jobs of one size shared a turn. A lane now has a turn for each job that waits in it.
- **A finished slice's changes went before the next slice's pages.** On links of 1,500 Mbit/s Larkspur's scan then took 230 s with slots idle, and its changes fell off the log. Pages now go first.
- **"Stay while established" kept streams on an overloaded puller,** beside a standby with room: 8.8 s in `uneven-links.yaml`.
  Charging a leg its lag cured that, and made a livelock: one that replayed a stretch of log with no watermark moved every few seconds, and began again each time. It is now charged the log that it has yet to send.
- **A calm price for detours overloaded the standbys.** A brief lag on one puller sent its streams to the next, which passed it on. A detour now costs more the fuller the host is, and a minute on a slice that it has shed.
- **Probation slowed a cold start.** Thirty subscriptions that began together each waited for spare capacity, with nobody to protect, and Larkspur's longest lag was 2.5 s. Without it for the first few seconds' subscriptions, 0.8 s.

## Left alone

The borrower's spare slot and its 40 ms grant still start registrations without asking. Both save a round trip for each of a million 2 ms tasks, and neither can pass the cap by more than one for each puller.
