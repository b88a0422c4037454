# `pass` did not take some keys as the error showed them

**Found by** an independent model-run test of the Kafka sink.

**How it showed** A key that ends in a space was refused, `-1` was taken for a flag, and `hex:6162` passed another key.

**Cause** The error escaped less than the command line demands.

**Fix** It also escapes a leading `-` or `hex:`, and a space or backquote at either end. The command line's own printer leaves quotes and a leading `-` alone, so it would not have done.

**Test** `TestARefusedKeyCanBePastedBack`, which tries every byte in every place against the command line's parser.
