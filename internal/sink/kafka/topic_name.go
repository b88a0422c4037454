package kafka

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const maxTopicBytes = 249

var illegalInTopic = regexp.MustCompile(`[^A-Za-z0-9._-]`)

func fillTopic(path, database, table string) string {
	return strings.ReplaceAll(strings.ReplaceAll(path, "{schema}", database), "{table}", table)
}

// topicOf names a table's topic as TiCDC does. Tables that get the same name share it.
func topicOf(path string, table *fairfeedv1.Table) string {
	name := fillTopic(path, illegalInTopic.ReplaceAllString(table.Database, "_"), illegalInTopic.ReplaceAllString(table.Name, "_"))
	if name == "." || name == ".." {
		return strings.Repeat("_", len(name))
	}
	return name[:min(len(name), maxTopicBytes)]
}

// secondName is for a topic that Kafka refuses, since another's name differs from its own only in '.' and '_'.
func secondName(name string) string {
	suffix := fmt.Sprintf("-%.4x", sha256.Sum256([]byte(name)))
	return name[:min(len(name), maxTopicBytes-len(suffix))] + suffix
}

// registerName has none of the path's text, so that no reader's pattern of topics takes it in.
func registerName(prefix, path string) string {
	return fmt.Sprintf("%stables.%.8x", prefix, sha256.Sum256([]byte(path)))
}
