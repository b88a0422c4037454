# A consumer that was taken over is told to subscribe again, if the parts have changed since

**Found by** an independent model-run test of [the fix that names why a session has ended](aborted-names-no-cause.md).

**How it showed.** A consumer was away while another took over and the parts were changed. It was then told of the change alone. By the manual it subscribes again, and so displaces its successor. Nothing is lost.

**Cause.** The error names the widest change since the session began, and not the first. A seek or an import hides a takeover in the same way.

**Open.** Nothing was tried. The catalog would have to keep the sessions that each such change has ended. Until then, subscribe again with `unless_connected`.

**Test.** `catalog.TestATakeoverIsNamedThoughThePartsHaveChangedSince`, which is expected to fail.
