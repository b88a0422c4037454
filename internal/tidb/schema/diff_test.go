package schema

import (
	"slices"
	"testing"
)

func TestADiffNamesEveryDefinitionThatItsStepWrote(t *testing.T) {
	key := definitionKey
	for diff, want := range map[string][]string{
		// This one is from a real cluster, in github.com/pingcap/tiflash/issues/8578.
		`{"version":259,"type":31,"schema_id":2,"table_id":295,"old_table_id":0,"old_schema_id":0,"regenerate_schema_map":false,"affected_options":null}`: {key(2, 295)},

		`{"type":11,"schema_id":2,"table_id":8,"old_table_id":7}`:                                  {key(2, 7), key(2, 8)},
		`{"type":14,"schema_id":3,"table_id":7,"old_schema_id":2}`:                                 {key(2, 7), key(3, 7)},
		`{"type":47,"schema_id":2,"table_id":7,"affected_options":[{"schema_id":2,"table_id":8}]}`: {key(2, 7), key(2, 8)},
		`{"type":2,"schema_id":2}`: nil,
		`{"type":5,"schema_id":2,"table_id":7,"regenerate_schema_map":true}`: nil,
		`{"table_id":"seven"}`: nil,
	} {
		if got := ParseDiff([]byte(diff)).Keys; !slices.Equal(got, want) {
			t.Errorf("%s names %q", diff, got)
		}
	}
	if p, _ := parseKey([]byte(key(2, 295))); p != (place{2, 295}) || plainKey("NextGlobalID") != string(lastIDKey) {
		t.Error("the keys are not spelt as the definitions' are")
	}
}
