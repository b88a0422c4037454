# Each case lists every alert that fires, so it also shows that no other does.
rule_files: [../../../../deploy/alerts.yml]

tests:
  - name: subscriptions, seen by two pullers
    interval: 1m
    input_series:
      - { series: 'fairfeed_subscription_state{instance="a",subscription="healthy",state="running"}', values: 1x20 }
      - { series: 'fairfeed_resolved_lag_seconds{instance="a",subscription="healthy"}', values: 1x18 20 20 }
      - { series: 'fairfeed_watermark_lag_seconds{instance="a",subscription="healthy"}', values: 1x18 20 20 }
      - { series: 'fairfeed_watermark_timestamp_seconds{instance="a",subscription="healthy"}', values: 0+60x20 }
      - { series: 'fairfeed_connected_consumers{instance="a",subscription="healthy"}', values: 1x20 }
      - { series: 'fairfeed_hold_expiry_timestamp_seconds{instance="a",subscription="healthy"}', values: 86400+60x20 }
      - { series: 'fairfeed_hold_left_seconds{instance="a",subscription="healthy"}', values: 86400x20 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="held",state="running"}', values: 1x20 }
      - { series: 'fairfeed_resolved_lag_seconds{instance="a",subscription="held"}', values: 0+60x20 }
      - { series: 'fairfeed_watermark_lag_seconds{instance="a",subscription="held"}', values: 0+60x20 }
      - { series: 'fairfeed_watermark_timestamp_seconds{instance="a",subscription="held"}', values: 0x20 }
      - { series: 'fairfeed_subscription_state{instance="b",subscription="held",state="running"}', values: 1x20 }
      - { series: 'fairfeed_resolved_lag_seconds{instance="b",subscription="held"}', values: 0+60x20 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="slow",state="running"}', values: 1x20 }
      - { series: 'fairfeed_resolved_lag_seconds{instance="a",subscription="slow"}', values: 1x20 }
      - { series: 'fairfeed_watermark_lag_seconds{instance="a",subscription="slow"}', values: 60x20 }
      - { series: 'fairfeed_consumer_delay_seconds{instance="a",subscription="slow"}', values: 1x20 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="blocked",state="running"}', values: 1x20 }
      - { series: 'fairfeed_resolved_lag_seconds{instance="a",subscription="blocked"}', values: 0.1x20 }
      - { series: 'fairfeed_watermark_lag_seconds{instance="a",subscription="blocked"}', values: 0.2x20 }
      - { series: 'fairfeed_consumer_delay_seconds{instance="a",subscription="blocked"}', values: 1x13 60+60x6 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="paused",state="paused"}', values: 1x20 }
      - { series: 'fairfeed_watermark_timestamp_seconds{instance="a",subscription="paused"}', values: 0x20 }
      - { series: 'fairfeed_connected_consumers{instance="a",subscription="paused"}', values: 0x20 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="forgotten",state="running"}', values: 1x20 }
      - { series: 'fairfeed_connected_consumers{instance="a",subscription="forgotten"}', values: 0x20 }
      - { series: 'fairfeed_hold_expiry_timestamp_seconds{instance="a",subscription="forgotten"}', values: 3600x20 }
      - { series: 'fairfeed_hold_left_seconds{instance="a",subscription="forgotten"}', values: 3600-60x20 }

      - { series: 'fairfeed_parts{instance="a",subscription="forgotten"}', values: 1x20 }
      - { series: 'fairfeed_parts{instance="a",subscription="paused"}', values: 1x20 }
      - { series: 'fairfeed_parts{instance="a",subscription="healthy"}', values: 1x20 }
      - { series: 'fairfeed_consumer_delay_seconds{instance="a",subscription="healthy"}', values: 1x18 200 200 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="short-handed",state="running"}', values: 1x20 }
      - { series: 'fairfeed_parts{instance="a",subscription="short-handed"}', values: 4x20 }
      - { series: 'fairfeed_connected_consumers{instance="a",subscription="short-handed"}', values: 3x20 }

      - { series: 'fairfeed_consumer_delay_seconds{instance="a",subscription="stuck"}', values: 0x12 60+60x7 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="lost",state="failed"}', values: 1x20 }
      - { series: 'fairfeed_hold_expiry_timestamp_seconds{instance="a",subscription="lost"}', values: 0x20 }
      - { series: 'fairfeed_hold_left_seconds{instance="a",subscription="lost"}', values: 0x20 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="moved",state="held"}', values: 1x20 }
      - { series: 'fairfeed_parts{instance="a",subscription="moved"}', values: 1x20 }
      - { series: 'fairfeed_connected_consumers{instance="a",subscription="moved"}', values: 0x20 }
    promql_expr_test:
      - expr: count by (alertname, subscription) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="FairfeedPullersLag",subscription="held"}', value: 1 }
          - { labels: '{alertname="FairfeedWatermarkStuck",subscription="held"}', value: 1 }
          - { labels: '{alertname="FairfeedConsumerLags",subscription="slow"}', value: 1 }
          - { labels: '{alertname="FairfeedConsumerLags",subscription="blocked"}', value: 1 }
          - { labels: '{alertname="FairfeedConsumerStalled",subscription="blocked"}', value: 1 }
          - { labels: '{alertname="FairfeedNoConsumer",subscription="forgotten"}', value: 1 }
          - { labels: '{alertname="FairfeedNoConsumer",subscription="short-handed"}', value: 1 }
          - { labels: '{alertname="FairfeedConsumerStalled",subscription="stuck"}', value: 1 }
          - { labels: '{alertname="FairfeedHoldExpiring",subscription="forgotten"}', value: 1 }
          - { labels: '{alertname="FairfeedSubscriptionFailed",subscription="lost"}', value: 1 }
          - { labels: '{alertname="FairfeedSubscriptionHeld",subscription="moved"}', value: 1 }

  - name: one puller that is well, and one that is not
    interval: 1m
    input_series:
      - { series: 'up{job="fairfeed",instance="well"}', values: 1x8 0 1 }
      - { series: 'fairfeed_status_up{instance="well"}', values: 1x10 }
      - { series: 'fairfeed_pullers{instance="well",state="draining"}', values: 1x10 }
      - { series: 'fairfeed_oldest_task_age_seconds{instance="well",class="page"}', values: 400x10 }
      - { series: 'fairfeed_scheduler_invariant_violations_total{instance="well"}', values: 0x10 }
      - { series: 'fairfeed_panics_total{instance="well"}', values: 0x10 }
      - { series: 'fairfeed_credentials_stale{instance="well"}', values: 0x9 1 }
      - { series: 'fairfeed_certificate_left_seconds{instance="well"}', values: 9000000x10 }

      - { series: 'up{job="fairfeed",instance="ill"}', values: 0x10 }
      - { series: 'fairfeed_status_up{instance="ill"}', values: 0x10 }
      - { series: 'fairfeed_pullers{instance="ill",state="unreachable"}', values: 1x10 }
      - { series: 'fairfeed_storage_nodes{instance="ill",state="unreachable"}', values: 2x10 }
      - { series: 'fairfeed_oldest_task_age_seconds{instance="ill",class="recovery"}', values: 45x10 }
      - { series: 'fairfeed_scheduler_invariant_violations_total{instance="ill"}', values: 0x8 1 1 }
      - { series: 'fairfeed_panics_total{instance="ill"}', values: 0x8 1 1 }
      - { series: 'fairfeed_credentials_stale{instance="ill"}', values: 1x10 }
      - { series: 'fairfeed_certificate_left_seconds{instance="ill"}', values: 86400x10 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="FairfeedPullerDown",instance="ill"}', value: 1 }
          - { labels: '{alertname="FairfeedStatusUnknown",instance="ill"}', value: 1 }
          - { labels: '{alertname="FairfeedPullerUnreachable"}', value: 1 }
          - { labels: '{alertname="FairfeedStorageNodeUnreachable"}', value: 1 }
          - { labels: '{alertname="FairfeedRecoveriesWait",instance="ill"}', value: 1 }
          - { labels: '{alertname="FairfeedSchedulerInvariantViolated",instance="ill"}', value: 1 }
          - { labels: '{alertname="FairfeedPanicked",instance="ill"}', value: 1 }
          - { labels: '{alertname="FairfeedCredentialsStale",instance="ill"}', value: 1 }
          - { labels: '{alertname="FairfeedCertificateExpiring",instance="ill"}', value: 1 }

  - name: sinks
    interval: 1m
    input_series:
      - { series: 'fairfeed_subscription_state{instance="a",subscription="well",state="running"}', values: 1x10 }
      - { series: 'fairfeed_sink_parts{instance="a",subscription="well",state="delivering"}', values: 1x10 }
      - { series: 'fairfeed_sink_parts{instance="a",subscription="well",state="retrying"}', values: 0x9 1 }
      - { series: 'fairfeed_sink_lag_seconds{instance="a",subscription="well"}', values: 6x10 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="paused",state="paused"}', values: 1x10 }
      - { series: 'fairfeed_sink_parts{instance="a",subscription="paused",state="waiting"}', values: 1x10 }
      - { series: 'fairfeed_sink_lag_seconds{instance="a",subscription="paused"}', values: 900x10 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="ill",state="running"}', values: 1x10 }
      - { series: 'fairfeed_sink_parts{instance="a",subscription="ill",state="retrying"}', values: 1 0 1 0 1 0 1 0 1 0 1 }
      - { series: 'fairfeed_sink_parts{instance="a",subscription="ill",state="waiting"}', values: 0 1 0 1 0 1 0 1 0 1 0 }
      - { series: 'fairfeed_sink_lag_seconds{instance="a",subscription="ill"}', values: 900x10 }

      # Its destination hangs, so it has no error to show.
      - { series: 'fairfeed_subscription_state{instance="a",subscription="hung",state="running"}', values: 1x10 }
      - { series: 'fairfeed_sink_parts{instance="a",subscription="hung",state="delivering"}', values: 1x10 }
      - { series: 'fairfeed_sink_lag_seconds{instance="a",subscription="hung"}', values: 1x2 60+60x7 }
    promql_expr_test:
      - expr: count by (alertname, subscription) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="FairfeedSinkFailing",subscription="ill"}', value: 1 }
          - { labels: '{alertname="FairfeedSinkLags",subscription="ill"}', value: 1 }
          - { labels: '{alertname="FairfeedSinkLags",subscription="hung"}', value: 1 }

  - name: capacity and disks, seen by two pullers
    interval: 1m
    input_series:
      - { series: 'fairfeed_pullers{instance="a",state="serving"}', values: 2x40 }
      - { series: 'fairfeed_puller_loss_fits{instance="a"}', values: 0x40 }
      - { series: 'fairfeed_over_capacity{instance="a",puller="a",resource="CPU"}', values: 0x39 1 }
      - { series: 'fairfeed_over_capacity{instance="a",puller="b",resource="CPU"}', values: 1x40 }
      - { series: 'fairfeed_over_capacity{instance="b",puller="b",resource="CPU"}', values: 1x40 }
      - { series: 'fairfeed_disk_failing{instance="a",puller="a"}', values: 1x40 }
      - { series: 'fairfeed_disk_failing{instance="a",puller="b"}', values: 0x40 }
    promql_expr_test:
      - expr: count by (alertname, puller) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="FairfeedOverCapacity",puller="b"}', value: 1 }
          - { labels: '{alertname="FairfeedNoRoomForALoss"}', value: 1 }
          - { labels: '{alertname="FairfeedDiskFailing",puller="a"}', value: 1 }

  - name: scans, and a sink that has stopped
    interval: 1m
    input_series:
      - { series: 'fairfeed_subscription_state{instance="a",subscription="stopped",state="failed"}', values: 1x10 }
      - { series: 'fairfeed_hold_expiry_timestamp_seconds{instance="a",subscription="stopped"}', values: 3600x10 }
      - { series: 'fairfeed_hold_left_seconds{instance="a",subscription="stopped"}', values: 3600-60x10 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="held",state="scanning"}', values: 1x10 }
      - { series: 'fairfeed_resolved_lag_seconds{instance="a",subscription="held"}', values: 0+60x10 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="slow",state="scanning"}', values: 1x10 }
      - { series: 'fairfeed_scan_rolling{instance="a",subscription="slow"}', values: 1x10 }
      - { series: 'fairfeed_consumer_delay_seconds{instance="a",subscription="slow"}', values: 60x10 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="rescanned",state="scanning"}', values: 1x10 }
      - { series: 'fairfeed_scan_rolling{instance="a",subscription="rescanned"}', values: 1x10 }
      - { series: 'fairfeed_sink_lag_seconds{instance="a",subscription="rescanned"}', values: 0+60x10 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="exact",state="scanning"}', values: 1x10 }
      - { series: 'fairfeed_scan_rolling{instance="a",subscription="exact"}', values: 0x10 }
      - { series: 'fairfeed_resolved_lag_seconds{instance="a",subscription="exact"}', values: 1x10 }
      - { series: 'fairfeed_watermark_timestamp_seconds{instance="a",subscription="exact"}', values: 0x10 }
      - { series: 'fairfeed_sink_lag_seconds{instance="a",subscription="exact"}', values: 0+60x10 }
    promql_expr_test:
      - expr: count by (alertname, subscription) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="FairfeedSubscriptionFailed",subscription="stopped"}', value: 1 }
          - { labels: '{alertname="FairfeedHoldExpiring",subscription="stopped"}', value: 1 }
          - { labels: '{alertname="FairfeedPullersLag",subscription="held"}', value: 1 }
          - { labels: '{alertname="FairfeedWatermarkStuck",subscription="held"}', value: 1 }
          - { labels: '{alertname="FairfeedConsumerLags",subscription="slow"}', value: 1 }
          - { labels: '{alertname="FairfeedSinkLags",subscription="rescanned"}', value: 1 }

  - name: etcd is down, which is not the consumers' fault
    interval: 1m
    input_series:
      - { series: 'fairfeed_etcd_failing{job="fairfeed",instance="a",puller="a"}', values: 0 1x9 }
      - { series: 'fairfeed_etcd_failing{job="fairfeed",instance="b",puller="a"}', values: 0 1x9 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="s"}', values: 1x10 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="s"}', values: 1 1 0x8 }
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="FairfeedEtcdFailing",severity="critical"}', value: 1 }

  - name: consumers that keep restarting
    interval: 1m
    input_series:
      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="looping",state="running"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="looping"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="looping"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="looping"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="looping"}', values: 1x12 }
      - { series: 'fairfeed_consumer_delay_seconds{job="fairfeed",instance="a",subscription="looping"}', values: 0x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="awaiting-its-turn",state="running"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="awaiting-its-turn"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="awaiting-its-turn"}', values: 1x12 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="awaiting-its-turn"}', values: 80x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="awaiting-its-turn"}', values: 1x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="gone",state="running"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="gone"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="gone"}', values: 1 0x11 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="gone"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="gone"}', values: 1x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="held",state="running"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="held"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="held"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="held"}', values: 1+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="held"}', values: 0+60x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="paused",state="paused"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="paused"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="paused"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="paused"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="paused"}', values: 1x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="exact",state="scanning"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="exact"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="exact"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="exact"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="exact"}', values: 1x12 }
      - { series: 'fairfeed_scan_rolling{job="fairfeed",instance="a",subscription="exact"}', values: 0x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="sink",state="running"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="sink"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="sink"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="sink"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="sink"}', values: 1x12 }
      - { series: 'fairfeed_sink_lag_seconds{job="fairfeed",instance="a",subscription="sink"}', values: 0+60x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed-2",instance="a",subscription="no-etcd",state="running"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed-2",instance="a",subscription="no-etcd"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed-2",instance="a",subscription="no-etcd"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed-2",instance="a",subscription="no-etcd"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed-2",instance="a",subscription="no-etcd"}', values: 1x12 }
      - { series: 'fairfeed_etcd_failing{job="fairfeed-2",instance="a",puller="a"}', values: 1x12 }
    promql_expr_test:
      - expr: count by (alertname, subscription) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="FairfeedConsumerLags",subscription="looping"}', value: 1 }
          - { labels: '{alertname="FairfeedConsumerLags",subscription="exact"}', value: 1 }
          - { labels: '{alertname="FairfeedNoConsumer",subscription="gone"}', value: 1 }
          - { labels: '{alertname="FairfeedPullersLag",subscription="held"}', value: 1 }
          - { labels: '{alertname="FairfeedSinkLags",subscription="sink"}', value: 1 }
          - { labels: '{alertname="FairfeedEtcdFailing"}', value: 1 }

  - name: the store's clock is a day off, or stands still
    interval: 1m
    input_series:
      - { series: 'fairfeed_subscription_state{instance="a",subscription="behind",state="running"}', values: 1x10 }
      - { series: 'fairfeed_watermark_timestamp_seconds{instance="a",subscription="behind"}', values: -86400+60x10 }
      - { series: 'fairfeed_watermark_lag_seconds{instance="a",subscription="behind"}', values: 1x10 }
      - { series: 'fairfeed_hold_expiry_timestamp_seconds{instance="a",subscription="behind"}', values: 1+60x10 }
      - { series: 'fairfeed_hold_left_seconds{instance="a",subscription="behind"}', values: 86400x10 }
      - { series: 'fairfeed_subscription_state{instance="a",subscription="ahead-and-late",state="running"}', values: 1x10 }
      - { series: 'fairfeed_watermark_timestamp_seconds{instance="a",subscription="ahead-and-late"}', values: 86400+60x10 }
      - { series: 'fairfeed_watermark_lag_seconds{instance="a",subscription="ahead-and-late"}', values: 400x10 }
      - { series: 'fairfeed_hold_expiry_timestamp_seconds{instance="a",subscription="ahead-and-late"}', values: 90000x10 }
      - { series: 'fairfeed_hold_left_seconds{instance="a",subscription="ahead-and-late"}', values: 3600-60x10 }
      - { series: 'fairfeed_subscription_state{instance="a",subscription="still",state="running"}', values: 1x10 }
      - { series: 'fairfeed_watermark_timestamp_seconds{instance="a",subscription="still"}', values: 86400x10 }
      - { series: 'fairfeed_watermark_lag_seconds{instance="a",subscription="still"}', values: 0x10 }
      - { series: 'fairfeed_hold_expiry_timestamp_seconds{instance="a",subscription="still"}', values: 172800x10 }
      - { series: 'fairfeed_hold_left_seconds{instance="a",subscription="still"}', values: 86400x10 }
    promql_expr_test:
      - expr: count by (alertname, subscription) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="FairfeedWatermarkStuck",subscription="ahead-and-late"}', value: 1 }
          - { labels: '{alertname="FairfeedHoldExpiring",subscription="ahead-and-late"}', value: 1 }
          - { labels: '{alertname="FairfeedWatermarkStuck",subscription="still"}', value: 1 }

  - name: a consumer that has just passed two minutes
    interval: 30s
    input_series:
      - { series: 'fairfeed_consumer_delay_seconds{instance="a",subscription="stalled"}', values: 5+30x4 }
      - { series: 'fairfeed_consumer_delay_seconds{instance="a",subscription="later"}', values: 0 25+30x3 }
    promql_expr_test:
      - expr: count by (alertname, subscription) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="FairfeedConsumerStalled",subscription="stalled"}', value: 1 }
