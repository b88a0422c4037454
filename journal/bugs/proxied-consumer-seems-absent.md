# A consumer that hung behind a proxy seemed not to be connected

**Found by** an independent model-run test of zones and cuts.

**How it showed.** The status said `connected: false` and "waiting for a consumer to connect", while another consumer was refused because one was.

**Cause.** A proxy ends the leg at the owner once its reader has taken nothing for 5 s, and the proxy's own leg was in no report.

**Fix.** The proxy reports the leg from then on.

**Tests.** `leg.TestAProxyReportsAStalledReaderOnceItsOriginNoLongerDoes`.
