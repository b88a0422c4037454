# Packing a leg's changes

## The problem

Five scenarios on tight links had passed on `9638e84`, and then missed by a few percent. Since then each change had gained a start timestamp of 9 bytes, which is 5% of a row of the lab's.
On a link that live changes fill to four fifths, that takes a fifth of what is left for a newcomer.

Counting showed more to win than those 9. With TiDB's key of 19 bytes, a change had 47 bytes beside its value.
