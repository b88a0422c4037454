package sink

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// OwnParts returns Traits.OwnParts of the sink at uri, or 0 if that is wrong.
func (*Host) OwnParts(uri string) int {
	target, err := Parse(uri)
	if err != nil {
		return 0
	}
	return target.Traits().OwnParts
}

// WithOwnParts sets their number, and leaves the rest of the URI as it was written.
func (*Host) WithOwnParts(uri string, parts int) string {
	base, query, _ := strings.Cut(uri, "?")
	params := slices.DeleteFunc(strings.Split(query, "&"), func(param string) bool { return param == "" || strings.HasPrefix(param, "parts=") })
	return base + "?" + strings.Join(append(params, fmt.Sprint("parts=", parts)), "&")
}

// checkParts fails if a sink that needs the whole stream would get a share of it.
func (h *Host) checkParts(sink Sink) error {
	if sink.Parts > 1 && sink.Tables && h.OwnParts(sink.URI) > 0 {
		return destination.Permanentf("this sink divides the rows itself; run `fairfeed subscription change %s --parts 1`, and put parts=%d in its URI", sink.Name, sink.Parts)
	}
	return nil
}
