// Package test checks the built programs from outside, as a user meets them:
// real processes, the command line, plain gRPC, the examples and the manual.
package test
