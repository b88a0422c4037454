package row

import (
	"math"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestRowsOfEveryLengthReadBackAsMessages(t *testing.T) {
	for _, length := range []int{0, 1, 60, 125, 126, 127, 128, 16381, 16384, 3 << 20} {
		text := strings.Repeat("x", length)
		r := &Row{
			Table: &fairfeedv1.Table{Id: 300}, PartitionID: 301, Key: []byte("k"), Op: fairfeedv1.Row_UPDATE, StartTS: 5, CommitTS: 1 << 60,
			Values:         []Value{{}, {kind: Int, number: 1 << 63}, {kind: Text, text: []byte(text)}, {kind: Float, number: math.Float64bits(1.5)}},
			PreviousValues: []Value{{kind: Uint}, {kind: Text, text: []byte("\xff")}, {kind: Binary}, {kind: Date}},
		}
		var got, want fairfeedv1.Rows
		one := `rows {table_id: 300 partition_id: 301 key: "k" op: UPDATE start_ts: 5 commit_ts: 0x1000000000000000
			values: [{}, {int: -9223372036854775808}, {text: "` + text + `"}, {float: 1.5}]
			previous_values: [{uint: 0}, {binary: "\xff"}, {binary: ""}, {text: "0000-00-00"}]}`
		if err := prototext.Unmarshal([]byte(one+one), &want); err != nil {
			t.Fatal(err)
		}
		if err := proto.Unmarshal(AppendField(AppendField(nil, 1, r), 1, r), &got); err != nil || !proto.Equal(&got, &want) {
			t.Errorf("with a text of %d bytes: %.500v, %v", length, &got, err)
		}
	}
}
