package destination

import (
	"fmt"
	"strings"
	"testing"
)

func TestAPanicBecomesAnError(t *testing.T) {
	if err := Contain(func() error { panic("damaged") }); !strings.Contains(fmt.Sprint(err), "damaged") {
		t.Fatalf("got %v", err)
	}
}
