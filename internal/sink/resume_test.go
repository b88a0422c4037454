package sink

import (
	"errors"
	"iter"
	"slices"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// storedLedger is part 0 of a destination.
type storedLedger struct {
	destination.Committer
	held    destination.Holdings
	flushed [][]byte
}

func (l *storedLedger) Last() destination.Checkpoint {
	return destination.Checkpoint{Position: l.held.Positions[0]}
}
func (l *storedLedger) Held() (destination.Holdings, error) { return l.held, nil }
func (l *storedLedger) IdleInterval() time.Duration         { return time.Minute }
func (l *storedLedger) Clear(keys.Share, uint64) error      { return nil }
func (l *storedLedger) Write(changes iter.Seq[change.Change]) error {
	_ = slices.Collect(changes)
	return nil
}
func (l *storedLedger) Flush(checkpoint destination.Checkpoint) error {
	l.flushed = append(l.flushed, checkpoint.Position)
	return nil
}

func second(n int) uint64 { return tso.Add(1<<40, time.Duration(n)*time.Second) }

// point is a position of a stream whose generation equals its epoch. It has no receipt unless it has a serial.
type point struct {
	epoch, serial uint64
	part          uint32
	at            int
}

func (p point) due() position.Due {
	if p.epoch == 0 {
		return position.Due{}
	}
	if p.serial == 0 {
		return position.Due{Receipt: position.Receipt{TS: second(p.at)}, Generation: p.epoch}
	}
	return position.Due{Receipt: position.Receipt{Base: position.Base{Epoch: p.epoch, Session: 1, Serial: p.serial}, TS: second(p.at)}}
}

func (p point) token() []byte {
	token, _ := position.Encode(&pullerv1.Reader{Generation: p.epoch, Epoch: p.epoch, Part: p.part, Session: 1}, position.Position{TS: second(p.at)})
	if p.serial != 0 {
		token, _ = position.Stamp(token, p.due().Receipt)
	}
	return token
}

func TestWhereALedgerResumes(t *testing.T) {
	const stored, acknowledged, stops = "stored", "acknowledged", "stops"
	type parts = []point
	// The generation is 2. So a position of 1 is from before a seek or a change of parts, and one of 3 from after an export.
	for name, c := range map[string]struct {
		held, dues                       parts
		gone, together, imported, undone bool
		want                             string
	}{
		"its writer died before the acknowledgement":     {held: parts{{2, 1, 0, 9}}, dues: parts{{2, 1, 0, 8}}, want: stored},
		"it was restored from a backup":                  {held: parts{{2, 1, 0, 9}}, dues: parts{{2, 1, 0, 900}}, want: stored},
		"and that is older than the history":             {held: parts{{2, 1, 0, 9}}, dues: parts{{2, 1, 0, 900}}, gone: true, want: stops},
		"also if only by a second":                       {held: parts{{2, 1, 0, 9}}, dues: parts{{2, 1, 0, 10}}, gone: true, want: stops},
		"it was only idle":                               {held: parts{{2, 1, 0, 9}}, dues: parts{{2, 1, 0, 9}}, gone: true, want: acknowledged},
		"it is new":                                      {dues: parts{{}}, want: acknowledged},
		"it was emptied":                                 {dues: parts{{2, 1, 0, 0}}, want: stops},
		"it was emptied before a seek":                   {dues: parts{{1, 1, 0, 5}}, want: stops},
		"it is to be filled again":                       {held: parts{{1, 1, 0, 9}}, dues: parts{{}}, want: acknowledged},
		"the subscription was sought":                    {held: parts{{1, 1, 0, 9}}, dues: parts{{1, 1, 0, 9}}, want: acknowledged},
		"after a restore":                                {held: parts{{1, 1, 0, 8}}, dues: parts{{1, 1, 0, 9}}, want: stops},
		"after a restore to the middle of a snapshot":    {held: parts{{1, 1, 0, 9}}, dues: parts{{1, 2, 0, 0}}, want: stops},
		"it has missed that seek":                        {held: parts{{1, 7, 0, 9}}, dues: parts{{2, 1, 0, 5}}, want: stops},
		"a change has added the part":                    {dues: parts{{}, {1, 1, 1, 9}}, held: parts{{1, 1, 1, 9}}, want: acknowledged},
		"and a former part lacks rows":                   {dues: parts{{}, {1, 1, 1, 9}}, held: parts{{1, 1, 1, 8}}, want: stops},
		"another part can catch up":                      {dues: parts{{}, {2, 1, 1, 9}}, held: parts{{2, 1, 1, 8}}, want: acknowledged},
		"a former part's files are gone":                 {held: parts{{3, 1, 0, 9}}, dues: parts{{1, 1, 0, 9}, {1, 1, 1, 9}}, want: stops},
		"a table has been divided anew":                  {held: parts{{3, 1, 0, 9}}, dues: parts{{1, 1, 0, 9}, {1, 1, 1, 9}}, together: true, want: acknowledged},
		"a table is from before its second part":         {held: parts{{1, 1, 0, 9}}, dues: parts{{1, 1, 0, 9}, {1, 1, 1, 9}}, together: true, want: stops},
		"an older export was imported":                   {held: parts{{3, 1, 0, 9}}, dues: parts{{2, 1, 0, 5}}, want: acknowledged},
		"and nothing fills the destination again":        {held: parts{{3, 1, 0, 9}}, dues: parts{{2, 1, 0, 5}}, undone: true, want: stops},
		"which only another part shows":                  {held: parts{{1, 1, 0, 9}, {3, 1, 1, 9}}, dues: parts{{}}, imported: true, undone: true, want: stops},
		"an earlier release's part was idle":             {held: parts{{2, 0, 0, 9}}, dues: parts{{2, 0, 0, 60}}, gone: true, want: acknowledged},
		"an earlier release's part was restored":         {held: parts{{2, 0, 0, 9}}, dues: parts{{2, 0, 0, 900}}, gone: true, want: stops},
		"an earlier release's part was sought":           {held: parts{{1, 0, 0, 9}}, dues: parts{{1, 0, 0, 60}}, want: acknowledged},
		"an earlier release's part was restored, sought": {held: parts{{1, 0, 0, 9}}, dues: parts{{1, 0, 0, 900}}, want: stops},
		"an earlier release's part has missed a seek":    {held: parts{{1, 0, 0, 9}}, dues: parts{{2, 0, 0, 5}}, want: stops},
	} {
		committer := &storedLedger{held: destination.Holdings{Positions: map[int][]byte{}, Together: c.together}}
		for _, p := range c.held {
			committer.held.Positions[int(p.part)] = p.token()
		}
		turn := turnOfGeneration2()
		turn.ImportedAfter = func(uint64) bool { return c.imported }
		turn.ImportUndid = func(token []byte) bool { return c.undone && generationOf(token) > 2 }
		for _, p := range c.dues {
			turn.Dues = append(turn.Dues, p.due())
		}
		got := acknowledged
		if from, err := turn.committerStart(committer, c.gone); destination.IsPermanent(err) {
			got = stops
		} else if from.Position != nil {
			got = stored
		}
		if got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func generationOf(token []byte) uint64 {
	reader, _, _ := position.Decode(token)
	return reader.GetGeneration()
}

func turnOfGeneration2() Turn {
	return Turn{
		Generation: 2, Epoch: 2, Resumes: func(token []byte) bool { return generationOf(token) == 2 },
		ImportUndid: func([]byte) bool { return false }, ImportedAfter: func(uint64) bool { return false },
	}
}

func TestNoPartResumesFromAVoucherOrFromAnothersPosition(t *testing.T) {
	turn := turnOfGeneration2()
	turn.Dues = []position.Due{point{1, 1, 0, 9}.due()}
	holding := func(token []byte) destination.Holdings {
		return destination.Holdings{Positions: map[int][]byte{0: token}, Together: true}
	}
	_, err := turn.voucher(sinktest.Source, holding(point{1, 1, 0, 8}.token()))
	sinktest.Stops(t, err, "lacks rows")
	voucher, err := turn.voucher(sinktest.Source, holding(point{1, 1, 0, 9}.token()))
	sinktest.Must(t, err)
	for _, token := range [][]byte{voucher, point{2, 1, 1, 9}.token()} {
		if from, err := turn.committerStart(&storedLedger{held: holding(token)}, false); err != nil || from.Position != nil {
			t.Errorf("got %v and %v", from, err)
		}
	}
	turn.Dues[0] = point{2, 1, 0, 0}.due()
	_, err = turn.committerStart(&storedLedger{held: holding(voucher)}, false)
	sinktest.Stops(t, err, "lacks rows")
}

func TestAReceiptRisesOnlyWithWhatADestinationCouldLose(t *testing.T) {
	committer := &storedLedger{held: destination.Holdings{Positions: map[int][]byte{0: point{2, 1, 0, 1}.token()}}}
	s := newStamper(committer)
	expect := func(after string, err error, at, want point) {
		t.Helper()
		sinktest.Must(t, err, s.Flush(destination.Checkpoint{Position: at.token()}))
		if got, _ := position.ReceiptOf(committer.flushed[len(committer.flushed)-1]); got != want.due().Receipt {
			t.Errorf("after %s the receipt is %+v", after, got)
		}
	}
	expect("nothing", nil, point{epoch: 2, at: 2}, point{2, 1, 0, 1})
	expect("a change", s.Write(sinktest.Changes("a=1")), point{epoch: 2, at: 3}, point{2, 1, 0, 3})
	expect("a snapshot's row", s.Write(slices.Values([]change.Change{{Op: fairfeedv1.Change_SNAPSHOT}})), point{epoch: 2, at: 3}, point{2, 2, 0, 3})
	expect("a clear", s.Clear(keys.Share{}, 0), point{epoch: 2, at: 3}, point{2, 3, 0, 3})
	expect("an epoch", nil, point{epoch: 3, at: 1}, point{3, 4, 0, 1})
}

func TestARestoredLedgerStoresNothingUntilItsOwnPositionIsAcknowledged(t *testing.T) {
	restored := point{2, 1, 0, 1}
	committer := &storedLedger{held: destination.Holdings{Positions: map[int][]byte{0: restored.token()}}}
	s := newStamper(committer)
	s.retreat = func(token []byte) error {
		receipt, _ := position.ReceiptOf(token)
		if _, at, _ := position.Decode(token); at.TS != second(1) || receipt != restored.due().Receipt {
			t.Errorf("it acknowledges %+v with %+v", at, receipt)
		}
		return errors.New("etcd is away")
	}
	sinktest.Fails(t, s.Flush(destination.Checkpoint{Position: point{epoch: 3, at: 2}.token()}), "etcd is away")
	if len(committer.flushed) > 0 {
		t.Error("it has stored a position")
	}
}
