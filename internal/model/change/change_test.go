package change

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// randomChanges has fields on both sides of each step in the width of a length.
func randomChanges(random *rand.Rand, n int) (changes []Change, encoded []byte) {
	field := func(least int) []byte {
		sizes := []int{0, 1, 100, 127, 128, 16383, 16384}[least:]
		return bytes.Repeat([]byte{byte(random.Uint32())}, sizes[random.IntN(len(sizes))])
	}
	for range n {
		c := Change{Key: field(1), Value: field(0), PreviousValue: field(0), CommitTS: random.Uint64(), Op: 1 + fairfeedv1.Change_Op(random.IntN(3))}
		if c.Op != fairfeedv1.Change_SNAPSHOT {
			c.StartTS = random.Uint64()
		}
		changes, encoded = append(changes, c), Append(encoded, &c)
	}
	return changes, encoded
}

func equal(a, b Change) bool {
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && bytes.Equal(a.PreviousValue, b.PreviousValue) &&
		a.StartTS == b.StartTS && a.CommitTS == b.CommitTS && a.Op == b.Op
}

func TestEncodingIsTheGeneratedCodes(t *testing.T) {
	changes, encoded := randomChanges(rand.New(rand.NewPCG(1, 1)), 300)
	var message fairfeedv1.Changes
	for _, c := range changes {
		message.Changes = append(message.Changes, &fairfeedv1.Change{Key: c.Key, StartTs: c.StartTS, CommitTs: c.CommitTS, Op: c.Op, Value: c.Value, PreviousValue: c.PreviousValue})
	}
	if generated, err := proto.Marshal(&message); err != nil || !bytes.Equal(generated, encoded) {
		t.Errorf("the generated code writes other bytes (error: %v)", err)
	}
	if !slices.EqualFunc(slices.Collect(All(encoded)), changes, equal) {
		t.Error("the changes do not decode to themselves")
	}
}

func TestEmptyKey(t *testing.T) {
	want := Change{CommitTS: 1, Op: fairfeedv1.Change_DELETE}
	encoded := Append(nil, &want)
	if got := (Change{Value: []byte("stale")}); Next(encoded, &got) != len(encoded) || !equal(got, want) {
		t.Errorf("decoded %+v, want %+v", got, want)
	}
}

func TestTruncatedChangeIsInvalid(t *testing.T) {
	encoded := Append(nil, &Change{Key: []byte("key"), Value: make([]byte, 200), CommitTS: 1})
	for size := range encoded {
		if n := Next(encoded[:size], new(Change)); n != 0 {
			t.Errorf("the first %d of %d bytes decode as a change of %d", size, len(encoded), n)
		}
	}
}

func TestCut(t *testing.T) {
	one := Append(nil, &Change{Key: []byte("key"), CommitTS: 1})
	encoded := bytes.Repeat(one, 5)
	for _, c := range []struct{ maxChanges, maxBytes, want int }{
		{9, 9 * len(one), 5},
		{2, 9 * len(one), 2},
		{9, 3 * len(one), 3},
		{9, 3*len(one) - 1, 2},
		{9, 1, 1},
	} {
		head, rest, n := Cut(encoded, c.maxChanges, c.maxBytes)
		if n != c.want || len(head) != n*len(one) || cap(head) != len(head) || len(head)+len(rest) != len(encoded) {
			t.Errorf("%+v: cut %d changes, into %d and %d bytes", c, n, len(head), len(rest))
		}
	}
}

// Each of five changes is dropped, kept or stripped of its previous value, in every combination.
func TestFilter(t *testing.T) {
	const drop, strip = 0, 1
	for combination := range 3 * 3 * 3 * 3 * 3 {
		var encoded, want []byte
		for i, rest := 0, combination; i < 5; i, rest = i+1, rest/3 {
			c := Change{Key: []byte{byte(i)}, PreviousValue: []byte("old"), CommitTS: uint64(rest % 3)}
			encoded = Append(encoded, &c)
			if c.CommitTS == strip {
				c.PreviousValue = nil
			}
			if c.CommitTS != drop {
				want = Append(want, &c)
			}
		}
		before := slices.Clone(encoded)
		got := Filter(encoded, func(c *Change) bool {
			if c.CommitTS == strip {
				c.PreviousValue = nil
			}
			return c.CommitTS != drop
		})
		if !bytes.Equal(got, want) || !bytes.Equal(encoded, before) {
			t.Fatalf("combination %d: kept %q, want %q, and left its input as %q", combination, got, want, encoded)
		}
	}
}

func FuzzNext(f *testing.F) {
	f.Add(Append(nil, &Change{Key: []byte("k"), Value: make([]byte, 130), PreviousValue: []byte("p"), CommitTS: 9, Op: fairfeedv1.Change_PUT}))
	f.Add([]byte("\x0a\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var c, again Change
		n := Next(data, &c)
		head, _, _ := Cut(data, 1, 0)
		if n == 0 {
			return
		}
		if n != len(head) || !bytes.Equal(Key(data), c.Key) {
			t.Fatalf("Next reads %d bytes with key %q; Cut reads %d and Key %q", n, c.Key, len(head), Key(data))
		}
		if encoded := Append(nil, &c); Next(encoded, &again) != len(encoded) || !equal(c, again) {
			t.Fatalf("%+v came back as %+v", c, again)
		}
	})
}

func TestWithoutValuesKeepsAllElse(t *testing.T) {
	var whole, want []byte
	for i := range 81 {
		c := Change{Key: make([]byte, i/27*100), StartTS: uint64(i % 3), CommitTS: uint64(i), Op: fairfeedv1.Change_Op(1 + i%2)}
		want = Append(want, &c)
		c.Value, c.PreviousValue, c.PreviousEmpty = make([]byte, i/3%3*100), make([]byte, i/9%3%2*7), i/9%3 == 2
		if whole = Append(whole, &c); !bytes.Equal(WithoutValues(whole), want) {
			t.Fatalf("it is wrong after %+v", c)
		}
	}
}

func BenchmarkWithoutValues(b *testing.B) {
	const changes = 500
	var encoded []byte
	for range changes {
		encoded = Append(encoded, &Change{Key: make([]byte, 19), Value: make([]byte, 150), StartTS: 1, CommitTS: 2})
	}
	for b.Loop() {
		WithoutValues(encoded)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*changes), "ns/change")
}

// A page has left the processor's caches by the time that it is sent.
func BenchmarkCutAndDecodeColdRows(b *testing.B) {
	for _, valueBytes := range []int{100, 1000} {
		b.Run(fmt.Sprint(valueBytes), func(b *testing.B) {
			rows := 200 << 20 / valueBytes
			encoded := bytes.Repeat(Append(nil, &Change{Key: make([]byte, 19), Value: make([]byte, valueBytes)}), rows)
			for b.Loop() {
				var c Change
				value := make([]byte, valueBytes)
				for rest := encoded; len(rest) > 0; {
					var head []byte
					for head, rest, _ = Cut(rest, rows, 256<<10); len(head) > 0; {
						head = head[Next(head, &c):]
						copy(value, c.Value)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
		})
	}
}
