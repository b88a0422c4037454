// Package simulation runs a real feed, log and legs against a model of the store, on a fake clock.
package simulation
