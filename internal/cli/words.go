package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// pairWords settles which words are the values of cmd's flags. The flag parser never takes the word after
// "--snapshot" for its value, and always takes the one after "--prefix", even if that is the next flag.
func pairWords(cmd *cobra.Command, args []string) (paired []string, _ error) {
	find := func(word, dashes string) *pflag.Flag {
		if name, isFlag := strings.CutPrefix(word, dashes); isFlag {
			name, _, _ = strings.Cut(name, "=")
			return cmd.Flag(name)
		}
		return nil
	}
	hasFile := slices.ContainsFunc(args, func(word string) bool { return word == "--file" || strings.HasPrefix(word, "--file=") })
	for ; len(args) > 0 && args[0] != "--"; args = args[1:] {
		word, flag := args[0], find(args[0], "--")
		if meant := find(word, "-"); meant != nil {
			return nil, usagef("write --%s with two dashes", meant.Name)
		}
		if flag == nil || strings.Contains(word, "=") || len(args) == 1 {
			paired = append(paired, word)
			continue
		}
		switch next := args[1]; {
		case flag.NoOptDefVal == "" && find(next, "--") != nil:
			return nil, usagef("%s needs a value; if that is %s, write %s=%s", word, next, word, next)
		case flag.NoOptDefVal == "":
			paired, args = append(paired, word, next), args[1:]
		case isValueOf(flag, next):
			paired, args = append(paired, word+"="+next), args[1:]
		case hasFile && takesWords(flag) && !strings.HasPrefix(next, "-"): // It would replace the file's name.
			return nil, usagef("%q is no value of %s; if it is the subscription's NAME, put it first", next, word)
		default:
			paired = append(paired, word)
		}
	}
	return append(paired, args...), nil
}

// takesWords tells a flag such as --snapshot from a plain switch.
func takesWords(flag *pflag.Flag) bool { return flag.Value.Type() != "bool" }

func isValueOf(flag *pflag.Flag, word string) bool {
	if !takesWords(flag) {
		return word == "true" || word == "false"
	}
	if flag.Name == "hot-standby" {
		return new(serveOptions).parseStandby(word) == nil
	}
	return new(snapshotKind).parse(word) == nil
}
