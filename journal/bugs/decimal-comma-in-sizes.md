# A memory limit of 1,5GiB meant 15 GiB

**Found by** an independent model-run test of the operator's tools, by reading.

**How it showed** The flag was accepted, with ten times the limit that was meant. Sizes in a sink's URI were read alike.

**Cause** The library drops every comma.

**Fix** A comma is accepted only between groups of three digits. Refusing all commas would have broken `1,024MiB`, which worked.

**Test** `TestADecimalCommaIsRefused`.
