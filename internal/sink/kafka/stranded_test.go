package kafka

import (
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestTheFormerKeyOfASkippedUpdateGoesAtItsRowsNextChange(t *testing.T) {
	huge := strings.Repeat("h", 30_000)
	skipped := edit(5, 1, "1=a", "2="+huge)
	for name, test := range map[string]struct {
		transactions [][]change.Change
		want         []string
	}{
		"mended":        {[][]change.Change{{skipped}, {edit(5, 1, "2="+huge, "2=b")}}, []string{"DELETE t 1=", "INSERT t 2=b"}},
		"deleted":       {[][]change.Change{{skipped}, {edit(5, 1, "2="+huge, "")}}, []string{"DELETE t 1="}},
		"skipped again": {[][]change.Change{{skipped}, {edit(5, 1, "2="+huge, "3="+huge)}, {edit(5, 1, "3="+huge, "")}}, []string{"DELETE t 1="}},
		"a bad key":     {[][]change.Change{{edit(5, 1, "1=a", "\xe9=a")}, {edit(5, 1, "\xe9=a", "2=a")}}, []string{"DELETE t 1=a", "INSERT t 2=a"}},
		"taken later":   {[][]change.Change{{skipped}, {edit(5, 2, "", "1=c")}, {edit(5, 1, "2="+huge, "")}}, []string{"INSERT t 1=c", "DELETE t 2="}},
		"taken at once": {[][]change.Change{{edit(5, 0, "", "1=c"), skipped}, {edit(5, 1, "2="+huge, "")}}, []string{"INSERT t 1=c", "DELETE t 2="}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, changes := range append([][]change.Change{{edit(5, 1, "", "1=a")}}, test.transactions...) {
				w := f.openTables("all?max-message-bytes=20000", func(part *destination.Part) { sinktest.PassRefused(part) })
				must(t, w.list(newDefinition(5, "t")), w.deliver(changes...))
			}
			f.expectMessages("all", append([]string{"INSERT t 1=a"}, test.want...)...)
		})
	}
}
