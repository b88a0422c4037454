package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const (
	// maxImportBytes leaves a request under the pullers' limit of 64 MiB.
	maxImportBytes = 60 << 20
	// maxImportRanges is as many as one create may have. Each takes a puller far more memory than its bytes.
	maxImportRanges = 1_000_000
)

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export [FILE]",
		Short:   "Save every subscription and its acknowledged position, as JSON",
		Long:    "Save every subscription and its acknowledged position, as JSON, to a new FILE or to standard output.",
		Example: "  fairfeed subscription export backup.json",
		Args:    takes(1),
	}
	return remote(cmd, func(in *invocation, args []string) error {
		export, err := in.exportAll()
		if err != nil {
			return err
		}
		if len(args) == 0 || args[0] == "-" {
			in.json = true
			return in.show(export, nil)
		}
		text, err := marshalJSON(export)
		if err == nil {
			err = writeNewFile(args[0], text)
		}
		if err == nil {
			cmd.PrintErrf("Subscriptions saved in %s: %d.\n", args[0], len(export.GetSubscriptions()))
		}
		return err
	})
}

// exportAll joins the pages of an export.
func (in *invocation) exportAll() (*fairfeedv1.Export, error) {
	var earlier []*fairfeedv1.ExportedSubscription
	for after := new(""); ; {
		export, err := call(in, in.api.ExportSubscriptions, &fairfeedv1.ExportSubscriptionsRequest{After: after})
		if err != nil {
			return nil, err
		}
		export.Subscriptions = append(earlier, export.Subscriptions...)
		if earlier, after = export.Subscriptions, export.NextAfter; after == nil {
			return export, nil
		}
	}
}

// writeNewFile never replaces a file, which may be the only backup, and leaves no partial one.
func writeNewFile(path string, text []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("%s exists, and an export never replaces a file; choose another name", path)
	} else if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func newImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Restore subscriptions and their positions from an export",
		Long: `Restore subscriptions and their positions from an export. FILE may be - for standard input.

One that had a change or a seek after the export sends its rows again. One that another cluster has is held there.`,
		Example: "  fairfeed subscription import backup.json",
		Args:    takes(0, "the FILE to import"),
	}
	claim := cmd.Flags().Bool("claim", false, "take the subscriptions even from a cluster that is running, or their names from other subscriptions there, or undo a later narrowing or move")
	cmd.Flags().Bool("current", false, "")
	_ = cmd.Flags().MarkDeprecated("current", "since the cluster now knows whether an export is") // The flag exists.
	gone := cmd.Flags().Bool("old-cluster-gone", false, "the cluster that was exported will never run again, so release its GC hold even if it has other subscriptions")
	return remote(cmd, func(in *invocation, args []string) error {
		text, err := readAtMost(cmd, args[0], maxExportBytes)
		if err != nil {
			return err
		}
		export := &fairfeedv1.Export{}
		if err := protojson.Unmarshal(text, export); err != nil {
			return fmt.Errorf("%s is not an export that this version can read: %w", args[0], err)
		}
		export.Claim, export.OldClusterGone = *claim, gone
		list := &fairfeedv1.ListSubscriptionsResponse{}
		for _, request := range splitExport(export, maxImportBytes) {
			restored, err := call(in, in.api.ImportSubscriptions, request)
			if err != nil && len(list.GetSubscriptions()) > 0 {
				return fmt.Errorf("only the first %d subscriptions are restored; an import may be repeated: %w", len(list.GetSubscriptions()), err)
			} else if err != nil {
				return err
			}
			list.Subscriptions = append(list.Subscriptions, restored.GetSubscriptions()...)
		}
		return in.show(list, func(p page) { p.subscriptions(list.GetSubscriptions()) })
	})
}

// splitExport returns exports of at most maxBytes, but for a subscription that is larger by itself.
func splitExport(export *fairfeedv1.Export, maxBytes int) []*fairfeedv1.Export {
	empty := func() *fairfeedv1.Export {
		return &fairfeedv1.Export{FormatVersion: export.GetFormatVersion(), ClusterId: export.GetClusterId(), CatalogId: export.GetCatalogId(), Claim: export.GetClaim()}
	}
	exports, used, ranges := []*fairfeedv1.Export{empty()}, 0, 0
	for _, sub := range export.GetSubscriptions() {
		size, count := proto.Size(sub), len(sub.GetSpec().GetRanges())
		if used > 0 && (used+size > maxBytes || ranges+count > maxImportRanges) {
			full := exports[len(exports)-1]
			full.NextAfter = new(full.Subscriptions[len(full.Subscriptions)-1].GetSpec().GetName())
			exports, used, ranges = append(exports, empty()), 0, 0
		}
		last := exports[len(exports)-1]
		last.Subscriptions, used, ranges = append(last.Subscriptions, sub), used+size, ranges+count
	}
	// The old hold must stand until every subscription is restored.
	last := exports[len(exports)-1]
	last.ScanCap, last.Holds, last.OldClusterGone = export.ScanCap, export.Holds, export.OldClusterGone
	return exports
}
