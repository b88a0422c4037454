# Deleting a subscription let a displaced consumer have a lease again

**Found by** the history check, in seed 3 with `--extras all,-tables`.

**How it showed.** Just after a loss of etcd, a consumer and its successor both waited for their turn, behind a paused puller. The subscription was then deleted. Both got their turn at once, and the first was handed rows 1 ms after the second had begun.

**Cause.** A puller granted a lease unless it had a fence against it, and a delete removes the fence. `f4bab5e9` has the same code.

**Fix.** A lease now needs a fence that allows it. A subscription that the cache lacks ends its leases with `NOT_FOUND`, for plain streams too.
It may also be too new for the cache. So until etcd has confirmed the cache once since the lease was taken, the answer is `unknown`: no time, and no end. The Go client asks again, and turns to another puller after 2 s.

A puller without etcd had the same fault at second hand, since its witness had no fence to pass on. The cache now keeps the highest revision of any head that may have gone, and a witness does not answer a peer that is behind it.

Two things were not enough. Failing the wait for a turn missed a consumer that had had its turn. Keeping the last fence in memory would miss a puller that starts after the delete, and a consumer that sleeps for longer than it is kept.

**Cost.** After a delete, the Go client no longer hands out all that it has buffered. A client of `f4bab5e9` may then say `taken over`, since it does not know the new ending. It also ignores `unknown`, and so can use one such lease.
A puller without etcd stops granting once a subscription has been both taken over and deleted, or if each of its witnesses has restarted since a takeover that it missed.

**Tests.** Those in `internal/control/lease/deleted_test.go`, and `client.TestAStreamThatItsPullerDoesNotKnowGetsNoRowsAndAsksAnother`.
