# A puller that had limped never got work again

**Found by** an independent model-run test of the system at its limits.

**How it showed.** One of two pullers had a fifth of its CPU for 20 s, and lost its keys. Then the other ran short. Nothing moved, and lag grew without end beside an idle puller.

**Cause.** The CPU that a slow puller happened to use was stored as its limit. Only use raised that, which an idle puller never has. It was forgotten after five minutes with no strain anywhere, and the overloaded puller renewed the strain each second. Shares came back by the same clock.

**Fix.** A slow puller gets a penalty, which is kept apart from measured limits. Each penalty, limit and share has its own time. One that is 20 s old gives way when another puller is overloaded and the load would not fit otherwise. [The design](../relief-by-rule.md) has more causes of the same kind, which its model found.

**Cost.** While the load does not fit, a weak puller that has room is given keys again and loses them, up to once in 20 s. Two such pullers can keep a nearly full cluster recutting.

**Tests.** `cluster.TestARecoveredPullerTakesWorkFromOneThatIsOverloaded`, `TestAShareComesBackWhileAnotherPullerIsStrained` and `TestAMinuteAfterTheLoadFitsNoPullerIsOverloadedAndNoKeyMoves`.
