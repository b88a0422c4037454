# Two sink processes with one address kept fencing each other

**Found by** an independent model-run test of the operator's tools, which saw it once.

**How it showed** By the code, both run every part that is given to the address, and each takeover stops the other.

**Cause** Pullers detect a shared address through the cluster's members, which a process with `--sinks=only` is not. The roster knew a runner by its address alone.

**Fix** A record names its process. One that sees its own record replaced stops its parts, logs an error, and writes nothing until that record is gone. Letting the earlier process win would have made every restart after a crash wait for its predecessor's lease.

**Test** `TestOfTwoProcessesAtOneAddressOnlyOneRunsSinks`.
