# An outage of etcd stopped every stream, and no critical alert fired

**Found by** an independent model-run test of the operator's tools, with a real Prometheus.

**How it showed** Seven minutes into the outage only the warning `NoConsumer` fired, which advises deleting the subscription.

**Cause** Legs end after a minute without etcd, so the series that `WatermarkStuck` reads was gone. No metric told of etcd.

**Fix** [What each puller sees of etcd](etcd-outage-blames-consumer.md) is the gauge `etcd_failing`, with the critical rule `EtcdFailing`. `NoConsumer` is silent meanwhile.

**Test** `TestAlertRules`, case "etcd is down".
