package files

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

var must = sinktest.Must

type fixture struct {
	*testing.T
	env  destination.Environment
	sink *files
}

func newFixture(t *testing.T, params string) fixture {
	return fixture{t, sinktest.Environment(t, nil), sinktest.Parse(t, Parse, "file:orders?key-format=text&value-format=text&"+params).(*files)}
}

func (f fixture) open(session uint64) *writer {
	return sinktest.Open(f, f.sink, f.env, sinktest.Part(session)).(*writer)
}

func (f fixture) expectFiles(want ...string) {
	f.Helper()
	paths, _ := filepath.Glob(filepath.Join(f.env.FileDir, "orders/part-0/*/[^_]*"))
	var got []string
	for _, path := range paths {
		got = append(got, strings.TrimLeft(filepath.Base(path), "0"))
	}
	if !slices.Equal(got, want) {
		f.Errorf("the files are %q, want %q", got, want)
	}
}

func at(position string) destination.Checkpoint {
	return destination.Checkpoint{Position: []byte(position)}
}

var fillsAFile = "k=" + strings.Repeat("x", 1024)

func TestOneWriterWinsEachMarker(t *testing.T) {
	f := newFixture(t, "file-size=1KiB")
	first, second := f.open(1), f.open(2)
	must(t, first.Write(sinktest.Changes(fillsAFile, "k=2")), first.Flush(at("first")))
	must(t, second.Write(sinktest.Changes("k=1")))
	sinktest.Fails(t, second.Flush(at("second")), "another writer has added marker 1")
	f.expectFiles("1-1-00000.ndjson", "1-1-00001.ndjson", "1.json")
	if got := string(f.open(3).Last().Position); got != "first" {
		t.Errorf("the next writer resumes from %q", got)
	}
}

func TestADeadWritersFilesAreSwept(t *testing.T) {
	f := newFixture(t, "file-size=1KiB")
	dead := f.open(1)
	must(t, dead.Write(sinktest.Changes(fillsAFile, "k=unfinished")), dead.finishing.Wait())
	next := f.open(2)
	must(t, next.Write(sinktest.Changes("k=1")), next.Flush(at("1")))
	f.expectFiles("1-2-00000.ndjson", "1.json")

	must(t, next.Write(sinktest.Changes(fillsAFile, "k=unfinished")), next.finishing.Wait())
	next.Close()
	f.expectFiles("1-2-00000.ndjson", "1.json")
}

func TestAFileThatCannotBeMadeIsAnError(t *testing.T) {
	f := newFixture(t, "")
	w := f.open(1)
	must(t, os.WriteFile(filepath.Join(f.env.FileDir, "orders", "part-0"), nil, 0o600))
	sinktest.Fails(t, w.Write(sinktest.Changes("k=1")), "orders")
	w.Close()
}

func TestAnIdleSinkWritesAMarkerAMinute(t *testing.T) {
	f := newFixture(t, "")
	w := f.open(1)
	flushAt := func(seconds int) {
		ts := tso.Add(1<<40, time.Duration(seconds)*time.Second)
		must(t, w.Flush(destination.Checkpoint{ResumeTS: ts, Watermark: ts}))
	}
	for second := range 100 {
		flushAt(second)
	}
	f.expectFiles("1.json", "2.json")
	must(t, w.Write(sinktest.Changes("k=1")))
	flushAt(100)
	w.Begin(2)
	flushAt(101)
	must(t, w.Flush(at("a snapshot has begun")))
	f.expectFiles("1.json", "2.json", "3-1-00000.ndjson", "3.json", "4.json", "5.json")
}

func TestAPlaceThatIsEmptiedIsAnother(t *testing.T) {
	f := newFixture(t, "")
	w := f.open(1)
	if again := f.open(2).Identity(); again != w.Identity() {
		t.Errorf("%v became %v", w.Identity(), again)
	}
	must(t, w.Flush(at("1")), os.RemoveAll(filepath.Join(f.env.FileDir, "orders")))
	sinktest.Fails(t, w.Flush(at("2")), "_fairfeed-place is missing")
	if found := f.open(3).Identity(); found == w.Identity() {
		t.Errorf("the new folder is still %v", found)
	}
}

func TestARefusedRowLeavesTheFileWhole(t *testing.T) {
	for _, format := range []string{ndjsonFormat, parquetFormat} {
		f, part := newFixture(t, "format="+format), sinktest.Part(1)
		refused := sinktest.PassRefused(&part)
		w := sinktest.Open(t, f.sink, f.env, part)
		must(t, w.Write(sinktest.Changes("a=1", "b=\xff", "c=3")), w.Flush(at("1")))
		if files := f.open(2).found.Files; files[0].Rows != 2 || !slices.Equal(refused(), []string{"b"}) {
			t.Errorf("%s: the marker lists %v, and %q were refused", format, files, refused())
		}
	}
}

// crawling is a place that times out on any file above a size.
type crawling struct {
	place
	mostBytes int64
}

func (c crawling) Begin(name string) (upload, error) {
	file, err := c.place.Begin(name)
	return crawlingFile{file.(*localFile), c.mostBytes}, err
}

type crawlingFile struct {
	*localFile
	mostBytes int64
}

func (f crawlingFile) Finish(ctx context.Context) error {
	if size, _ := f.Seek(0, io.SeekCurrent); size > f.mostBytes {
		f.Abandon()
		return context.DeadlineExceeded
	}
	return f.localFile.Finish(ctx)
}

func TestAFileThatTimesOutIsTriedSmaller(t *testing.T) {
	f, part := newFixture(t, ""), sinktest.Part(1)
	rows := sinktest.Changes(slices.Repeat([]string{fillsAFile}, 100)...)
	try := func() error {
		w := sinktest.Open(t, f.sink, f.env, part).(*writer)
		defer w.Close()
		w.chain.place = crawling{w.chain.place, 60 << 10}
		return cmp.Or(w.Write(rows), w.Flush(at("1")))
	}
	sinktest.Fails(t, try(), "deadline")
	must(t, try())
}

func TestAMarkerThatMayHaveLandedKeepsItsFiles(t *testing.T) {
	f := newFixture(t, "")
	w := f.open(1)
	w.chain.place = intercepted{w.chain.place, func(create func() error) error { return errors.Join(create(), errors.New("the reply was lost")) }}
	must(t, w.Write(sinktest.Changes("k=1")))
	sinktest.Fails(t, w.Flush(at("1")), "the reply was lost")
	w.Close()
	f.expectFiles("1-1-00000.ndjson", "1.json")
}

func TestTheLastMarkerIsFoundAcrossFolders(t *testing.T) {
	f := newFixture(t, "file-size=1KiB")
	w := f.open(1)
	w.beginMarker(markersPerFolder - 1)
	must(t, w.Flush(at("last")), w.Write(sinktest.Changes(fillsAFile)), w.finishing.Wait())
	next := f.open(2)
	must(t, next.Flush(at("next")))
	if got := string(next.Last().Position) + " " + string(f.open(3).Last().Position); got != "last next" {
		t.Errorf("the writers resumed from %q", got)
	}
	f.expectFiles("999.json", "1000.json")
}

func TestOnlyItsOwnMarkersAreContinued(t *testing.T) {
	f := newFixture(t, "")
	must(t, f.open(1).Flush(at("1")), sinktest.Check(t, f.sink, f.env, sinktest.Source))
	sinktest.Stops(t, sinktest.Check(t, f.sink, f.env, destination.Source{Name: "orders"}), `another subscription, which is or was named "orders"`)
	openWith := func(text string) error {
		must(t, os.WriteFile(filepath.Join(f.env.FileDir, "orders/part-0/000000000/000000000002.json"), []byte(text), 0o600))
		_, err := f.sink.Open(t.Context(), f.env, sinktest.Part(2))
		return err
	}
	sinktest.Stops(t, openWith(`{"version":3}`), "has version 3")
	sinktest.Fails(t, openWith(`{"version":1,"seq`), "is damaged")
}

// careless is a place that lets a file be created twice.
type careless struct{ place }

func (c careless) Create(ctx context.Context, name string, data []byte) error {
	if err := c.place.Create(ctx, name, data); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func TestCheckRefusesAStoreThatCannotFence(t *testing.T) {
	f := newFixture(t, "")
	connect := f.sink.connect
	f.sink.connect = func(env destination.Environment) (place, error) {
		s, err := connect(env)
		return careless{s}, err
	}
	sinktest.Fails(t, sinktest.Check(t, f.sink, f.env, sinktest.Source), "ignores If-None-Match")
}

func TestFilesStayInTheOperatorsDirectory(t *testing.T) {
	env, outside := sinktest.Environment(t, nil), t.TempDir()
	must(t, os.Symlink(outside, filepath.Join(env.FileDir, "link")))
	check := func(uri string) error { return sinktest.Check(t, sinktest.Parse(t, Parse, uri), env, sinktest.Source) }
	for _, uri := range []string{"file:a", "file://a/b", "file:a/../b/", "file://" + env.FileDir + "/c", "file://" + env.FileDir} {
		must(t, check(uri))
	}
	sibling := filepath.Base(outside)
	for _, uri := range []string{"file:../" + sibling, "file:a/%2e%2e/%2e%2e/" + sibling, "file://" + outside} {
		sinktest.Fails(t, check(uri), "outside")
	}
	sinktest.Fails(t, check("file:link/a"), "escapes")
	if written, _ := os.ReadDir(outside); len(written) > 0 {
		t.Errorf("%v was written outside", written)
	}
	env.FileDir = ""
	sinktest.Fails(t, check("file:a"), "without --sink-dir")
}

func TestParquetKeepsEveryRowAcrossRowGroups(t *testing.T) {
	f := newFixture(t, "format=parquet&file-size=20MiB")
	var texts, got []string
	for i := range 3000 {
		texts = append(texts, fmt.Sprintf("k%d=%s", i, strings.Repeat("x", i*20)), fmt.Sprint("deleted", i))
	}
	w := f.open(1)
	must(t, w.Write(sinktest.Changes(texts...)), w.Flush(at("1")))
	for _, file := range f.open(2).found.Files {
		rows, err := parquet.ReadFile[struct {
			Key   string  `parquet:"key"`
			Value *string `parquet:"value"`
		}](filepath.Join(f.env.FileDir, "orders", file.Path))
		must(t, err)
		for _, row := range rows {
			if row.Value != nil {
				row.Key += "=" + *row.Value
			}
			got = append(got, row.Key)
		}
	}
	if !slices.Equal(got, texts) {
		t.Errorf("%d rows came back of %d, or they differ", len(got), len(texts))
	}
}

func TestParquetKeepsNullsInAnyPattern(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var texts []string
		for i, length := range rapid.SliceOf(rapid.IntRange(0, 70)).Draw(t, "runs") {
			texts = append(texts, slices.Repeat([]string{[]string{"k", "k=1"}[i%2]}, length)...)
		}
		var file bytes.Buffer
		format := rapid.SampledFrom([]encoding.Format{encoding.Bytes, encoding.Text, encoding.JSON}).Draw(t, "format")
		w := newParquetWriter(encoding.New(encoding.Options{Values: format}, sinktest.Source), codecs[""])
		w.begin(&file)
		var err error
		for c := range sinktest.Changes(texts...) {
			err = errors.Join(err, w.write(&c))
		}
		if err := errors.Join(err, w.end()); err != nil {
			t.Fatal(err)
		}
		rows := make([]parquet.Row, len(texts))
		if n, err := parquet.NewGenericReader[any](bytes.NewReader(file.Bytes())).ReadRows(rows); n != len(texts) {
			t.Fatalf("read %d rows of %d: %v", n, len(texts), err)
		}
		for i, row := range rows {
			if value := row[valueColumn]; value.IsNull() != (texts[i] == "k") {
				t.Fatalf("row %d was %s, and has the value %+v", i, texts[i], value)
			}
		}
	})
}

// BenchmarkParquet writes values of 100 random bytes.
func BenchmarkParquet(b *testing.B) {
	noise := make([]byte, 1<<20)
	_, _ = rand.Read(noise)
	w := newParquetWriter(encoding.New(encoding.Options{}, sinktest.Source), codecs[""])
	w.begin(io.Discard)
	for i := 0; b.Loop(); i++ {
		value := noise[i*100%(len(noise)-100):][:100]
		_ = w.write(&change.Change{Key: value[:10], Value: value, CommitTS: uint64(i) << 10, Op: fairfeedv1.Change_PUT})
	}
}
