rule_files: [../../../../deploy/alerts.yml]
tests:
  - name: a table that waits, and one that is soon named
    interval: 1m
    input_series:
      - { series: 'fairfeed_subscription_incomplete{instance="a",subscription="waits"}', values: 2x6 }
      - { series: 'fairfeed_subscription_incomplete{instance="b",subscription="waits"}', values: 0x6 }
      - { series: 'fairfeed_subscription_incomplete{instance="a",subscription="named"}', values: 0 1 1 0 0 0 0 }
    promql_expr_test:
      - expr: count by (alertname, subscription) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="FairfeedSubscriptionIncomplete",subscription="waits"}', value: 1 }
