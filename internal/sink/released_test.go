package sink

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/files"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// Release 9d9df55 wrote four markers, the last for a minute of idleness. It had acknowledged 12 s beyond that one.
func TestAReleasedChainProvesItselfWithoutReceipts(t *testing.T) {
	const id, session, markedTS, ackedTS = 471686848886514923, 1799342532678001, 471686867504548544, 471686870546786705
	env, part := sinktest.Environment(t, nil), sinktest.Part(session+1)
	sinktest.Must(t, os.CopyFS(env.FileDir, os.DirFS("testdata/9d9df55")))
	part.ID = id
	open := func() destination.Committer {
		return sinktest.Open(t, sinktest.Parse(t, files.Parse, "file:parquet?format=parquet&key-format=text&value-format=text"), env, part).(destination.Committer)
	}
	same, sought := turnOfGeneration2(), turnOfGeneration2()
	sought.Dues = []position.Due{{Receipt: position.Receipt{TS: ackedTS}, Generation: 1}}
	same.Dues, same.Resumes = sought.Dues, func([]byte) bool { return true }

	committer := open()
	from, err := same.committerStart(committer, false)
	if err != nil || from.ResumeTS != markedTS {
		t.Fatalf("it resumes from %+v: %v", from, err)
	}
	_, historyGone := same.committerStart(committer, true)
	_, afterSeek := sought.committerStart(committer, false)
	sinktest.Must(t, historyGone, afterSeek)

	// Its first checkpoint is stored though it brings nothing, since the destination must have the receipt that is acknowledged.
	s := newStamper(committer)
	committer.Begin(id)
	sinktest.Must(t, s.Flush(from))
	if _, stamped := position.ReceiptOf(open().Last().Position); !stamped {
		t.Error("the chain has no receipt")
	}

	for _, name := range []string{"000000000004.json", "000000000005.json"} {
		sinktest.Must(t, os.Remove(filepath.Join(env.FileDir, "parquet/part-0/000000000", name)))
	}
	_, err = sought.committerStart(open(), false)
	sinktest.Stops(t, err, "lacks rows")
}
