# fairfeed subscription create --file examples/orders.yaml
name: orders-and-payments
prefixes:
  - order/
  - payment/
ranges:
  - invoice/2023..invoice/2026
previous_values: true
scan_rate: 50000
