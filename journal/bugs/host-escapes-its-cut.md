# A test's process could escape the cut that was meant for it

**Found by** the project's own `TestRoomForSinks`, once, on a machine with a load of over 100.

**How it showed.** The test cut a host off from etcd, and waited two minutes for it to say so. The host logged nothing, and kept its lease.

**Cause.** The proxy asks once, as it accepts a connection, which process holds the other end. The rig listed a host only after starting it. If the host reached etcd first, that connection was nobody's, and no cut applied to it.
The first guess was the memory limit, since that test's had just been changed and changed back.

**Fix.** The proxy's question waits while a process is being started. The history check's rig had the same gap, and the same fix. No limit, timing or assertion changed.

**Test.** With a second's sleep between the start and the listing, `TestRoomForSinks` failed in just this way before the fix, and passes after it. The sleep is not kept.
