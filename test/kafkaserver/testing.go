package kafkaserver

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// StartFor starts a cluster that ends with the test. Without Kafka the test is skipped, but in CI it fails.
func StartFor(t testing.TB, config Config) *Cluster {
	t.Helper()
	testtool.Find(t, Program)
	cluster, err := Start(t.Context(), t.TempDir(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Err(); err != nil {
			t.Error(err)
		}
		cluster.Close()
	})
	return cluster
}
