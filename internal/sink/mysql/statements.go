package mysql

import (
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// Statements is replica.Statements as MySQL 8 takes them.
func Statements(changes []*fairfeedv1.TableChange) []encoding.DDL {
	return replica.Statements(dialect{}, changes)
}
