package pipeline

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// The numbers of the field of Transactions, and of those of Transaction. Changes are encoded with theirs.
const (
	transactionsField                                 = 1
	rowsField, startTSField, commitTSField, moreField = 2, 3, 4, 5
)

// inTransactions keeps changes in held until a checkpoint covers them, and passes them on as transactions. format is nil for keys.
func inTransactions(out Output, held *sorter.Sorter, format appendRow) Output {
	p := &packer{out: out, format: format}
	var finished *fairfeedv1.SubscribeResponse
	release := func(ts uint64) error {
		defer held.DropThrough(ts)
		for encoded, err := range held.SortedThrough(ts) {
			if err != nil {
				return status.Errorf(codes.Unavailable, "cannot read back the changes that waited for their watermark: %v", err)
			}
			if err := p.add(encoded); err != nil {
				return err
			}
		}
		return p.flush()
	}
	return Output{
		Changes: func(encoded []byte) error {
			if err := held.Add(encoded); err != nil {
				return status.Errorf(codes.ResourceExhausted, "cannot hold transactions until their watermark: %v; give this server more --disk-limit, or use the Go client", err)
			}
			return nil
		},
		Event: func(event *fairfeedv1.SubscribeResponse) (err error) {
			switch e := event.Event.(type) {
			case *fairfeedv1.SubscribeResponse_Opened:
				held.DropAll()
				finished = nil
			case *fairfeedv1.SubscribeResponse_Rewind:
				held.Rewind(keys.SetFromProto(e.Rewind.Ranges), e.Rewind.Ts)
				return nil
			case *fairfeedv1.SubscribeResponse_SnapshotFinished: // Its last rows are still held.
				finished = event
				return nil
			case *fairfeedv1.SubscribeResponse_Checkpoint:
				if err = release(e.Checkpoint.ResumeTs); err == nil && finished != nil {
					err, finished = out.Event(finished), nil
				}
			}
			if err != nil {
				return err
			}
			p.tracker.See(event)
			return out.Event(event)
		},
	}
}

// packer makes events of sorted changes. It divides a transaction only if no event could take it.
// It writes the wire format itself, which spares several allocations for each transaction.
type packer struct {
	out     Output
	format  appendRow
	tracker row.Tracker
	decoded row.Row
	buffer  row.Buffer

	// rows is what has not been packed of the transaction with these timestamps, or of a snapshot's rows.
	rows              []byte
	startTS, commitTS uint64
	snapshot          bool
	// packed is the transactions of the next event.
	packed []byte
}

func (p *packer) add(encoded []byte) error {
	var c change.Change
	change.Next(encoded, &c)
	snapshot := c.Op == fairfeedv1.Change_SNAPSHOT
	if same := c.StartTS == p.startTS && c.CommitTS == p.commitTS && snapshot == p.snapshot; !same || len(p.rows)+len(encoded) > eventBytes {
		if err := p.pack(same); err != nil {
			return err
		}
	}
	p.startTS, p.commitTS, p.snapshot = c.StartTS, c.CommitTS, snapshot
	if snapshot || p.format == nil {
		p.rows = append(p.rows, encoded...)
		return nil
	}
	p.buffer.Reset()
	if err := p.tracker.Current().Decode(&p.decoded, &p.buffer, &c); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	p.rows = p.format(p.rows, rowsField, &p.decoded)
	return nil
}

func (p *packer) pack(more bool) error {
	rows := p.rows
	if len(rows) == 0 {
		return nil
	}
	if p.snapshot || len(p.packed)+len(rows) > eventBytes {
		if err := p.send(); err != nil {
			return err
		}
	}
	if p.snapshot {
		p.rows = nil
		return p.out.Changes(rows)
	}
	rows = protowire.AppendFixed64(protowire.AppendTag(rows, startTSField, protowire.Fixed64Type), p.startTS)
	rows = protowire.AppendFixed64(protowire.AppendTag(rows, commitTSField, protowire.Fixed64Type), p.commitTS)
	rows = protowire.AppendVarint(protowire.AppendTag(rows, moreField, protowire.VarintType), protowire.EncodeBool(more))
	p.rows, p.packed = rows[:0], protowire.AppendBytes(protowire.AppendTag(p.packed, transactionsField, protowire.BytesType), rows)
	if more {
		return p.send()
	}
	return nil
}

func (p *packer) send() error {
	if len(p.packed) == 0 {
		return nil
	}
	transactions := new(fairfeedv1.Transactions)
	transactions.ProtoReflect().SetUnknown(p.packed)
	p.packed = nil
	return p.out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Transactions{Transactions: transactions}})
}

func (p *packer) flush() error {
	err := p.pack(false)
	if p.rows = nil; err != nil { // One large row must not keep its memory.
		return err
	}
	return p.send()
}
