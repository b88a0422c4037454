# A first exclusion sent a dropped copy to a consumer that lagged

**Found by** a review of the code, and shown by an independent model-run test of withholding.

**How it showed.** `cards` was copied, the copy dropped, and `!shop.cards` then added. The consumer got the copy's rows.

**Cause.** The search for copies saw only the present tables.

**Fix.** A command that narrows leaves out a dropped table that no list had, and any earlier version with every column of what it withholds. It prints them, and statuses name them.

**Test.** `view.TestWhatAStreamSendsOfThePast`.
