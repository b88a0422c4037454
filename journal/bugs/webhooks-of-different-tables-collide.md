# Webhooks of different tables were refused with a remedy that could not work

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A second webhook of other tables, at another URL, was refused, and told to remove the keys from `t` from the first. One that was created in another cluster, while the first was down, held the first.

**Cause.** Every subscription to tables claims the keys of all tables.

**Fix.** The error and the manual now say that any two webhooks of tables need `receiver` names. The refusal itself stays. At one receiver, each one's list of tables and first clear would delete the other's tables, and nothing shows that two URLs lead to two receivers.
Comparing the rules would not be enough, since a rename moves a table from one subscription to the other.

**Cost.** None.

**Test.** `catalog.TestWebhooksOfTablesAreToldToNameTheirReceivers`.
