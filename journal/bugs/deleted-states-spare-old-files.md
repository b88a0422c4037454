# A dropped Iceberg table kept its files once the states had been deleted

**Found by** an independent model-run test of the Iceberg sink.

**How it showed.** The states were deleted, as the sink advises for a damaged one. A table that was dropped later left its values in the folder.

**Cause.** The states' numbers began again, and a sweep spared each file with a higher number as a successor's.

**Fix.** A sweep lists the files and then the states, and spares only the numbers that an owner can have reached.

**Test.** `iceberg.TestAfterTheStatesAreDeletedOldFilesGoAndFieldIDsAreNew`.
