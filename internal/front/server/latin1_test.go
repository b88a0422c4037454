package server

import (
	"net/http"
	"testing"

	"github.com/fairfeed/fairfeed/internal/front/security"
)

func TestBytesThatAreNoTextGiveNoInternalError(t *testing.T) {
	t.Parallel()
	f := start(t, newConfig(t, security.Files{}))
	for _, header := range []string{"X-Forwarded-For", "X-Forwarded-Host", "User-Agent"} {
		if code, body := f.fetch("POST /v1/subscriptions/a/ack", "{}", header, "caf\xe9"); code != http.StatusOK {
			t.Errorf("%s: got %d %s", header, code, body)
		}
	}
	for _, request := range []string{"GET /v1/export?after=caf%E9&x=%zz", "GET /v1/subscriptions/missing/events?position=AQ%3"} {
		if code, body := f.fetch(request, ""); code != http.StatusBadRequest {
			t.Errorf("%s: got %d %s", request, code, body)
		}
	}
}
