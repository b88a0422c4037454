# A typo in the access file kept the tokens that the same edit revoked

**Found by** a model-run reading of the manual, which admitted it.

**How it showed.** One wrong line left the whole previous file in force. Only a log line, a metric and an alert said so.

**Cause.** The access file was reloaded like a certificate: whole, or not at all.

**Fix.** Every good line applies. A token that stands on a wrong line keeps its earlier grant, and every other token is gone.
Granting nothing for a wrong line was rejected: a stray comma would end that consumer's streams with an error that it must not retry. A file that is missing or has no good line still changes nothing, since that is a failed copy more often than an edit.

**Test.** `server.TestRevocationTakesEffectThoughAnotherLineIsWrong`.
