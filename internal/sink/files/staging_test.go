package files

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestAFileForABucketIsBegunThoughTheDataDiskFails(t *testing.T) {
	unusable := filepath.Join(t.TempDir(), "data") // A file in a folder's place refuses root too.
	must(t, os.WriteFile(unusable, nil, 0o600))
	b := &bucket{bucketConfig: &bucketConfig{name: "lake"}, tempDir: filepath.Join(unusable, "sinks")}
	_, wrong := b.Begin("rows.ndjson")
	testtool.KnownIssue(t, "full-data-disk-stops-sinks", wrong)
}
