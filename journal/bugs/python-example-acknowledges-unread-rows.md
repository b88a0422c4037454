# The Python example acknowledged unread rows, and overstated clears

**Found by** a model's reading of `tail.py`.

**How it showed.** Rows that lay in a pipe when its reader ended did not come again. With several parts, a clear of one part's keys in a hashed range was printed as a clear of all of them.

**Cause.** It took a flush for delivery, and printed both kinds of range alike.

**Fix.** As `consume` does, it waits until a pipe is empty or a file is on disk. A hashed range is printed with its test.

**Cost.** A sync at each checkpoint, if the output is a file. The lines `CLEAR` and `KEEP` have another form.

**Tests.** `TestPythonConsumerAcknowledgesNothingThatAPipeStillHolds` and `TestPythonConsumerSaysWhichKeysOfAHashedRangeAreCleared`.
