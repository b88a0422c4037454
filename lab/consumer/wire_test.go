package consumer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/check"
)

func describeChange(c client.Change) string {
	return fmt.Sprintf("%q %q %d %d %d", c.Key, c.Value, c.StartTS, c.CommitTS, c.Op)
}

// generatedRows is the oracle: the rows of a response as generated code reads them.
func generatedRows(response *fairfeedv1.SubscribeResponse) (rows []string) {
	for _, c := range response.GetChanges().GetChanges() {
		rows = append(rows, describeChange(client.Change{Key: c.Key, Value: c.Value, StartTS: c.StartTs, CommitTS: c.CommitTs, Op: c.Op}))
	}
	for _, row := range response.GetRows().GetRows() {
		cells := check.NewCells().Begin(len(row.Values), row.Op, row.TableId, row.PartitionId)
		for _, value := range row.Values {
			switch v := value.Value.(type) {
			case nil:
				cells = cells.Null()
			case *fairfeedv1.Value_Int:
				cells = cells.Int(v.Int)
			case *fairfeedv1.Value_Uint:
				cells = cells.Uint(v.Uint)
			case *fairfeedv1.Value_Double:
				cells = cells.Double(v.Double)
			case *fairfeedv1.Value_Text:
				cells = cells.Text([]byte(v.Text))
			default:
				cells = cells.Other()
			}
		}
		rows = append(rows, describeChange(client.Change{Key: row.Key, Value: cells, StartTS: row.StartTs, CommitTS: row.CommitTs, Op: changeOp(row.Op)}))
	}
	return rows
}

func sampleResponses(rows int) (raw, typed []byte) {
	change := &fairfeedv1.Change{Key: []byte("k0042.007"), CommitTs: 9, StartTs: 8, Op: client.Put, Value: make([]byte, 150)}
	row := &fairfeedv1.Row{TableId: 100, PartitionId: 300, Key: []byte("t"), Op: fairfeedv1.Row_UPDATE, StartTs: 8, CommitTs: 9, Values: []*fairfeedv1.Value{
		{Value: &fairfeedv1.Value_Int{Int: -70000}}, {Value: &fairfeedv1.Value_Uint{Uint: 1 << 20}}, {}, {Value: &fairfeedv1.Value_Float{Float: 1}},
		{Value: &fairfeedv1.Value_Text{Text: "12.50"}}, {Value: &fairfeedv1.Value_Binary{Binary: []byte{1}}}, {Value: &fairfeedv1.Value_Double{Double: 0.5}},
		{Value: &fairfeedv1.Value_Text{Text: strings.Repeat("n", 130)}},
	}}
	raw, _ = proto.Marshal(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Changes{
		Changes: &fairfeedv1.Changes{Changes: slices.Repeat([]*fairfeedv1.Change{change}, rows)},
	}})
	typed, _ = proto.Marshal(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Rows{
		Rows: &fairfeedv1.Rows{Rows: slices.Repeat([]*fairfeedv1.Row{row}, rows)},
	}})
	return raw, typed
}

func TestEncodedRowsAreReadAsGeneratedCodeReadsThem(t *testing.T) {
	raw, typed := sampleResponses(2)
	random := rand.New(rand.NewPCG(1, 0))
	for _, sample := range [][]byte{raw, typed, slices.Concat(typed, typed), slices.Concat(typed, raw)} {
		for round := range 5000 {
			encoded := slices.Clone(sample)
			for range round % 3 {
				encoded[random.IntN(len(encoded))] = byte(random.IntN(256))
			}
			var generated fairfeedv1.SubscribeResponse
			var plain plainResponse
			var got []string
			want, err := proto.Unmarshal(encoded, &generated), plain.decode(encoded)
			if err == nil && plain.changes != nil {
				for c := range plain.changes {
					got = append(got, describeChange(c))
				}
			}
			switch refused := err != nil || len(got) > 0 && strings.Contains(got[len(got)-1], "not valid protobuf"); {
			case want != nil && strings.Contains(want.Error(), "UTF-8"): // The checker compares each text with the truth, which is ASCII.
			case refused != (want != nil) || !refused && !slices.Equal(got, generatedRows(&generated)):
				t.Fatalf("%x: got %v (%v), want %v (%v)", encoded, got, err, generatedRows(&generated), want)
			}
		}
	}
}

// BenchmarkPlainRows gives what a plain consumer pays to read a row.
func BenchmarkPlainRows(b *testing.B) {
	const rows = 500
	raw, typed := sampleResponses(rows)
	for name, encoded := range map[string][]byte{"raw": raw, "typed": typed} {
		for way, read := range map[string]func(){
			"generated": func() { _ = proto.Unmarshal(encoded, new(fairfeedv1.SubscribeResponse)) },
			"encoded":   func() { rowsIn(slices.Clone(encoded))(func(client.Change) bool { return true }) },
		} {
			b.Run(name+"/"+way, func(b *testing.B) {
				for b.Loop() {
					read()
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*rows), "ns/row")
			})
		}
	}
}
