// Package sinkkind is where each kind of sink declares what its copy can do. The catalog works out from that what the copy is owed.
package sinkkind

import (
	"cmp"
	"net/url"
	"strings"
)

// Kind is zero for a subscription that has no sink.
type Kind struct {
	// KeepsPositions says that the destination stores positions with its rows, and so can show what it holds.
	KeepsPositions bool
	// HasOffsets says that it is a log, whose ends show whether it has lost records.
	HasOffsets bool
	// Mirrors says that it has the present rows of the tables that it follows, and nothing of how they came to be.
	Mirrors bool
	// ByAddress says that its readers know no ids and no renames, and find a table's rows by its name and its key.
	ByAddress bool
	// SilentClears says that its readers of keys keep copies and take no notices, so that a clear must name each key.
	SilentClears bool
	// EventsOnly says that its readers of tables keep no copy, and would take a row that comes again for a new one.
	EventsOnly bool
	// RunsDDLs says that its readers may keep tables by running a statement for each schema change.
	RunsDDLs bool
	// GetsLists says that its readers match a list of the tables to their copy, as a consumer does.
	GetsLists bool
	// Nameless says that it cannot say who it is, so any two URIs may lead to it.
	Nameless bool
	// IsFolder says that a process with a missing mount finds an empty destination at the same URI.
	IsFolder bool
}

var (
	database = Kind{KeepsPositions: true, Mirrors: true}
	folder   = Kind{KeepsPositions: true, IsFolder: true}
	keyed    = Kind{KeepsPositions: true, ByAddress: true}
	webhook  = Kind{GetsLists: true, Nameless: true}

	byScheme = map[string]Kind{
		"kafka": {ByAddress: true, HasOffsets: true},
		"http":  webhook, "https": webhook, "webhook-http": webhook, "webhook-https": webhook,
		"file": folder, "s3": folder,
		"postgres": database, "postgresql": database, "mysql": database,
		"redis": keyed, "rediss": keyed, "opensearch": keyed,
	}
)

// Of returns the kind of the sink at uri.
func Of(uri string) Kind {
	scheme, _, _ := strings.Cut(uri, ":")
	kind := byScheme[strings.ToLower(scheme)]
	kind.EventsOnly = kind.ByAddress && (strings.EqualFold(Param(uri, "readers"), "events") || Param(uri, "del") != "")
	kind.ByAddress = kind.ByAddress && !kind.EventsOnly
	kind.RunsDDLs = kind.HasOffsets && strings.EqualFold(Param(uri, "ddl"), "true")
	watermarks := strings.EqualFold(cmp.Or(Param(uri, "watermarks"), Param(uri, "enable-tidb-extension")), "true")
	kind.SilentClears = kind.ByAddress && strings.EqualFold(Param(uri, "protocol"), "debezium") && !watermarks
	return kind
}

// OwnedPlace returns the server and the pattern at which a sink of Redis or OpenSearch keeps rows, or "" for any other.
func OwnedPlace(uri string) string {
	parsed, err := url.Parse(uri)
	if err != nil || Of(uri) != keyed {
		return ""
	}
	port, path := "9200", parsed.Path
	if parsed.Scheme != "opensearch" {
		port, path = "6379", cmp.Or(strings.TrimPrefix(path, "/"), "0")
	}
	return strings.Join([]string{strings.ToLower(parsed.Hostname()), cmp.Or(parsed.Port(), port), path, Param(uri, "set")}, " ")
}

// NeedsEveryRow reports whether the sink can take from its readers only the rows that it has written.
func (k Kind) NeedsEveryRow() bool { return k.ByAddress && !k.KeepsPositions || k.SilentClears }

// Param returns a parameter of a URI that its sink has checked.
func Param(uri, name string) string {
	_, query, _ := strings.Cut(uri, "?")
	params, _ := url.ParseQuery(query)
	return params.Get(name)
}

// WithDefault gives a URI a parameter, unless it has that.
func WithDefault(uri, name, value string) string {
	if Param(uri, name) != "" {
		return uri
	}
	return withParam(uri, name, value)
}

func withParam(uri, name, value string) string {
	separator := "?"
	if strings.Contains(uri, "?") {
		separator = "&"
	}
	return uri + separator + name + "=" + paramEscaper.Replace(value)
}
