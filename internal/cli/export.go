package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func newExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "export [FILE]",
		Short:   "Save every subscription and its acknowledged position, as JSON",
		Long:    "Save every subscription and its acknowledged position, as JSON, to a new FILE or to standard output.",
		Example: "  fairfeed subscription export backup.json",
		Args:    takes(1),
	}
	return remote(cmd, func(s *session, args []string) error {
		export, err := call(s, s.api.ExportSubscriptions, &fairfeedv1.ExportSubscriptionsRequest{})
		if err != nil {
			return err
		}
		if len(args) == 0 || args[0] == "-" {
			s.json = true
			return s.show(export, nil)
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
		Use:     "import FILE",
		Short:   "Restore subscriptions and their positions from an export",
		Long:    "Restore subscriptions and their positions from an export. FILE may be - for standard input.",
		Example: "  fairfeed subscription import backup.json",
		Args:    takes(0, "the FILE to import"),
	}
	return remote(cmd, func(s *session, args []string) error {
		text, err := readText(cmd, args[0])
		if err != nil {
			return err
		}
		export := &fairfeedv1.Export{}
		if err := protojson.Unmarshal(text, export); err != nil {
			return fmt.Errorf("%s is not an export that this version can read: %w", args[0], err)
		}
		list, err := call(s, s.api.ImportSubscriptions, export)
		if err != nil {
			return err
		}
		return s.show(list, func(p page) { p.subscriptions(list.GetSubscriptions()) })
	})
}
