# Prometheus alert rules. They expect each cluster to be scraped as one job whose
# name starts with "fairfeed". Every puller reports the whole cluster's
# subscriptions, so those rules drop the instance label and fire once.
# No rule compares a timestamp with Prometheus's clock, which may differ from the store's.
groups:
  - name: fairfeed-subscriptions
    rules:
      - alert: FairfeedPullersLag
        expr: min without (instance) (fairfeed_resolved_lag_seconds and ignoring (state) fairfeed_subscription_state{state=~"running|scanning"}) > 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The pullers lag on {{ $labels.subscription }}. `fairfeed subscription shards` says which shards hold it, and why."

      # What is not yet sent, plus what is sent and not acknowledged. The first stays small while a blocked consumer's buffers fill.
      # A scan has no watermark, so only the second counts there.
      # Both start afresh with each connection, so a consumer that keeps restarting shows only in its position.
      # That gets two minutes, since acknowledgements may wait their turn. Parts that nobody tries to read are left to FairfeedNoConsumer.
      # An exact snapshot's position stays at its start, so there it takes restarts or stalls, and no progress.
      - alert: FairfeedConsumerLags
        expr: >
          min without (instance) (
            (fairfeed_watermark_lag_seconds - fairfeed_resolved_lag_seconds + fairfeed_consumer_delay_seconds or fairfeed_consumer_delay_seconds)
            and ignoring (state) fairfeed_subscription_state{state=~"running|scanning"}
            unless fairfeed_sink_lag_seconds unless fairfeed_scan_rolling == 0
          ) > 30
          or min without (instance) (
            fairfeed_checkpoint_lag_seconds - fairfeed_resolved_lag_seconds
            and max_over_time(fairfeed_connected_consumers[5m]) >= fairfeed_parts
            unless ignoring (state) fairfeed_subscription_state{state=~"paused|failed|held"}
            unless fairfeed_sink_lag_seconds unless on (job) fairfeed_etcd_failing == 1
            unless (fairfeed_scan_rolling == 0 unless (
              (changes(fairfeed_consumer_session[15m]) > 2 or resets(fairfeed_connected_consumers[15m]) > 1
                or resets(fairfeed_consumer_delay_seconds[15m]) > 1 and max_over_time(fairfeed_consumer_delay_seconds[15m]) > 10)
              unless delta(fairfeed_scan_done_ratio[5m]) > 0
            ))
          ) > 120
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The consumer of {{ $labels.subscription }} is over 30 seconds behind the pullers. It is slow or blocked, keeps restarting, or does not acknowledge."

      # A lag is by the store's clock. In case that stands still, a watermark that has all but stopped counts too.
      # A scan has no watermark, so there it goes by what the pullers have received.
      - alert: FairfeedWatermarkStuck
        expr: >
          (
            min without (instance) (fairfeed_watermark_lag_seconds) > 300
            or max without (instance) (abs(fairfeed_watermark_timestamp_seconds - fairfeed_watermark_timestamp_seconds offset 5m)) < 1
          )
          and ignoring (instance, state) fairfeed_subscription_state{state=~"running|scanning"} unless ignoring (instance) fairfeed_scan_rolling == 0
          or min without (instance) (fairfeed_resolved_lag_seconds and ignoring (state) fairfeed_subscription_state{state="scanning"}) > 300
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The watermark of {{ $labels.subscription }} is over five minutes old."

      # A consumer that returns may be sent minutes of its stream at once, so the delay must also have lasted.
      - alert: FairfeedConsumerStalled
        expr: min without (instance) (fairfeed_consumer_delay_seconds) > 120 and min without (instance) (fairfeed_consumer_delay_seconds offset 90s) > 30
        labels: { severity: critical }
        annotations:
          summary: "A consumer of {{ $labels.subscription }} is connected, but does not read or does not acknowledge."

      - alert: FairfeedNoConsumer
        expr: min without (instance) ((fairfeed_parts - fairfeed_connected_consumers) unless ignoring (state) fairfeed_subscription_state{state=~"paused|failed|held"}) > 0 unless on (job) fairfeed_etcd_failing == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Nobody reads {{ $value }} of the parts of {{ $labels.subscription }}, and the store keeps history for them."

      # A part that is starting does not count once it has its stream, since a snapshot may wait its turn.
      - alert: FairfeedSinkFailing
        expr: >
          sum without (state) (max without (instance) (
            fairfeed_sink_parts{state!~"starting|delivering"}
            or fairfeed_sink_parts{state="starting"} and ignoring (state) fairfeed_connected_consumers < fairfeed_parts
          )) > 0
          unless ignoring (state) max without (instance) (fairfeed_subscription_state{state=~"paused|held"})
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The sink of {{ $labels.subscription }} is not delivering. `fairfeed subscription describe` gives its last error."

      # The position of an exact snapshot stays at its start, by design.
      - alert: FairfeedSinkLags
        expr: min without (instance) (fairfeed_sink_lag_seconds and ignoring (state) fairfeed_subscription_state{state=~"running|scanning"} unless fairfeed_scan_rolling == 0) > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The destination of {{ $labels.subscription }} has been over a minute behind for five minutes."

      # A stopped sink counts as failed too, but still has history to lose.
      - alert: FairfeedHoldExpiring
        expr: max without (instance) (fairfeed_hold_left_seconds unless (fairfeed_hold_expiry_timestamp_seconds == 0 and ignoring (state) fairfeed_subscription_state{state="failed"})) < 4 * 3600
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.subscription }} loses its history within four hours unless its consumer acknowledges."

      - alert: FairfeedSubscriptionFailed
        expr: max without (instance) (fairfeed_subscription_state{state="failed"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.subscription }} has failed. `fairfeed subscription describe` says why."

      - alert: FairfeedSubscriptionHeld
        expr: max without (instance) (fairfeed_subscription_state{state="held"}) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.subscription }} is held, and gets no rows. `fairfeed subscription describe` says why, and what frees it."

      # The delay lets a table be named just after it was made, and an audit mend what it has found.
      - alert: FairfeedSubscriptionIncomplete
        expr: max without (instance) (fairfeed_subscription_incomplete) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The copy of {{ $labels.subscription }} is incomplete. `fairfeed subscription describe` says what it lacks, and the remedy."

  - name: fairfeed-cluster
    rules:
      - alert: FairfeedPullerDown
        expr: up{job=~"fairfeed.*"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: FairfeedEtcdFailing
        expr: max without (instance) (fairfeed_etcd_failing) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.puller }} can store no position, and its streams stop: etcd does not answer it, is nearly full, or has raised an alarm. `fairfeed cluster status` says which."

      - alert: FairfeedStatusUnknown
        expr: fairfeed_status_up == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot gather the cluster's status."

      - alert: FairfeedPullerUnreachable
        expr: max without (instance) (fairfeed_pullers{state="unreachable"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A puller cannot reach another. `fairfeed cluster status` says which."

      - alert: FairfeedOverCapacity
        expr: max without (instance) (fairfeed_over_capacity) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Live changes alone fill the {{ $labels.resource }} of {{ $labels.puller }}. Add a puller. `fairfeed cluster status` says who is held back."

      - alert: FairfeedNoRoomForALoss
        expr: max without (instance) (fairfeed_puller_loss_fits) == 0 and ignoring (state) max without (instance) (fairfeed_pullers{state="serving"}) > 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The other pullers would have no room to catch up if one were lost. `fairfeed cluster status` says how many to add."

      - alert: FairfeedDiskFailing
        expr: max without (instance) (fairfeed_disk_failing) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.puller }} is full or failing, so consumers that fall behind read from the store. `fairfeed cluster status` has the error."

      - alert: FairfeedStorageNodeUnreachable
        expr: max without (instance) (fairfeed_storage_nodes{state="unreachable"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A puller cannot reach a storage node. `fairfeed cluster status` says which."

      - alert: FairfeedRecoveriesWait
        expr: fairfeed_oldest_task_age_seconds{class="recovery"} > 30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Shards on {{ $labels.instance }} wait over 30 seconds to recover. The scan cap may be too low."

      - alert: FairfeedSchedulerInvariantViolated
        expr: increase(fairfeed_scheduler_invariant_violations_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "On {{ $labels.instance }} a task waited over ten minutes, or a slot was mishandled. The log says which."

      - alert: FairfeedPanicked
        expr: increase(fairfeed_panics_total[10m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "A bug on {{ $labels.instance }} ended a request, a stream or a sink. The log has the panic."

      - alert: FairfeedCredentialsStale
        expr: fairfeed_credentials_stale == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot read all of its certificate or access file, so an edit may not be in force; or other pullers would refuse its certificate. The log says which."

      - alert: FairfeedCertificateExpiring
        expr: fairfeed_certificate_left_seconds < 7 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within a week."
