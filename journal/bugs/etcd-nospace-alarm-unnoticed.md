# While an alarm of etcd stood, the status blamed consumers

**Found by** an independent model-run test of the operator's procedures.

**How it showed.** Another user filled etcd, and the data was then deleted and compacted. etcd went on refusing writes, so no consumer could connect. `etcd_failing` was 0.

**Cause.** Health was judged by a read and by the size in use. The `NOSPACE` alarm outlasts its cause until somebody disarms it.

**Fix.** The probe also reads the alarms in etcd's status.

**Test.** `admin.TestAnAlarmOfEtcdIsNamedInPlaceOfTheConsumer`.
