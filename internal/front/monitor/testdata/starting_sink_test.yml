rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a sink that never gets its stream, and one whose snapshot waits its turn
    interval: 1m
    input_series:
      - { series: 'fairfeed_subscription_state{instance="a",subscription="unserved",state="pending"}', values: 1x3 }
      - { series: 'fairfeed_sink_parts{instance="a",subscription="unserved",state="starting"}', values: 1x3 }
      - { series: 'fairfeed_parts{instance="a",subscription="unserved"}', values: 1x3 }
      - { series: 'fairfeed_connected_consumers{instance="a",subscription="unserved"}', values: 0x3 }

      - { series: 'fairfeed_subscription_state{instance="a",subscription="queued",state="scanning"}', values: 1x3 }
      - { series: 'fairfeed_sink_parts{instance="a",subscription="queued",state="starting"}', values: 1x3 }
      - { series: 'fairfeed_parts{instance="a",subscription="queued"}', values: 1x3 }
      - { series: 'fairfeed_connected_consumers{instance="a",subscription="queued"}', values: 1x3 }
    promql_expr_test:
      - expr: count by (alertname, subscription) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="FairfeedSinkFailing",subscription="unserved"}', value: 1 }
