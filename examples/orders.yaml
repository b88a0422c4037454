# fairfeed apply -f examples/orders.yaml
name: large-orders
tables:
  - larkspur.orders
  - larkspur.returns
columns:
  - '!note'
where:
  - quantity > 10
previous_values: true
scan_rate: 50000
