# A full disk keeps the slices that are awaited

## The problem

In `pullers-fail.yaml` the newcomer went live at 1.61 to 1.65 times the scan's floor, where the goal is 1.4.
We suspected that second copies took its slots after each failure, or that its scan outlasted the log.

[pullers-fail-small.yaml](scenarios/pullers-fail-small.yaml) was played while each class's starts were counted every 3 s. Between faults, pages and registrations filled 95% or more of the slots.
Registering again cost the scan about 4 s after the freeze, 4 s after the partition and 7 s after the restart. Roughly half of that is second copies, which the goals for lag need.
The scan ended near 137 s, at 1.28 times the floor. A log with two copies holds about 120 s, so the last slices just needed the store.

So there was a cliff. In a tenth of the scenario on crowded cores, the scan ended at 162 s, and reads of history made that 179 s. At full size they took 10 to 25 s.

## The options

| Option | Outcome |
|---|---|
| [Pack](packing.md) the disk's blocks | Not built. A sixth more is too little |
| Write only the keys that a reader awaits | Not built. A consumer that restarts would need the store though the disk had room |
| Rewrite the oldest file without the other keys | Not built. It triples the disk's work just when that is full |
| **A file for each slice** (`eff7d464`) | Below |

A full disk gives up the oldest file, but the age of one that nobody awaits counts four times. Without that bound, a stalled reader would take the whole disk from the other slices.
An heir learns what is awaited from the probes of streams that read a snapshot. [Later](lost-backlogs.md) it was made to give up whole slices, and spares first.

One full-size run, on seed 5301, was live at **1.44** times the floor, with one read of history. It had a change to the slots too, so this gain is not isolated. The goal is still missed.

The price is up to twelve writes for a block where there was one, and as many open files. A disk that takes milliseconds for each write may therefore fall behind sooner, which was not measured. Blocks of under 32 KiB are not divided.

## Left to try

- A frozen puller keeps its share of the slots for 10 s, which is 3 s of the scan.
- For 10 s after the restart, pages and standbys together filled only nine tenths of the slots.
