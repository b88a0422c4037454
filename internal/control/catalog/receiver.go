package catalog

import (
	"net/url"
	"strings"
)

// A webhook's receiver cannot say who it is, and any two URLs may lead to one. So all webhooks count as one place,
// but for those whose URIs give their receivers different names.
const (
	anyReceiver   = "any receiver"
	namedReceiver = anyReceiver + " named "
	// receiverAt is for the webhooks that release 9638e84 stored. It told them apart by URL, and they must go on.
	receiverAt = anyReceiver + " at "
)

func isReceiver(place string) bool { return strings.HasPrefix(place, anyReceiver) }

// mayBeOne reports whether sinks at two places may write to the same copy.
func mayBeOne(a, b string) bool {
	return a == b || a == anyReceiver && isReceiver(b) || b == anyReceiver && isReceiver(a)
}

// receiverOf returns the place of a new webhook, or "" for any other URI.
func receiverOf(uri string) string {
	scheme, _, _ := strings.Cut(uri, ":")
	if !strings.HasPrefix(strings.TrimPrefix(strings.ToLower(scheme), "webhook-"), "http") {
		return ""
	}
	_, query, _ := strings.Cut(uri, "?")
	if params, _ := url.ParseQuery(query); params.Get("receiver") != "" {
		return namedReceiver + params.Get("receiver")
	}
	return anyReceiver
}

// howToPart is the remedy for two sinks that may write to the same copy.
func howToPart(place string) string {
	if isReceiver(place) {
		return "if the two webhooks fill different copies, give each URI a different receiver=NAME"
	}
	return "choose another topic"
}
