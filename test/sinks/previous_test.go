package sinks

import (
	"reflect"
	"testing"
)

func TestAPutOverAnEmptyValueIsAnUpdate(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{
		"pullers.flags=[]", "subscriptions=[]", "store.data=[{range: [0, 100], rows_per_shard: 2, value_bytes: [[0, 0.5], [5, 0.5]]}]", "writes.0.delete_share=0.3",
	})
	files, starts := directory{r.fileDir}, []string{"exact", "rolling", "no"}
	for _, start := range starts {
		r.run("subscription", "create", start, "--prefix", "k", "--previous-values", "--snapshot="+start, "--sink", files.uri(start, quickFiles+"&protocol=debezium"))
	}
	r.awaitDelivery(starts...)
	for _, start := range starts {
		r.run("subscription", "resume", start) // The next writer has not seen the snapshot.
		r.await("inserts, and puts over empty values", func() bool {
			values, inserts, overEmpty := map[string][]byte{}, 0, 0
			for _, d := range files.deliveries(start) {
				for _, row := range d.rows {
					if want, known := values[string(row.key)]; known && row.op != "snapshot" {
						if !reflect.DeepEqual(row.previous, want) {
							t.Fatalf("%s: the %s of %s has the previous value %#v, want %#v", start, row.op, row.key, row.previous, want)
						}
						if want == nil {
							inserts++
						} else if len(want) == 0 {
							overEmpty++
						}
					}
					values[string(row.key)] = row.value
				}
			}
			return min(inserts, overEmpty) > 800
		})
	}
}
