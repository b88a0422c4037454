package main

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseRepeats makes each flag that is no list fail on a second value. The parser would keep the last.
func refuseRepeats(root *cobra.Command) {
	for _, cmd := range root.Commands() {
		cmd.Flags().VisitAll(func(flag *pflag.Flag) {
			if _, list := flag.Value.(pflag.SliceValue); !list {
				flag.Value = single{flag.Value, flag}
			}
		})
	}
}

type single struct {
	pflag.Value
	flag *pflag.Flag
}

func (s single) Set(text string) error {
	if s.flag.Changed {
		return errors.New("it is given twice, and takes one value")
	}
	return s.Value.Set(text)
}
