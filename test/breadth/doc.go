// Package breadth holds the benchmarks that no scenario can express. They start
// the programs in bin/, so run `make build` first, and check every answer.
package breadth
