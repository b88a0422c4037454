// Package store tests the product's client of the store against the lab's stand-in, in one process.
package store
