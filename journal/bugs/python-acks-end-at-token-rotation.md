# Python's acknowledgements ended when the token's file was away

**Found by** an independent model-run test of the Python client.

**How it showed.** The file was removed, and replaced 3 s later. The worker handled rows and never acknowledged again.

**Cause.** The thread that acknowledges died of the `OSError`.

**Fix.** An unreadable token is a passing error, for streams too. It is logged, and the call is tried again.

**Test.** `test_acknowledgements_go_on_once_the_token_file_is_back`.
