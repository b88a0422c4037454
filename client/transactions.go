package client

import (
	"errors"
	"iter"

	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var errPassed = errors.New("client: a transaction was read twice, or after the next was yielded")

// Transaction is the changes of one commit that lie in the stream's part. If StartTS is 0, it is rows of a snapshot instead.
// It may be larger than memory, so it can be read only once, and only until the next is yielded.
type Transaction struct {
	StartTS, CommitTS uint64

	tables *row.Tables
	// from is nil once it cannot be read.
	from *readAhead
}

// Transactions yields the batch's transactions in commit order. It ends with an error where Changes would.
// With BatchOptions.Split, a batch that has no Position, and the one after it, may have parts of transactions.
func (b *Batch) Transactions() iter.Seq2[*Transaction, error] {
	return func(yield func(*Transaction, error) bool) {
		pull, stop := iter.Pull2(b.changes(true))
		defer stop()
		ahead := &readAhead{pull: pull}
		for ahead.advance(); ahead.more; {
			t := &Transaction{StartTS: ahead.next.StartTS, CommitTS: ahead.next.CommitTS, tables: b.tables, from: ahead}
			wanted := yield(t, nil)
			if t.from = nil; !wanted {
				return
			}
			for ahead.isIn(t) {
				ahead.advance()
			}
		}
		if ahead.err != nil {
			yield(nil, ahead.err)
		}
	}
}

// Changes yields one change for each key that the transaction wrote. If it ends with an error, roll back.
func (t *Transaction) Changes() iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		ahead := t.from
		if t.from = nil; ahead == nil {
			yield(Change{}, errPassed)
			return
		}
		for ; ahead.isIn(t); ahead.advance() {
			if !yield(ahead.next, nil) {
				return
			}
		}
		if ahead.err != nil {
			yield(Change{}, ahead.err)
		}
	}
}

// Rows is Changes, decoded as by Event.Rows.
func (t *Transaction) Rows() iter.Seq2[*Row, error] { return decodeAll(t.tables, t.Changes()) }

// readAhead has the next change, unless there are no more.
type readAhead struct {
	pull func() (Change, error, bool)
	next Change
	more bool
	err  error
}

func (r *readAhead) advance() {
	r.next, r.err, r.more = r.pull()
	r.more = r.more && r.err == nil
}

func (r *readAhead) isIn(t *Transaction) bool {
	return r.more && r.next.CommitTS == t.CommitTS && r.next.StartTS == t.StartTS
}
