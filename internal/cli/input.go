package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/term"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

const (
	maxFileBytes = 256 << 20
	timeHelp     = "now, a duration ago (10m, 1d), a time with its zone or a raw timestamp"
	snapshotHelp = "yes (or exact) for those as of the start, first; rolling for recent ones, beside the changes; or no"
)

// readText reads a file, or standard input for "-", and honours a byte order mark.
func readText(cmd *cobra.Command, path string) ([]byte, error) {
	in := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		in = file
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(in, unicode.BOMOverride(transform.Nop)), maxFileBytes+1))
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s is over the limit of %d MiB", path, maxFileBytes>>20)
	}
	return text, err
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

func addForceFlag(cmd *cobra.Command) { cmd.Flags().BoolP("force", "f", false, "do not ask first") }

// confirm asks before a step that cannot be undone.
func confirm(cmd *cobra.Command, question string) error {
	cmd.PrintErrf("%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		// A read cannot be interrupted, so after Ctrl-C this ends with the process.
		answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	var answer string
	select {
	case answer = <-answers:
	case <-cmd.Context().Done():
	}
	if !isTerminal(cmd.InOrStdin()) || cmd.Context().Err() != nil {
		cmd.PrintErrln()
	}
	if answer != "y" && answer != "yes" {
		return errors.New("not confirmed, so nothing changed; answer y, or add --force")
	}
	return nil
}

// moment is a flag's timestamp. "now" stays 0, so that the store's clock decides.
type moment struct {
	ts  uint64
	set bool
}

func (m *moment) parse(text string) (err error) {
	*m = moment{set: true}
	text = strings.TrimSpace(text)
	if !strings.EqualFold(text, "now") {
		m.ts, err = notation.ParseTime(text, time.Now())
	}
	return err
}

// snapshotKind is the value of --snapshot.
type snapshotKind int

const (
	unsaid snapshotKind = iota
	noSnapshot
	exactSnapshot
	rollingSnapshot
)

func (k *snapshotKind) parse(text string) error {
	yes, err := parseYesNo(text)
	switch {
	case strings.EqualFold(text, "rolling"):
		*k = rollingSnapshot
	case yes || strings.EqualFold(text, "exact"):
		*k = exactSnapshot
	case err == nil:
		*k = noSnapshot
	default:
		return errors.New("choose yes, no, exact or rolling")
	}
	return nil
}

func parseYesNo(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "yes", "true", "on", "1", "t":
		return true, nil
	case "no", "false", "off", "0", "f":
		return false, nil
	}
	return false, errors.New("choose yes or no")
}

// acceptPeerSpellings lets flags go by the names that they have in TiCDC and CockroachDB.
func acceptPeerSpellings(flags *pflag.FlagSet) {
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if own, ok := peerSpellings[name]; ok {
			name = own
		}
		return pflag.NormalizedName(name)
	})
}

var peerSpellings = map[string]string{"span": "range", "start-ts": "start", "initial-scan": "snapshot", "diff": "previous-values", "sink-uri": "sink"}
