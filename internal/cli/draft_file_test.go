package cli

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnExclusionThatYAMLWouldDropIsRefused(t *testing.T) {
	for fields, refused := range map[string]bool{
		"columns:\n  - '*'\n  - ! password": true, "columns:\n- !password": true, "columns: ! password": true, "columns: [é, ü, ! password]": true,
		"columns: ! 'password'": true, "columns: ! [password]": true, "columns: !password\n  - '*'": true, "columns: &a ! password": true,
		"columns:\n- !\n  password": true, "where: ! tenant = 2": true, "prefixes:\n- ! a": true,
		"columns: ['! password', \"!ssn\"] # not this!": false, "columns: id, ! password": false, "where: a != 1": false, "columns: !!str id": false,
	} {
		for _, lineEnd := range []string{"\n", "\r\n", "\r"} {
			_, err := draftSpec("", strings.ReplaceAll("\ufeffname: s\ntables: a.b\n"+fields, "\n", lineEnd))
			if refused != (err != nil) || refused != strings.Contains(fmt.Sprint(err), "as a tag") {
				t.Errorf("%q with %q: got %v", fields, lineEnd, err)
			}
		}
	}
	if _, err := draftSpec("", "name: s\ntables:\n- shop.*\n- ! shop.secrets"); !strings.Contains(fmt.Sprint(err), "line 4") {
		t.Errorf("for a table, got %v", err)
	}
}
