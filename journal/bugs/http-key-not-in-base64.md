# Over HTTP, a key that is not base64 was accepted, and followed other keys

**Found by** a model's reading of the manual, which [warns of it](../../docs/http.md#create-a-subscription).

**How it showed.** A create with `"prefixes": ["order/"]` succeeds, and follows the bytes `a2 b7 5e af`. Its stream is empty, and its status healthy.

**Cause.** Bytes are base64 in protobuf's JSON, whose decoder takes either alphabet, with or without padding. Many ordinary keys are valid as they stand.

**Fix.** A body's bytes must be what some encoder would write: in either alphabet, with or without padding, but with no bits set in the last character that stand for no byte. That refuses `order/` and `orders`. The library has no such setting, so the body is walked once more beside its message's descriptor.

**What no puller can tell.** `cart` is exactly what every encoder writes for the bytes `71 aa ed`, and keys may be any bytes. Refusing it would refuse a right request. Demanding padding would catch a few more short keys, but would break programs that send the unpadded form, which protobuf allows.

**Test.** `TestAKeyThatIsNotInBase64IsRefusedOverHTTP` in `test`.
