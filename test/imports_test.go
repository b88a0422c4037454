package test

import (
	"strings"
	"testing"
)

const module = "github.com/fairfeed/fairfeed/"

// The lab's verdicts are worth something only while it and the product meet at public interfaces.
func TestProductAndLabStayApart(t *testing.T) {
	listing := shell{t: t, dir: repository}.ok(`go list -f '{{.ImportPath}} {{join .Imports " "}} {{join .TestImports " "}} {{join .XTestImports " "}}' ./...`)
	if !strings.Contains(listing, module+"lab/") || !strings.Contains(listing, module+"internal/") {
		t.Fatalf("the listing lacks the lab or the product:\n%s", listing)
	}
	for line := range strings.Lines(listing) {
		paths := strings.Fields(line)
		importer := paths[0]
		for _, imported := range paths[1:] {
			switch {
			case inLab(importer) && strings.HasPrefix(imported, module+"internal/"):
				t.Errorf("the lab's %s imports the product's %s", importer, imported)
			case !inLab(importer) && !strings.HasPrefix(importer+"/", module+"test/") && inLab(imported):
				t.Errorf("the product's %s imports the lab's %s", importer, imported)
			}
		}
	}
}

func inLab(path string) bool {
	return strings.HasPrefix(path+"/", module+"lab/") || path == module+"cmd/fairfeed-lab"
}
