# A clear never got past aborted records that took longer than `write-timeout` to read

**Found by** an independent model-run test of the Kafka sink.

**How it showed** On a link of 500 KB a second every try ended in "no answer within 10s", though the broker sent throughout.

**Cause** The deadline and the bookmark moved only when the client returned records, and it drops aborted ones in silence.

**Fix** The sweep skips aborted transactions itself, so the bookmark moves with each batch. Every byte that arrives renews the deadline, since one batch may also take longer than that. The manual's advice to raise the timeout for slow brokers is gone.

**Test** `TestAClearGetsPastWhatTakesLongerThanTheTimeoutToRead`.

**The reproduction.** The first one's limit of 120 s cannot be met while each part reads the topic: kcat takes 65 s for that, and two parts share the link. These lines measure the limit, and also forbid failures.
On `9d9df55` both checks fail. After the fix the clear takes 129 s of 140, with none.

```diff
+began=$SECONDS; kcat -C -b "$bootstrap" -t t -e -q -X isolation.level=read_uncommitted >/dev/null || exit 2
+LIMIT=$((2 * (SECONDS - began) + 10))
+failures() { grep -rh --include='*.log' 'will try again' . | wc -l; }; before=$(failures)
 sub change s --remove-prefix gone/ --force; put o/later x
 check "the sink is past the clear within ${LIMIT:-120} s" settled s "${LIMIT:-120}"
+check "no try fails" test "$(failures)" = "$before"
```
