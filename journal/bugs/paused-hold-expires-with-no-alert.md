# Among over 500 subscriptions, a paused one lost its history with no alert

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** A paused subscription came within four hours of its hold's end, and had no series for `FairfeedHoldExpiring` to fire on.

**Cause.** A scrape takes the 500 most urgent. Every other way to run out of history is some trouble, but a pause is none.

**Fix.** A hold that ends within the alert's four hours is as urgent as trouble. An hour's margin was tried first, and with a `--hold-ttl` under five hours it made every subscription urgent.

**Test.** `monitor.TestUrgentSubscriptionsComeFirst`.
