package kafka

import (
	"cmp"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/sink/tally"
)

// survey is how far a reading of keys' histories has come. It outlives its writer, because it is wanted
// again after every failure, and the topic may take longer to read than the brokers stay up.
type survey struct {
	// judged has, for each partition, the offset below which every key has been judged.
	judged map[int32]int64
	// pass is nil unless a partition is being read.
	pass *pass
}

// pass is the reading of one partition, for the keys that its tally has room for.
type pass struct {
	partition int32
	next      int64
	tally     *tally.Tally[history]
	// firstEnd is where the partition's first pass ended, or 0 during that.
	firstEnd int64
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
	if s.judged == nil {
		s.judged = map[int32]int64{}
	}
	if s.pass != nil && s.pass.tally.IsLost() {
		s.endPass()
	}
	first, count := int32(0), int32(len(r.ends))
	if s.pass != nil {
		first = s.pass.partition
	}
	for i := range count {
		if err := s.finishPartition(r, by, (first+i)%count); err != nil {
			return err
		}
	}
	return nil
}

func (s *survey) finishPartition(r *reader, by surveyor, partition int32) error {
	start, end := max(r.starts[partition], s.judged[partition]), r.ends[partition]
	begin := func(wanted tally.Hashes, firstEnd int64) {
		s.pass = &pass{partition: partition, tally: tally.New[history](r.w.life, wanted, r.w.tallyBytes, r.w.part.Disk), firstEnd: firstEnd}
	}
	if s.pass == nil && start < end {
		begin(tally.All, 0)
	}
	for s.pass != nil {
		p := s.pass
		p.next = max(p.next, start)
		if err := r.read(partition, &p.next, by.note); err != nil {
			return err
		}
		err := p.tally.Each(func(histories map[string]history) error {
			r.renewDeadline()
			return by.judge(histories)
		})
		if last, settles := by.(settler); settles && err == nil {
			err = last.settle()
		}
		if err != nil {
			return err
		}
		s.endPass()
		if rest, some := p.tally.Rest(); some {
			begin(rest, cmp.Or(p.firstEnd, end))
		} else {
			s.judged[partition] = cmp.Or(p.firstEnd, end)
		}
	}
	return nil
}

func (s *survey) endPass() {
	if s.pass != nil {
		s.pass.tally.Close()
	}
	s.pass = nil
}
