// Package sink runs subscriptions' sinks. To the rest of the cluster, each part
// of a sink is an ordinary consumer, which acknowledges what its destination has made durable.
package sink

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/files"
	"github.com/fairfeed/fairfeed/internal/sink/iceberg"
	"github.com/fairfeed/fairfeed/internal/sink/kafka"
	"github.com/fairfeed/fairfeed/internal/sink/mysql"
	"github.com/fairfeed/fairfeed/internal/sink/opensearch"
	"github.com/fairfeed/fairfeed/internal/sink/postgres"
	"github.com/fairfeed/fairfeed/internal/sink/redis"
	"github.com/fairfeed/fairfeed/internal/sink/webhook"
)

// maxURIBytes keeps a subscription's record small, since each takeover rewrites it.
const maxURIBytes = 4096

var brokerList = regexp.MustCompile(`^kafka://([^/?#@]*)([/?#].*)?$`)

// Kinds has the parser of each scheme. Package sinkkind must know the same.
var Kinds = map[string]func(*url.URL, *destination.Params) (destination.Destination, error){
	"kafka": kafka.Parse,
	"http":  webhook.Parse, "https": webhook.Parse, "webhook-http": webhook.Parse, "webhook-https": webhook.Parse,
	"file": parseFiles, "s3": parseFiles,
	"postgres": postgres.Parse, "postgresql": postgres.Parse, "mysql": mysql.Parse,
	"redis": redis.Parse, "rediss": redis.Parse, "opensearch": opensearch.Parse,
}

func parseFiles(uri *url.URL, params *destination.Params) (destination.Destination, error) {
	if params.Choice("format", "", "ndjson", "parquet", iceberg.Format) == iceberg.Format {
		return iceberg.Parse(uri, params)
	}
	return files.Parse(uri, params)
}

// Target is a sink's URI, parsed.
type Target struct {
	destination.Destination
	// deadLetters is nil unless the URI has a place for the rows that the destination refuses.
	deadLetters   *files.DeadLetters
	noEmptyValues bool
	rules         rules
}

// accepts fails if the destination does not take source's kind of subscription.
func (t Target) accepts(source destination.Source) error {
	switch traits := t.Traits(); {
	case source.Tables && !traits.Tables:
		return destination.Permanentf("the subscription follows tables, and with these parameters the sink takes only keys")
	case !source.Tables && !traits.Keys:
		return destination.Permanentf("this sink takes only tables; choose them with --table, or for raw keys give a postgres:// URI a table=NAME")
	case !source.Tables && t.rules.any():
		return destination.Permanentf("routes and skips are for tables, and the subscription follows keys")
	case source.KeysOnly && !traits.PrimaryKeysOnly:
		return destination.Permanentf("this sink keeps a copy of the rows, and the subscription has only their keys; send it to a webhook or Kafka, or create one without --keys-only")
	case source.KeysOnly && !source.Tables && !traits.KeysOnly:
		return destination.Permanentf("this protocol has whole rows, and the subscription has only their keys; use protocol=raw")
	}
	return nil
}

// Check says what would keep source from being delivered, or else what is there.
func (t Target) Check(ctx context.Context, env destination.Environment, source destination.Source) (destination.Finding, error) {
	if err := t.accepts(source); err != nil {
		return destination.Finding{}, err
	}
	if t.deadLetters != nil {
		if err := t.deadLetters.Check(ctx, env); err != nil {
			return destination.Finding{}, fmt.Errorf("its dead-letter place: %w", err)
		}
	}
	return t.Destination.Check(ctx, env, source)
}

// Parse checks all that can be said of a sink's URI without trying it. A URI that passes holds no secret.
// One that fails may, so no error quotes it.
func Parse(text string) (Target, error) {
	if len(text) > maxURIBytes {
		return Target{}, fmt.Errorf("the sink's URI has %d bytes, over the limit of %d", len(text), maxURIBytes)
	}
	parsed, err := parse(text)
	if err != nil {
		return Target{}, fmt.Errorf("the sink's URI is wrong: %w", err)
	}
	return parsed, nil
}

func parse(text string) (target Target, _ error) {
	uri, err := parseSafe(text)
	if err != nil {
		return target, err
	}
	params := destination.NewParams(uri.RawQuery)
	if target.Destination, err = Kinds[uri.Scheme](uri, params); err != nil {
		return target, err
	}
	if target.Traits().PreviousValues {
		// This spares the store a read for each insert, where a sink cannot know by itself. It is off because
		// a put over an empty value is then called an insert. See journal/bugs/empty-previous-value.md.
		target.noEmptyValues = params.Choice("empty-values", "possible", "possible", "never") == "never"
	}
	if target.rules = parseRules(params); target.rules.skips.Any() && !target.Traits().Archives {
		params.Failf("with these parameters the sink keeps no rows of tables, so it has nothing to skip")
	}
	if place := params.Text("dead-letter"); place != "" {
		if target.deadLetters, err = parseDeadLetters(place); err != nil {
			return target, fmt.Errorf("dead-letter: %w", err)
		}
	}
	return target, params.Err()
}

func parseDeadLetters(text string) (*files.DeadLetters, error) {
	uri, err := parseSafe(text)
	if err != nil || uri.Scheme != "file" && uri.Scheme != "s3" {
		return nil, errors.New("it must be file:NAME or s3://BUCKET/PREFIX, with any & of its own written as %26")
	}
	params := destination.NewParams(uri.RawQuery)
	letters, err := files.ParseDeadLetters(uri, params)
	if err != nil {
		return nil, err
	}
	return letters, params.Err()
}

// parseSafe returns a URI of a known kind that may be stored and shown.
func parseSafe(text string) (*url.URL, error) {
	uri, err := parseURL(text)
	switch {
	case err != nil || !utf8.ValidString(text) || !utf8.ValidString(uri.Host) || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }):
		return nil, errors.New("it is not SCHEME://HOST:PORT/PATH?NAME=VALUE")
	case Kinds[uri.Scheme] == nil:
		return nil, errors.New("it must begin with kafka://, mysql://, postgres://, redis://, opensearch://, https://, http://, file: or s3://")
	case uri.User != nil && !namesOnlyAUser(uri):
		return nil, errors.New("it holds a user name or password, which would be stored and shown; give a parameter the value secret:NAME instead")
	case uri.Fragment != "":
		return nil, errors.New("it has a fragment; write # as %23")
	}
	return uri, nil
}

// namesOnlyAUser reports whether uri is a database's and has no password. Its user's name, unlike an HTTP URL's, is never a secret.
func namesOnlyAUser(uri *url.URL) bool {
	_, hasPassword := uri.User.Password()
	return (strings.HasPrefix(uri.Scheme, "postgres") || strings.HasPrefix(uri.Scheme, "redis") || uri.Scheme == "mysql" || uri.Scheme == "opensearch") && !hasPassword
}

// parseURL also takes a list of hosts, which url.Parse refuses unless it looks like one host.
func parseURL(text string) (*url.URL, error) {
	match := brokerList.FindStringSubmatch(text)
	if match == nil {
		return url.Parse(text)
	}
	uri, err := url.Parse("kafka://" + match[2])
	if err == nil {
		uri.Host = match[1]
	}
	return uri, err
}
