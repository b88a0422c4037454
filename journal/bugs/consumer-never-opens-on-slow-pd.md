# With PD or etcd answering in half a second, a Go consumer could never connect

**Found by** an independent model-run test of the store's faults.

**How it showed.** With 250 ms each way to PD, `consume --ack` printed nothing in 45 s.

**Cause.** A takeover makes about six calls to PD and etcd in turn, and each try of `Open` had 3 s.

**Fix.** A try gets twice what the last admission or timeout took. The client keeps that across calls, since a gateway's consumers come back with new ones. The quick answer that only names the current session must not count, or it would reset the limit before every real try.

**Test.** `client.TestAPullerThatIsSlowToAdmitIsWaitedFor`.
