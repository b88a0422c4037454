# Free parts

Eight copies of the Python example all took part 0, and seven exited.

A group with members and a coordinator, as Kafka has, would let one worker hold several parts. It also needs state in etcd, and a protocol in every language. That was not built.
Leases already tell who is connected, and a takeover can already name the session that it replaces. So a puller looks for a part with no consumer, and takes it over on that condition. Spares ask again each second, and store nothing.
The cost is a call to every puller for every part at each of those searches.

The first version used the test of `unless_connected`, for which a frozen consumer counts until its connection is closed. From the signal to the spare's first watermark, with `consume --part any`:

| The worker gets | Connected | Renewing its lease |
|---|---|---|
| SIGTERM | 0.4 s (one run) | Not run again |
| SIGKILL | 4.1 s (one run) | 3.9 to 4.5 s (three) |
| SIGSTOP | 9.5 to 10.6 s (five) | 5.8 to 7.2 s (three) |

A plain consumer's lease is held by its puller or gateway, so [only the connection tells](bugs/frozen-http-worker-keeps-its-part.md) that it is gone.
