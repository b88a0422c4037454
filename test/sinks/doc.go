// Package sinks tests and measures sinks on a running cluster. Other people's
// programs read each destination back: librdkafka, DuckDB and the Standard Webhooks verifier.
package sinks
