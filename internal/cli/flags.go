package cli

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/textfile"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

const (
	timeHelp     = "now, a duration ago (10m, 1d), a time with its zone or a raw timestamp"
	snapshotHelp = "yes (or exact) for those as of the start, first; rolling for recent ones, beside the changes; or no"
	priorityHelp = "`LEVEL` by which snapshots are read, and Regions get a second copy and recover: high, normal or low"
)

// keyFlags adds the flags STEMprefix and STEMrange, and returns the keys that they gather.
func keyFlags(flags *pflag.FlagSet, stem, verb string) *fairfeedv1.Keys {
	gathered := new(fairfeedv1.Keys)
	flags.Func(stem+"prefix", verb+" the keys that begin with `KEY`; may be repeated", func(text string) error {
		prefix, err := notation.ParsePrefix(text)
		gathered.Prefixes = append(gathered.Prefixes, prefix)
		return err
	})
	flags.Func(stem+"range", verb+" the keys in `START..END`, END excluded, either one optional; may be repeated", func(text string) error {
		r, err := notation.ParseRange(text)
		gathered.Ranges = append(gathered.Ranges, r)
		return err
	})
	return gathered
}

// tableFlag adds a flag that gathers rules for tables.
func tableFlag(flags *pflag.FlagSet, name, verb string, rules *[]string) {
	tableFlagFunc(flags, name, verb, func(rule string) { *rules = append(*rules, rule) })
}

func tableFlagFunc(flags *pflag.FlagSet, name, verb string, add func(rule string)) {
	flags.Func(name, verb+" the tables that `RULE` picks, such as 'shop.*'; !RULE excludes, and @FILE has a rule on each line; may be repeated", func(text string) error {
		path, isFile := strings.CutPrefix(text, "@")
		if !isFile {
			add(text)
			return nil
		}
		lines, err := textfile.Read(path)
		for line := range strings.FieldsFuncSeq(string(lines), func(r rune) bool { return r == '\n' || r == '\r' }) {
			add(line)
		}
		return err
	})
}

const (
	columnsHelp = "send only the columns in `LIST`, such as 'shop.orders: id, total' or '!password'; may be repeated"
	whereHelp   = "send only the rows that meet `CONDITION`, such as 'shop.orders: total > 100'; may be repeated"
)

func hasKeys(keys *fairfeedv1.Keys) bool { return len(keys.GetRanges())+len(keys.GetPrefixes()) > 0 }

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

func copyFlag(flags *pflag.FlagSet, kind *fairfeedv1.SubscriptionSpec_Copy) {
	flags.Func("copy", "`WHOSE` rows the consumers' copy holds: own for only this subscription's, or shared for others' too", func(text string) error {
		if *kind = fairfeedv1.SubscriptionSpec_Copy(fairfeedv1.SubscriptionSpec_Copy_value[strings.ToUpper(text)]); *kind == 0 {
			return errors.New("choose own or shared")
		}
		return nil
	})
}

func parsePriority(text string) (fairfeedv1.SubscriptionSpec_Priority, error) {
	number, known := fairfeedv1.SubscriptionSpec_Priority_value[strings.ToUpper(text)]
	if !known {
		return 0, errors.New("choose high, normal or low")
	}
	return fairfeedv1.SubscriptionSpec_Priority(number), nil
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

// acceptFamiliarNames lets flags go by the names that they have in TiCDC and CockroachDB.
func acceptFamiliarNames(flags *pflag.FlagSet) {
	flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		if own, ok := familiarNames[name]; ok {
			name = own
		}
		return pflag.NormalizedName(name)
	})
}

var familiarNames = map[string]string{"span": "range", "start-ts": "start", "initial-scan": "snapshot", "diff": "previous-values", "sink-uri": "sink"}

// decimal is a numeric flag that ignores leading zeros. The flag parser would read 0100 as octal.
type decimal struct{ pflag.Value }

var leadingZeros = regexp.MustCompile(`^([+-]?)0+([0-9_])`)

func (d decimal) Set(text string) error {
	return d.Value.Set(leadingZeros.ReplaceAllString(text, "$1$2"))
}

func readNumbersAsDecimal(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		if slices.Contains([]string{"int", "int64", "uint", "uint32", "uint64"}, flag.Value.Type()) {
			flag.Value = decimal{flag.Value}
		}
	})
	for _, inner := range cmd.Commands() {
		readNumbersAsDecimal(inner)
	}
}
