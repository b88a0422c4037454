package cli

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/cli/ticdc"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/sink"
)

func newFromTiCDCCommand() *cobra.Command {
	var changefeed ticdc.Changefeed
	var path string
	cmd := &cobra.Command{
		Use:   "from-ticdc",
		Short: "Print the subscription that does what a changefeed of TiCDC does",
		Long: "Takes the flags of `cdc cli changefeed create`, and prints a file for `fairfeed apply`. It contacts nothing.\n" +
			"It fails with a list of all that it cannot translate. What you must still do goes to standard error.",
		Example: "  fairfeed from-ticdc -c shop --config shop.toml --sink-uri mysql://feed@db1/ --start-ts 463921583611510785 > shop.yaml",
		Args:    takes(0),
	}
	flags := cmd.Flags()
	flags.StringVar(&path, "config", "", "the changefeed's `FILE` of TOML, or - for standard input")
	flags.StringVar(&changefeed.SinkURI, "sink-uri", "", "its sink's `URI`")
	flags.StringVarP(&changefeed.Name, "changefeed-id", "c", "", "the subscription's `NAME` (default the file's)")
	flags.Uint64Var(&changefeed.CheckpointTS, "start-ts", 0, "the `CHECKPOINT` at which it was paused; without that, every existing row is sent")
	flags.StringVar(&changefeed.SchemaRegistry, "schema-registry", "", "the `URL` of its registry, for Avro")
	flags.StringVar(&changefeed.TimeZone, "tz", "", "the time `ZONE` of TiCDC's servers, such as Asia/Shanghai (default UTC)")
	flags.StringVar(&changefeed.Readers, "readers", "", "whether Kafka's readers take `events`, as --start-ts implies, or keep copies")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if changefeed.SinkURI == "" {
			return usagef("missing --sink-uri")
		}
		if !slices.Contains([]string{"", "events", "copies"}, changefeed.Readers) {
			return usagef("--readers is events or copies")
		}
		if path != "" {
			text, err := readText(cmd, path)
			if err != nil {
				return err
			}
			if changefeed.Config = string(text); strings.TrimSpace(changefeed.Config) == "" {
				return usagef("%s is empty; for a changefeed that has no file, and so follows every table, leave out --config", path)
			}
		}
		if changefeed.Name == "" && (path == "" || path == "-") {
			return usagef("missing --changefeed-id")
		}
		changefeed.Name = cmp.Or(changefeed.Name, strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
		return printChangefeed(cmd, changefeed)
	}
	return cmd
}

func printChangefeed(cmd *cobra.Command, changefeed ticdc.Changefeed) error {
	spec, notes, err := ticdc.Translate(changefeed)
	if err != nil {
		return err
	}
	if _, err := subscription.ParseSpec(spec); err != nil {
		return usagef("%s", status.Convert(err).Message())
	}
	if _, err := sink.Parse(spec.Sink); err != nil {
		return err
	}
	for _, note := range notes {
		fmt.Fprintln(cmd.ErrOrStderr(), note)
	}
	return writeYAML(cmd.OutOrStdout(), spec)
}
