package kafka

import (
	"cmp"
	"errors"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/sink/tally"
)

// survey is how far a reading of keys' histories has come.
type survey struct {
	// Judged has, for each partition, the offset below which every key has been judged.
	Judged map[int32]int64
	// Pass is nil unless a partition is being read.
	Pass *pass
}

// pass is the reading of one partition, for the keys that its tally has room for.
type pass struct {
	Partition int32
	Next      int64
	// FirstEnd is where the partition's first pass ended, or 0 during that.
	FirstEnd int64
	tally    *tally.Tally[history]
	// Saved stands for tally in a checkpoint.
	Saved *tally.State
}

// note keeps a record as its key's row, if it is one that matters. Any other record replaces such a row.
func (p *pass) note(record *kgo.Record, matters bool) {
	if matters {
		p.tally.Add(string(record.Key), history{last: isRow, offset: record.Offset})
	} else if p.tally.MayHave(record.Key) {
		p.tally.Add(string(record.Key), history{})
	}
}

// surveyor says what a survey is for.
type surveyor interface {
	// note adds a record to the pass's tally, if it matters.
	note(*kgo.Record)
	// judge is given histories only once their partition has been read to its end.
	judge(map[string]history) error
}

// settler is a surveyor that acts on a pass's verdicts together.
type settler interface {
	// settle comes after the pass's last call of judge. Unless it succeeds, the whole pass is judged again.
	settle() error
}

// finish reads all that is left of the topic.
func (s *survey) finish(r *reader, by surveyor) error {
	if s.Judged == nil {
		s.Judged = map[int32]int64{}
	}
	if s.Pass != nil && s.Pass.tally.IsLost() {
		s.endPass()
	}
	first, count := int32(0), int32(len(r.ends))
	if s.Pass != nil {
		first = s.Pass.Partition
	}
	for i := range count {
		if err := s.finishPartition(r, by, (first+i)%count); err != nil {
			return err
		}
	}
	return nil
}

func (s *survey) finishPartition(r *reader, by surveyor, partition int32) error {
	start, end := max(r.starts[partition], s.Judged[partition]), r.ends[partition]
	begin := func(wanted tally.Hashes, firstEnd int64) {
		s.Pass = &pass{Partition: partition, FirstEnd: firstEnd}
		s.Pass.tally = tally.Resume[history](r.w.life, tally.Of(wanted), nil, r.w.tallyBytes, r.w.part.Disk)
	}
	if s.Pass == nil && start < end {
		begin(tally.All, 0)
	}
	for s.Pass != nil {
		p := s.Pass
		p.Next, r.afterFetch = max(p.Next, start), func() { r.w.saveWhenDue(p) }
		if err := r.read(partition, &p.Next, by.note); err != nil {
			return err
		}
		err := p.tally.Each(func(histories map[string]history) error {
			r.renewDeadline()
			return by.judge(histories)
		})
		if errors.Is(err, scratch.ErrCorrupt) { // or the next process would meet the same
			s.endPass()
			r.w.saveProgress()
		}
		if last, settles := by.(settler); settles && err == nil {
			err = last.settle()
		}
		if err != nil {
			return err
		}
		r.afterFetch = nil
		s.endPass()
		if rest, some := p.tally.Rest(); some {
			begin(rest, cmp.Or(p.FirstEnd, end))
		} else {
			s.Judged[partition] = cmp.Or(p.FirstEnd, end)
		}
	}
	return nil
}

func (s *survey) endPass() {
	if s.Pass != nil {
		s.Pass.tally.Close()
	}
	s.Pass = nil
}
