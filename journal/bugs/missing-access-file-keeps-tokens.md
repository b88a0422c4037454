# An emptied or removed access file left every token valid

**Found by** an independent model-run test of withholding and access.

**Cause.** A file with no good line was taken for a failed copy, and one that could not be read for a passing fault. Revoking thus failed open, for as long as the process lived.

**Fix.** A file grants only what it says, and one that cannot be read says nothing. The pullers' own token stays. Only an error that is not the file's, such as `EMFILE`, leaves the grants alone.

**Cost.** A file that is deleted before its successor is written can end streams. The manual has always said to rename it into place.

**Tests.** `security.TestAFileThatIsEmptiedRemovedOrUnreadableRevokes` and `server.TestABadAccessFileIsReportedAndAnEmptyOneRevokes`.
