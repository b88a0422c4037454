# A Latin-1 byte in a sink's URI kills the puller

**Found by** a model's review of the design, and shown by an independent model-run test.

**How it showed.** Creating a webhook with `receiver=caf%E9` was a panic, and a retry killed the next puller.

**Cause.** The URI was checked for UTF-8 before it was unescaped. The receiver's name then went into a protobuf string, which the catalog could not marshal.

**Fix.** A parameter's value is checked where it is read. The other ways from outside bytes to a protobuf string were then looked for, field by field:

| Bytes | Before | Now |
|---|---|---|
| A URI's host, `--advertise-addr` | Accepted | Refused |
| A folder's name file | Marshaling failed | Invalid bytes become `?` |
| The path of `--data-dir`, in a disk's error | The puller's status could not be sent | The same |
| An HTTP path or query | 500 | 400 |

Fields of gRPC and JSON requests are checked by their decoders, and TiDB's definitions come through a JSON decoder. A webhook's path stays escaped, and may hold any bytes. It costs nothing.

**Tests.** `TestAWrongURISaysWhatIsWrongAndQuotesNoSecret`, `TestJSONCalls` and `TestAPlacesNameIsTextWhateverItsFileHolds`. The two flags have none.
