package cli

import (
	"strings"
	"testing"
)

func TestFromTiCDCPrintsAFileOrNothing(t *testing.T) {
	for config, want := range map[string]string{
		"\ufeff[filter]\r\nrules = ['a.*']": "name: 'n'\ntables:\n  - 'a.*'\n", " \n": "is empty", "[filter]\nrules = 'a.*": "line 2",
		"[filter]\nrules = 'a.*'": "line 2", "bdr-mode = true": "bdr-mode",
	} {
		var out, errs strings.Builder
		status := Run(t.Context(), strings.Fields("from-ticdc -c n --config - --sink-uri mysql://db/"), strings.NewReader(config), &out, &errs)
		if !strings.Contains(out.String()+errs.String(), want) || (status == 0) != (out.Len() > 0) {
			t.Errorf("%q gives %d, %q and %q", config, status, &out, &errs)
		}
	}
}
