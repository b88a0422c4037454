package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
)

func TestAnImportThatIsTooOldIsGivenItsOwnRemedy(t *testing.T) {
	if advice := adviceFor(&cobra.Command{Use: "import"}, codes.OutOfRange); !strings.Contains(advice, "a later export") {
		t.Errorf("the advice is %q", advice)
	}
}
