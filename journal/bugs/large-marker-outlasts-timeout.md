# A large marker could never be read or written over a slow link

**Found by** a model's reading of every timeout in the file and PostgreSQL sinks.

**How it showed** In a test, a marker of 3 MB failed at 32 KB a second, at every try.

**Cause** A read had 10 s whatever its size, and a write needed 1 MiB a second. Files shrink to fit, but a marker grows with its files and its cleared ranges, and a dead letter with its row.

**Fix** These requests time out only when their bytes stop moving. The PostgreSQL sink's fixed times cover only logins and waits for locks.

**Test** `TestALargeMarkerPassesASlowLink`.
