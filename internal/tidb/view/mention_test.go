package view

import (
	"strings"
	"testing"
)

func TestAStringHidesNoNameOfAnExpression(t *testing.T) {
	names := map[string]string{"api-key": "api-key", "ssn": "ssn"}
	for expression, want := range map[string]string{
		`concat('~', ~api-key~, '~')`:      "api-key",
		`concat("~", ssn, "~")`:            "ssn",
		`concat('it''s ~', ~API-key~)`:     "api-key",
		`concat('it\'s ~', ~api-key~, '')`: "api-key",
		`concat('~\', ~api-key~, '')`:      "api-key",
		`concat(~it's~, ~api-key~, '')`:    "api-key",
		`concat(~api~, '-', ~old ssn~)`:    "",
	} {
		if got := mentioned(strings.ReplaceAll(expression, "~", "`"), names); got != want {
			t.Errorf("%s mentions %q, want %q", expression, got, want)
		}
	}
}
