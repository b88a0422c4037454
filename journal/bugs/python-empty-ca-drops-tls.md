# With an empty CA file, Python sent its token in plain text

**Found by** an independent model-run test of the clients.

**Cause.** TLS was chosen by the file's contents, and by the first server's scheme alone. A secret that has not been filled is an empty file.

**Fix.** A CA file with no certificate is refused, as the command does, and `https://` on any server turns TLS on.

**Test.** `test_tls_that_was_asked_for_is_never_left_out`.
