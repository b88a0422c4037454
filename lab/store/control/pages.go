package control

import (
	"slices"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// Earliest gives each row the first of the pages that cover it. They overlap
// where a shard was read again, perhaps after a split or a merge.
func Earliest(pages []Page) []Page {
	var bounds []workload.Row
	for _, page := range pages {
		bounds = append(bounds, page.Span.Lo, page.Span.Hi)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	first := make([]Page, len(bounds))
	for _, page := range pages {
		for i, _ := slices.BinarySearch(bounds, page.Span.Lo); bounds[i] < page.Span.Hi; i++ {
			if first[i].Span.Empty() || page.At < first[i].At {
				first[i] = Page{Span: workload.Span{Lo: bounds[i], Hi: bounds[i+1]}, At: page.At}
			}
		}
	}
	return slices.DeleteFunc(first, func(page Page) bool { return page.Span.Empty() })
}
