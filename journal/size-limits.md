# One rule for a destination's limit on size

## The problem

Sinks learned limits in five places, each with its own rule and lifetime: a ceiling after 413, a webhook's suspected limit, its caution after a timeout, a file sink's guess, and Kafka's sizes of batches and records.
The webhook's had been patched three times, and [the last patch](bugs/brownout-pins-webhook-to-one-row.md) undid the second. Between them they missed limits too: a bucket's 403, a topic that takes less than it says, and a webhook's `clear` of long keys were all retried for ever.

## The rule

A limit and an outage give the same answer to one request. They differ in what follows: under a limit the smaller piece passes, and the larger fails again each time.

So `destination.Pace` halves a ceiling at a failure, and holds it for a number of successes, at first one. A failure after the hold makes the next hold eight times as long. A failure at a size that has worked ends it, and so does a success at the size that failed.
A refusal that names the size gets the longest hold at once. No hold outlasts ten minutes, but that is judged only after a flush, since a failure costs a file sink all the files of its marker.

Counting successes, and not time, is what frees a receiver after an outage: only successes build a long hold, and an outage has few.

## What was tried

The first column of numbers is the requests that 3,000 rows take while nine in ten fail for 20 s of each 30, in five or more simulated runs. The second is the failures in 10,000 rows, at a receiver that takes 25 rows a request, when every 40th row is large.

| Rule | Requests in outages | Failures at a limit |
|---|---|---|
| Before: a limit that holds for 15 s to ten minutes | About 1,500 | Under 100 |
| A hold of successes, which shrinks in proportion to the size | 1,710 to 2,841 | Under 100 |
| Any failure within a hold ends it, and so does that of one small row | 466 to 530 | 2,652 |
| Only a failure at a size that has lasted a hold ends it, or that of one small row | Up to 574 | Under 100 |
| The same, and a last row that passes the size counts towards growth. Chosen | 431 to 485 | Under 100 |

I had expected the proportional rule to do. But a batch of one row cannot shrink, so its hold never did.

## Rows that are larger than a piece

Kafka's writer remembered the size of a refused record, started again, and refused all larger ones for a minute. Now such a record begins a transaction by itself, and a refusal aborts only that. Nothing is remembered, so a raised limit counts at once.
A file sink does the same once its bucket has shown a limit.

The Kafka client's limit on a batch is fixed, and counts bytes before compression. For a larger record the writer makes a client with no limit, and then waits for the brokers after each batch's worth until the part next starts. Doing that always would be simpler, but would allow only a megabyte for each round trip.

## What stays apart

A webhook's short requests during a snapshot bound a delay, and not a size. They use a `Pace` of their own.
Markers have [one too](bugs/marker-over-proxys-limit.md). One row that fails with an answer that does not name its size or content is retried for ever, since an outage looks the same.
