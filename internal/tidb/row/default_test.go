package row

import (
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestAnAddedColumnHasTheValueThatOldRowsDecodeTo(t *testing.T) {
	add := func(column *fairfeedv1.Column) error {
		return SetAddedValues(&fairfeedv1.TableChange{Before: new(fairfeedv1.Table), After: &fairfeedv1.Table{Columns: []*fairfeedv1.Column{column}}})
	}
	required := &fairfeedv1.Column{Id: 1, Type: fairfeedv1.Column_DECIMAL, Scale: new(uint32(2))}
	if err := add(required); err != nil || required.AddedValue.GetText() != "0.00" {
		t.Errorf("a DECIMAL with no default has %v, %v", required.AddedValue, err)
	}
	err := add(&fairfeedv1.Column{Id: 1, Name: "due", Type: fairfeedv1.Column_DATE, OriginalDefault: new("soon")})
	if err == nil || !strings.Contains(err.Error(), `column "due"`) {
		t.Errorf("a default that is no date gives %v", err)
	}
}

func TestADefaultMayNameAMemberInOtherWays(t *testing.T) {
	for text, want := range map[string]string{"NEW ": "new", "2": "old", "1": "1", "4": "NULL", "other": "NULL"} {
		_, got := Describe(&fairfeedv1.Column{Type: fairfeedv1.Column_ENUM, Members: []string{"new", "old", "1"}, Collation: "utf8mb4_general_ci", OriginalDefault: &text})
		if got.String() != want {
			t.Errorf("the default %q gives %s, want %s", text, got, want)
		}
	}
}
