package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/puller"
)

const sinkHelp = "`URI` to which the cluster delivers: kafka://HOSTS/TOPIC, mysql://USER@HOST/, postgres://USER@HOST/DB (with ?table=NAME for keys), opensearch://HOST/{table}, redis://HOST?del=PATTERN, https://HOST/PATH, s3://BUCKET/PREFIX or file:NAME (with ?format=iceberg for a lake)"

// sinkOptions are the flags of serve that concern sinks.
type sinkOptions struct {
	config *puller.SinkConfig
	only   bool
}

func (o *sinkOptions) addFlags(flags *pflag.FlagSet, config *puller.SinkConfig) {
	o.config = config
	flags.Func("sinks", "`WHETHER` to run sinks: also (beside the puller; the default), only or none", func(text string) error {
		o.only, config.Off = text == "only", text == "none"
		if !o.only && !config.Off && text != "also" {
			return errors.New("it must be also, only or none")
		}
		return nil
	})
	flags.StringVar(&config.FileDir, "sink-dir", "", "`directory` under which file sinks may write; without it they are refused")
	flags.StringVar(&config.SecretDir, "sink-secrets", "", "`directory` with a file for each secret:NAME that sinks' URIs refer to")
	flags.BoolVar(&config.AWSRole, "sink-aws-role", false, "let sinks that have no keys for S3 or MSK use the AWS role of this machine, task or pod")
}

func (o *sinkOptions) validate() error {
	for flag, dir := range map[string]string{"--sink-dir": o.config.FileDir, "--sink-secrets": o.config.SecretDir} {
		if info, err := os.Stat(dir); dir != "" && (err != nil || !info.IsDir()) {
			return usagef("%s %s is not a directory", flag, dir)
		}
	}
	return nil
}

func newPassCommand() *cobra.Command {
	return remote(&cobra.Command{
		Use:   "pass NAME KEY",
		Short: "Let a stopped sink go on without a row that its destination refuses",
		Long: "Lets the sink leave out those of the key's changes so far that its destination refuses, and starts it again.\n" +
			"Until the key is next written, a database lacks its row, and any other destination keeps its earlier value.\n`describe` lists the keys that were passed.",
		Example: "  fairfeed subscription pass orders order/17",
		Args:    takes(0, "the subscription's NAME", "the KEY to pass"),
	}, func(in *invocation, args []string) error {
		key, err := notation.ParseKey(args[1])
		if err != nil || len(key) == 0 {
			return usagef("KEY must be the key that the sink's error names, with \\xNN for a byte that is not text")
		}
		return in.update(&fairfeedv1.UpdateSubscriptionRequest{Name: args[0], PassKey: key})
	})
}

// sink shows where a subscription is delivered, and how each part fares.
func (p page) sink(sub *fairfeedv1.Subscription) {
	if sub.GetSpec().GetSink() == "" {
		return
	}
	p.row()
	p.sinkURI(sub.GetSpec().GetSink())
	for _, passed := range sub.GetPassedKeys() {
		p.row("Passed:", notation.Key(passed.GetKey())+" at "+notation.Time(passed.GetTs()))
	}
	for _, part := range sub.GetParts() {
		if sink := part.GetSink(); sink.GetAudit() != "" {
			proved := "never"
			if sink.GetProvedTs() != 0 {
				proved = notation.Time(sink.GetProvedTs())
			}
			p.row("Proved:", proved)
			p.row("Audit:", notation.Message(sink.GetAudit()))
			if sink.GetMendedRows() > 0 {
				p.row("Mended rows:", sink.GetMendedRows())
			}
		}
	}
	p.row()
	p.row("PART", "SINK", "RUN BY", "LAG", "LAST ERROR")
	for i, part := range sub.GetParts() {
		sink, lastError := part.GetSink(), "-"
		if sink.GetLastError() != "" {
			lastError = fmt.Sprintf("%s: %s", sink.GetLastErrorTime().AsTime().Format(notation.TimeLayout), sink.GetLastError())
		}
		p.row(i, strings.ToLower(sink.GetState().String()), cmp.Or(sink.GetRunner(), "-"), notation.Lag(sub.GetNowTs(), part.GetCheckpointTs()), lastError)
	}
}

// sinkObstacle says nothing of a sink that is only starting.
func sinkObstacle(sub *fairfeedv1.Subscription) string {
	for _, part := range sub.GetParts() {
		if part.GetSink().GetState() == fairfeedv1.SinkStatus_RETRYING {
			return "The sink is retrying: " + notation.Message(part.GetSink().GetLastError())
		}
	}
	return ""
}
