package cli

import (
	"errors"
	"os"
	"strings"

	"github.com/spf13/pflag"
)

// applyEnvironment gives each flag that the command line left out the value of
// its variable: FAIRFEED_SCAN_CAP for --scan-cap.
func applyEnvironment(flags *pflag.FlagSet) error {
	var failures error
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "FAIRFEED_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(name); value != "" && !flag.Changed && flag.Name != "version" && flag.Name != "help" {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = errors.Join(failures, usagef("%s: %w", name, err))
			}
		}
	})
	return failures
}
