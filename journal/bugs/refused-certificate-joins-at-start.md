# A puller joined with a certificate that the others refuse

**Found by** an independent model-run test of credentials.

**How it showed.** Restarted with a certificate for another name, it was ready, and a sink's lag reached 21 s.

**Cause.** Only a reload judged the certificate as a peer would.

**Fix.** It is judged before the puller joins, which then exits, as the manual says.

**Cost.** A lone puller also needs a certificate for its own address.

**Test.** `test.TestCertificatesAreRenewedUnderLoad`.
