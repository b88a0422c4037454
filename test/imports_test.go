package test

import (
	"slices"
	"strings"
	"testing"
)

const module = "github.com/fairfeed/fairfeed/"

// adminFolder counts as a folder of its own, since the rest of front must know nothing of the store or the catalog.
const adminFolder = "internal/front/admin"

// mayImport says which folders the code of each folder may import, besides itself, api, model and base.
var mayImport = map[string][]string{
	"api":               nil,
	"internal/base":     nil,
	"internal/model":    nil,
	"internal/tikv":     nil,
	"internal/tidb":     nil,
	"internal/merge":    nil,
	"internal/schedule": nil,
	"internal/pipeline": {"internal/merge", "internal/tidb"},
	"client":            {"internal/merge", "internal/pipeline", "internal/tidb"},
	"examples":          {"client"},
	"internal/capture":  {"internal/tikv", "internal/schedule"},
	"internal/control":  {"internal/tikv", "internal/tidb", "internal/schedule"},
	"internal/deliver":  {"internal/tikv", "internal/tidb", "internal/schedule", "internal/capture", "internal/control"},
	"internal/front":    nil,
	adminFolder:         {"internal/front", "internal/tikv", "internal/tidb", "internal/control"},
	"internal/gateway":  {"client", "internal/front", "internal/pipeline"},
	"internal/sink":     {"client", "internal/merge", "internal/pipeline", "internal/tidb"},
}

// The packages that assemble the others may import any of them.
var assemblers = []string{"cmd", "internal/check", "internal/cli", "internal/puller"}

func TestFoldersImportOnlyWhatLiesBelowThem(t *testing.T) {
	for importer, imports := range listImports(t, ".Imports") {
		folder := folderOf(importer)
		if inLab(importer) || folder == "test" || slices.Contains(assemblers, folder) {
			continue
		}
		allowed, known := mayImport[folder]
		if !known {
			t.Errorf("%s is in no folder of the architecture", importer)
		}
		allowed = append(allowed, folder, "api", "internal/model", "internal/base")
		for _, imported := range imports {
			if strings.HasPrefix(imported, module) && !slices.Contains(allowed, folderOf(imported)) {
				t.Errorf("%s imports %s", importer, imported)
			}
			if strings.Contains(imported, "/kvproto/") && folder != "internal/tikv" {
				t.Errorf("%s speaks the store's protocol: it imports %s", importer, imported)
			}
		}
	}
}

func TestTheQueueReadsNoClock(t *testing.T) {
	calls := shell{t: t, dir: repository}.ok(`! grep -rnE 'time\.(Now|Since|Until|After|Sleep|Tick|New)' --include='*.go' --exclude='*_test.go' internal/schedule/queue`)
	if calls != "" {
		t.Error(calls)
	}
}

// The lab's verdicts are worth something only while it and the product meet at public interfaces.
func TestProductAndLabStayApart(t *testing.T) {
	for importer, imports := range listImports(t, ".Imports", ".TestImports", ".XTestImports") {
		for _, imported := range imports {
			switch {
			case inLab(importer) && strings.HasPrefix(imported, module+"internal/"):
				t.Errorf("the lab's %s imports the product's %s", importer, imported)
			case !inLab(importer) && folderOf(importer) != "test" && inLab(imported):
				t.Errorf("the product's %s imports the lab's %s", importer, imported)
			}
		}
	}
}

// listImports returns those fields of `go list` for every package of the module.
func listImports(t *testing.T, fields ...string) map[string][]string {
	template := "{{.ImportPath}}"
	for _, field := range fields {
		template += " {{join " + field + ` " "}}`
	}
	listing := shell{t: t, dir: repository}.ok("go list -f '" + template + "' ./...")
	if !strings.Contains(listing, module+"lab/") || !strings.Contains(listing, module+"internal/") {
		t.Fatalf("the listing lacks the lab or the product:\n%s", listing)
	}
	imports := map[string][]string{}
	for line := range strings.Lines(listing) {
		paths := strings.Fields(line)
		imports[paths[0]] = paths[1:]
	}
	return imports
}

// folderOf returns the top folder of a package, or the one below internal.
func folderOf(path string) string {
	if path == module+adminFolder {
		return adminFolder
	}
	top, rest, _ := strings.Cut(strings.TrimPrefix(path, module), "/")
	if top != "internal" {
		return top
	}
	second, _, _ := strings.Cut(rest, "/")
	return top + "/" + second
}

func inLab(path string) bool {
	return strings.HasPrefix(path+"/", module+"lab/") || path == module+"cmd/fairfeed-lab"
}
