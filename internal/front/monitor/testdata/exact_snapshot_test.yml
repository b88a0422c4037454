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
    promql_expr_test:
      - expr: group by (subscription) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{subscription="exact"}', value: 1 }
