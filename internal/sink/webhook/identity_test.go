package webhook

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestTwoNamesOfOneReceiverAreOneDestination(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(server.Close)
	place := func(uri string) string {
		found, err := sinktest.Parse(t, Parse, uri).Check(t.Context(), destination.Environment{}, destination.Source{Name: "orders"})
		if err != nil {
			t.Fatal(err)
		}
		return found.Place
	}
	var wrong error
	if byAddress, byName := place(server.URL), place(strings.Replace(server.URL, "127.0.0.1", "localhost", 1)); byAddress != byName {
		wrong = fmt.Errorf("%q and %q can each have an owner of the same keys", byAddress, byName)
	}
	testtool.KnownIssue(t, "one-receiver-has-two-urls", wrong)
}
