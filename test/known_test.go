package test

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	expectedFailure = regexp.MustCompile(`KnownIssue\([\w.]+, "([\w-]+)"`)
	indexedBug      = regexp.MustCompile(`\]\(([\w-]+)\.md\)`)
	listedBug       = regexp.MustCompile(`journal/bugs/([\w-]+)\.md\)`)
	namedScenario   = regexp.MustCompile("\\*\\*Scenario\\.\\*\\* `([^`]+)`")
)

func TestKnownIssuesAreThoseThatTestsExpectToFail(t *testing.T) {
	names := func(pattern *regexp.Regexp, text string) (found []string) {
		for _, match := range pattern.FindAllStringSubmatch(text, -1) {
			found = append(found, match[1])
		}
		slices.Sort(found)
		return slices.Compact(found)
	}
	_, all, _ := strings.Cut(readPage(t, "README.md"), "## Known issues")
	_, timed, _ := strings.Cut(all, "### Timing")
	shown := names(expectedFailure, shell{t: t, dir: repository}.ok(`grep -rh --include='*_test.go' KnownIssue .`))
	for _, name := range names(listedBug, timed) {
		named := namedScenario.FindStringSubmatch(readPage(t, "journal/bugs/"+name+".md"))
		if named != nil && readPage(t, named[1]) != "" && !slices.Contains(shown, name) {
			shown = append(shown, name)
		}
	}
	slices.Sort(shown)
	if listed := names(listedBug, all); !slices.Equal(listed, shown) {
		t.Errorf("the README lists\n%v\nand these have an expected failure or, for timing, a scenario:\n%v", listed, shown)
	}
	open, _, _ := strings.Cut(readPage(t, "journal/bugs/README.md"), "## Fixed")
	if listed, indexed := names(listedBug, all), names(indexedBug, open); !slices.Equal(listed, indexed) {
		t.Errorf("the README lists\n%v\nand the journal has these open:\n%v", listed, indexed)
	}
}
