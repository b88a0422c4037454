rule_files: [../../../../deploy/alerts.yml]

tests:
  - name: a consumer that keeps restarting in an exact snapshot
    interval: 1m
    input_series:
      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="exact",state="scanning"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="exact"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="exact"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="exact"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="exact"}', values: 1x12 }
      - { series: 'fairfeed_scan_rolling{job="fairfeed",instance="a",subscription="exact"}', values: 0x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="progressing",state="scanning"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="progressing"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="progressing"}', values: 1 0 0 1 0 0 1 0 0 1 0 0 1 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="progressing"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="progressing"}', values: 1x12 }
      - { series: 'fairfeed_scan_rolling{job="fairfeed",instance="a",subscription="progressing"}', values: 0x12 }
      - { series: 'fairfeed_scan_done_ratio{job="fairfeed",instance="a",subscription="progressing"}', values: 0+0.01x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="queued",state="scanning"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="queued"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="queued"}', values: 1x12 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="queued"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="queued"}', values: 1x12 }
      - { series: 'fairfeed_scan_rolling{job="fairfeed",instance="a",subscription="queued"}', values: 0x12 }
      - { series: 'fairfeed_consumer_delay_seconds{job="fairfeed",instance="a",subscription="queued"}', values: 0x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="between-scrapes",state="scanning"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="between-scrapes"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="between-scrapes"}', values: 1x12 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="between-scrapes"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="between-scrapes"}', values: 1x12 }
      - { series: 'fairfeed_scan_rolling{job="fairfeed",instance="a",subscription="between-scrapes"}', values: 0x12 }
      - { series: 'fairfeed_consumer_delay_seconds{job="fairfeed",instance="a",subscription="between-scrapes"}', values: 5 25 5 25 5 25 5 25 5 25 5 25 5 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="never-seen-away",state="scanning"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="never-seen-away"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="never-seen-away"}', values: 1x12 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="never-seen-away"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="never-seen-away"}', values: 1x12 }
      - { series: 'fairfeed_scan_rolling{job="fairfeed",instance="a",subscription="never-seen-away"}', values: 0x12 }
      - { series: 'fairfeed_consumer_session{job="fairfeed",instance="a",subscription="never-seen-away"}', values: 1800000000000001+3x12 }

      - { series: 'fairfeed_subscription_state{job="fairfeed",instance="a",subscription="restarted-once",state="scanning"}', values: 1x12 }
      - { series: 'fairfeed_parts{job="fairfeed",instance="a",subscription="restarted-once"}', values: 1x12 }
      - { series: 'fairfeed_connected_consumers{job="fairfeed",instance="a",subscription="restarted-once"}', values: 1x12 }
      - { series: 'fairfeed_checkpoint_lag_seconds{job="fairfeed",instance="a",subscription="restarted-once"}', values: 0+60x12 }
      - { series: 'fairfeed_resolved_lag_seconds{job="fairfeed",instance="a",subscription="restarted-once"}', values: 1x12 }
      - { series: 'fairfeed_scan_rolling{job="fairfeed",instance="a",subscription="restarted-once"}', values: 0x12 }
      - { series: 'fairfeed_consumer_session{job="fairfeed",instance="a",subscription="restarted-once"}', values: 0 1800000000000001x2 1800000000000002x8 }
    promql_expr_test:
      - expr: group by (subscription) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{subscription="exact"}', value: 1 }
          - { labels: '{subscription="between-scrapes"}', value: 1 }
          - { labels: '{subscription="never-seen-away"}', value: 1 }
