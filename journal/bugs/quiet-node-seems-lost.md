# A quiet node seemed lost, and its slow pages never ended

**Found by** a model's reading of TiKV's source, and then shown on gRPC's C core and the stand-in.

**How it showed.** With nothing being written and pages of 4 s, a snapshot had 0 of 20 rows after 60 s.

**Cause.** Pings were empty SETTINGS, which TiKV's gRPC acknowledges only with its next write. After a second of silence the node's reads were ended.

**Fix.** Pings are PING frames. [The options](../real-transport.md).

**Test.** `duplex.TestAnIdleServerIsToldFromOneThatIsCutOff`, `TestCCoreAQuietFeedAnswersPings` and `TestCCoreASlowPageAnswersPings`.
