package main

import (
	"fmt"
	"net"

	"github.com/spf13/cobra"

	"github.com/fairfeed/fairfeed/lab/sqlfront"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

var rowFormats = map[string][]tidbenc.Format{
	"1":     {tidbenc.Format1},
	"2":     {tidbenc.Format2},
	"mixed": {tidbenc.Format1, tidbenc.Format2, tidbenc.Format2Checksum},
}

func newSQLCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "sql",
		Short: "Run a MySQL whose tables land in the stand-in store, in TiDB's format",
		Long: "Run a MySQL whose tables land in the stand-in store, in TiDB's format, until Ctrl-C.\n" +
			"It needs MySQL 8.4's mysqld on PATH. Clients connect as root, with no password.\n" +
			"CALL sys.landed() waits until all that was committed is in the store.",
		Args: cobra.NoArgs,
	}
	config := sqlfront.Config{Ready: func(address string) {
		host, port, _ := net.SplitHostPort(address)
		fmt.Printf("Ready. Connect with: mysql -h %s -P %s -u root\n", host, port)
	}}
	cmd.Flags().StringVar(&config.PD, "pd", demoPD, "PD's `HOST:PORT`")
	cmd.Flags().StringVar(&config.Listen, "listen", "127.0.0.1:4000", "the `HOST:PORT` for MySQL's clients")
	format := cmd.Flags().String("row-format", "2", "TiDB's row `FORMAT`: 1, 2, or mixed, which takes turns and adds checksums")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if config.Formats = rowFormats[*format]; config.Formats == nil {
			return fmt.Errorf("--row-format is 1, 2 or mixed, not %q", *format)
		}
		return sqlfront.Run(cmd.Context(), config)
	}
	return cmd
}
