package printer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

const ts = 464613801984000000

func TestLines(t *testing.T) {
	for _, test := range []struct {
		format Format
		want   string
	}{
		{Format{Encoding: Text, PreviousValues: true}, "" +
			"2026-03-01T10:30:00.000Z\t464613801984000000\tput\tk\ta\\x0a\told\n" +
			"2026-03-01T10:30:00.000Z\t464613801984000001\tdelete\tk\t\t\n" +
			"2026-03-01T10:30:00.001Z\t464613801984262144\twatermark\n" +
			"2026-03-01T10:30:00.000Z\t464613801984000000\trewind\tk\t\n"},
		{Format{JSON: true, Encoding: Hex}, `{"type":"put","ts":"464613801984000000","time":"2026-03-01T10:30:00.000Z","key":"6b","value":"610a"}
{"type":"delete","ts":"464613801984000001","time":"2026-03-01T10:30:00.000Z","key":"6b"}
{"type":"watermark","ts":"464613801984262144","time":"2026-03-01T10:30:00.001Z"}
{"type":"rewind","ts":"464613801984000000","time":"2026-03-01T10:30:00.000Z","start":"6b","end":""}
`},
	} {
		var out strings.Builder
		p := New(&out, test.format)
		p.Change(&client.Change{Op: client.Put, CommitTS: ts, Key: []byte("k"), Value: []byte("a\n"), PreviousValue: []byte("old")})
		p.Change(&client.Change{Op: client.Delete, CommitTS: ts + 1, Key: []byte("k")})
		p.Marker("watermark", ts+1<<18)
		p.Rewind([]*fairfeedv1.KeyRange{{Start: []byte("k")}}, ts)
		if err := p.Flush(); err != nil || out.String() != test.want {
			t.Errorf("got %v and\n%s\nwant\n%s", err, &out, test.want)
		}
	}
}

func TestStampFollowsTimestampsInAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var s timeText
	for range 1000 {
		at := ts + random.Uint64N(2000<<18)
		s.set(at)
		if string(s.readable) != notation.Time(at) || string(s.raw) != strconv.FormatUint(at, 10) {
			t.Fatalf("%d printed as %s and %s", at, s.raw, s.readable)
		}
	}
}

func randomBytes(n int) []byte {
	raw := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(raw)
	return raw
}

func TestTextInJSONKeepsEveryByteOfAHugeRow(t *testing.T) {
	var out bytes.Buffer
	value := randomBytes(8 << 20)
	p := New(&out, Format{JSON: true, Encoding: Text})
	p.Change(&client.Change{Op: client.Put, CommitTS: ts, Key: []byte(`"é"`), Value: value})
	if err := p.Flush(); err != nil {
		t.Fatal(err)
	}
	var row struct{ Key, Value string }
	if err := json.Unmarshal(out.Bytes(), &row); err != nil {
		t.Fatal(err)
	}
	if got, err := notation.ParseKey(row.Value); err != nil || !bytes.Equal(got, value) || row.Key != `"é"` {
		t.Errorf("the row changed: key %s, %d bytes, %v", row.Key, len(got), err)
	}
}

func BenchmarkChange(b *testing.B) {
	for name, format := range map[string]Format{"text": {Encoding: Text}, "json": {JSON: true, Encoding: Base64}} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			p := New(io.Discard, format)
			row := &client.Change{Op: client.Put, CommitTS: ts, Key: []byte("orders/0000012345"), Value: randomBytes(200)}
			for b.Loop() {
				row.CommitTS += 1 << 18
				p.Change(row)
			}
		})
	}
}

// watchedFile records its size at each Sync.
type watchedFile struct {
	*os.File
	synced []int64
}

func (f *watchedFile) Sync() error {
	size, err := f.Seek(0, io.SeekCurrent)
	f.synced = append(f.synced, size)
	return err
}

func TestSyncReachesTheDiskOfAFileAndLeavesAPipeAlone(t *testing.T) {
	regular, fileErr := os.Create(filepath.Join(t.TempDir(), "out"))
	reader, pipe, pipeErr := os.Pipe()
	if err := errors.Join(fileErr, pipeErr); err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	go func() { _, _ = io.Copy(io.Discard, reader) }()
	const line = "1970-01-01T00:00:00.000Z\t1\topened\n"
	for file, want := range map[*os.File][]int64{regular: {int64(len(line))}, pipe: nil} {
		out := &watchedFile{File: file}
		p := New(out, Format{Encoding: Text})
		p.Marker("opened", 1)
		if err := errors.Join(p.Sync(t.Context()), file.Close()); err != nil || !slices.Equal(out.synced, want) {
			t.Errorf("%s: synced at %v with %v, want %v", file.Name(), out.synced, err, want)
		}
	}
}

func TestAStuckWriteEndsWithTheProgram(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unread, out := io.Pipe()
		defer unread.Close()
		ctx, stop := context.WithCancel(t.Context())
		time.AfterFunc(time.Minute, stop)
		p := New(out, Format{Encoding: Text})
		p.StopWith(ctx)
		p.Marker("opened", 1)
		if err := p.Sync(ctx); !errors.Is(err, context.Canceled) {
			t.Errorf("Sync: %v", err)
		}
	})
}
