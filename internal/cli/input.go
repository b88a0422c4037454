package cli

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/fairfeed/fairfeed/internal/base/textfile"
)

const (
	maxFileBytes = 1 << 30
	// maxExportBytes leaves room for the largest catalog, whose short ranges take several times their size as JSON.
	maxExportBytes = 4 << 30
)

// readText reads a file, or standard input for "-".
func readText(cmd *cobra.Command, path string) ([]byte, error) {
	return readAtMost(cmd, path, maxFileBytes)
}

func readAtMost(cmd *cobra.Command, path string, maxBytes int64) ([]byte, error) {
	in := cmd.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		in = file
	}
	text, err := io.ReadAll(io.LimitReader(textfile.NewReader(in), maxBytes+1))
	if int64(len(text)) > maxBytes {
		return nil, fmt.Errorf("%s is over the limit of %d MiB", path, maxBytes>>20)
	}
	return text, err
}
