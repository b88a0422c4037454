# Over HTTP, a key that was not encoded is accepted, and follows other keys

**Found by** a model's reading of the manual, which [warns of it](../../docs/http.md#create-a-subscription).

**How it showed.** A create with `"prefixes": ["order/"]` succeeds, and follows the bytes `a2 b7 5e af`. Its stream is empty, and its status healthy.

**Cause.** Bytes are base64 in protobuf's JSON, whose decoder takes either alphabet, with or without padding. Many ordinary keys are valid as they stand.

**Open.** Nothing has been tried. Left to try: refuse base64 that no encoder writes, in which the last character has unused bits set. That would catch `order/`, but not `cart`, which is exactly the encoding of three other bytes.

**Test.** `TestAKeyThatIsNotInBase64IsRefusedOverHTTP` in `test`, expected to fail.
