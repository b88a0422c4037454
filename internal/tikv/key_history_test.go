package tikv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func describeVersion(row *Row) string {
	return fmt.Sprintf("%s %d-%d %t %.8s/%d after %.8s/%d", row.Key, row.StartTS, row.CommitTS, row.Delete, row.Value, len(row.Value), row.OldValue, len(row.OldValue))
}

// keepVersions gives the key "k" runs of each kind of record, up to newest, and returns its changes.
func (f *fakeStore) keepVersions(random *rand.Rand, newest uint64) (rows []Row) {
	var previous []byte
	for ts, kind := uint64(2), 0; ts <= newest; ts += 2 {
		if random.IntN(20) == 0 {
			kind = random.IntN(5)
		}
		row := Row{Key: []byte("k"), StartTS: ts - 1, CommitTS: ts, OldValue: previous, Delete: kind == 3}
		record := binary.AppendUvarint([]byte{"PPPDR"[kind]}, row.StartTS)
		switch kind {
		case 0:
			row.Value = fmt.Append(nil, ts)
			record = append(append(record, 'v', byte(len(row.Value))), row.Value...)
		case 1, 2:
			row.Value = fmt.Append(nil, ts, strings.Repeat(".", 300+(kind-1)*9000))
			f.keep(valuesFamily, "k", row.StartTS, string(row.Value))
		}
		if f.keep(recordsFamily, "k", ts, string(record)); record[0] != 'R' {
			rows, previous = append(rows, row), row.Value
		}
	}
	return rows
}

// readKey returns what one call after another has visited, and how many replies that took.
func readKey(t *testing.T, store *Store, from, to uint64, maxBytes int) (got []string, replies int) {
	request, cursor := someHistory, new(KeyCursor)
	request.Span, request.From, request.To, request.Heard = keys.Range{Start: "k", End: keys.Next("k")}, from, to, func() { replies++ }
	for request.From < to {
		last := request.From
		upTo, err := store.KeyHistory(t.Context(), request, cursor, maxBytes, func(row *Row) { got, last = append(got, describeVersion(row)), row.CommitTS })
		if err != nil || upTo < last || replies > 100_000 {
			t.Fatalf("after %d replies it visited %d, and came up to %d: %v", replies, last, upTo, err)
		}
		request.From = upTo
	}
	return got, replies
}

func TestAKeysHistoryComesOldestFirstInPartsOfAnySize(t *testing.T) {
	const newest = 800
	for seed := range uint64(12) {
		fake, random := new(fakeStore), rand.New(rand.NewPCG(seed, 0))
		fake.keep(recordsFamily, "j", 400, "P\x01v\x06before")
		fake.keep(recordsFamily, "k\x00", 400, "P\x01v\x05after")
		from, to := seed%4*random.Uint64N(100), newest+10-random.Uint64N(200)
		var want []string
		for _, row := range fake.keepVersions(random, newest) {
			if from < row.CommitTS && row.CommitTS <= to {
				want = append(want, describeVersion(&row))
			}
		}
		if got, _ := readKey(t, connect(t, fake), from, to, []int{100, 4 << 10, 64 << 10}[seed%3]); !slices.Equal(got, want) {
			t.Errorf("seed %d: got\n%s\nwant\n%s", seed, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	}
}

func TestAKeysHistoryCostsTwoScansOfItsRecords(t *testing.T) {
	const versions, perScan = 2000, 20
	fake := new(fakeStore)
	for ts := range uint64(versions) {
		fake.keep(recordsFamily, "k", ts+1, "P\x01v\x01x")
	}
	if got, replies := readKey(t, connect(t, fake), 0, versions, (perScan+1)*(recordBytes+2)); len(got) != versions || replies > 2*versions/perScan+2 {
		t.Errorf("%d versions took %d replies", len(got), replies)
	}
}

func TestOnlyARefusalOfRawReadsSaysThatVersionsAreHidden(t *testing.T) {
	r := versionReader{HistoryRequest: someHistory}
	for hidden, errs := range map[bool][]error{
		true:  {r.check(status.Error(codes.Unimplemented, ""), nil, nil), r.check(nil, nil, []*kvrpcpb.KvPair{{Error: &kvrpcpb.KeyError{Abort: "InvalidKeyRangeMode"}}})},
		false: {r.check(status.Error(codes.Unavailable, ""), nil, nil), r.check(nil, &errorpb.Error{NotLeader: new(errorpb.NotLeader)}, nil)},
	} {
		for _, err := range errs {
			if err == nil || errors.Is(err, ErrVersionsHidden) != hidden {
				t.Errorf("hidden is not %t after %v", hidden, err)
			}
		}
	}
}
