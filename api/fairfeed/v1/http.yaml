# Where fairfeed.v1 is served as JSON. docs/http.md has examples.
type: google.api.Service
config_version: 3

http:
  rules:
    - selector: fairfeed.v1.Fairfeed.CreateSubscription
      post: /v1/subscriptions
      body: spec
    - selector: fairfeed.v1.Fairfeed.ListSubscriptions
      get: /v1/subscriptions
    - selector: fairfeed.v1.Fairfeed.DescribeSubscription
      get: /v1/subscriptions/{name}
    - selector: fairfeed.v1.Fairfeed.UpdateSubscription
      patch: /v1/subscriptions/{name}
      body: "*"
    - selector: fairfeed.v1.Fairfeed.ChangeSubscription
      post: /v1/subscriptions/{name}/change
      body: "*"
    - selector: fairfeed.v1.Fairfeed.SeekSubscription
      post: /v1/subscriptions/{name}/seek
      body: "*"
    - selector: fairfeed.v1.Fairfeed.VerifySubscription
      post: /v1/subscriptions/{name}/verify
      body: "*"
    - selector: fairfeed.v1.Fairfeed.DeleteSubscription
      delete: /v1/subscriptions/{name}
    - selector: fairfeed.v1.Fairfeed.ExportSubscriptions
      get: /v1/export
    - selector: fairfeed.v1.Fairfeed.ImportSubscriptions
      post: /v1/import
      body: "*"
    - selector: fairfeed.v1.Fairfeed.Subscribe
      post: /v1/subscriptions/{name}/events
      body: "*"
      additional_bindings:
        # Always a peek.
        - get: /v1/subscriptions/{name}/events
    - selector: fairfeed.v1.Fairfeed.Ack
      post: /v1/subscriptions/{name}/ack
      body: "*"
    - selector: fairfeed.v1.Fairfeed.GetClusterStatus
      get: /v1/cluster
    - selector: fairfeed.v1.Fairfeed.ClaimSubscriptions
      post: /v1/cluster/claim
      body: "*"
    - selector: fairfeed.v1.Fairfeed.UpdateCluster
      patch: /v1/cluster
      body: "*"
