# Whose rows a copy holds, and which it asked for

Three faults had one cause: the catalog chose for a consumer where only the consumer can know.

## Keys that are not followed

A copy that is rebuilt [may keep such keys](bugs/shared-copy-keeps-unfollowed-keys.md). They must go if they are this subscription's, and stay if they are another's.

| Option | Outcome |
|---|---|
| Always clear them | Destroys the rows of a second subscription in the same copy, which nothing sends again |
| Always send `ClearOwn` | A consumer that does not know the event keeps the keys, in silence |
| Ask once, with `--copy`, and refuse until told. **Chosen** | Only a subscription of several parts is asked, and only once it may have left keys |

A single part that has not said is taken to have a copy of its own, and so is never refused. It is told by `Reassigned`, as before, and not by a `Clear`.
The released manual lets two subscriptions share a copy, and a `Clear` of every other key would have had each erase the other's rows at its first snapshot.

An import is not refused for this, since one such subscription would hold up the recovery of all. That subscription's streams are refused instead, until it is told.

The sinks' record of strays serves for consumers too. It already keeps added keys with the part that may yet clear them, which a clear sent beside `Reassigned` would not have done.

## Old rows

A subscription made with `--snapshot=no` got all 30 of its old rows from a change of parts, and got those of added keys too. Testing whether it had ever had a snapshot was not enough:
one rescan of one prefix made that true, and the next change or move scanned everything. So the catalog keeps the keys whose rows nobody has asked for.

Skipping the scan is right for added keys and for a sink. For consumers whose keys change parts, neither default is: with no scan, a part's own copy loses the keys that it has had changes of, and a sum in `Batches` must stop.
That change is refused until it says which.

## Changes that a former part has stored

[`Batches` repeated them](bugs/batches-repeat-after-parts-change-with-no-scan.md) after a change of parts with no scan. The edit now keeps the division that it ended, the plan lists each former part's keys, and the consumer gives their positions.
Nothing is noted in the new positions, so a restart within the replay needs no further rule. The price is that the consumer keeps one position for each part and epoch.
