package cli

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var errRepeated = errors.New("it is given twice, and takes one value")

// refuseRepeats makes the flags of cmd, and of the commands below it, fail on a second value. The parser would keep the last.
// It spares lists, and flags whose help says that they may be repeated.
func refuseRepeats(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, list := flag.Value.(pflag.SliceValue); !list && !strings.Contains(flag.Usage, "may be repeated") {
			flag.Value = &single{Value: flag.Value}
		}
	})
	for _, inner := range cmd.Commands() {
		refuseRepeats(inner)
	}
}

type single struct {
	pflag.Value
	given *string
}

func (s *single) Set(text string) error {
	if s.given != nil && *s.given != text {
		return errRepeated
	}
	s.given = &text
	return s.Value.Set(text)
}
