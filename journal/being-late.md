# Being late must cost nothing more

## The problem

[A burst left pullers behind for good](bugs/burst-never-recovers.md). A late puller did more work for each change, and looked dead to its readers.
