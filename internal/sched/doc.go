// Package sched decides which task gets a storage node's next free slot.
package sched
