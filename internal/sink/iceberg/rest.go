package iceberg

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const catalogTimeout = 30 * time.Second

// restConfig names a catalog that speaks Iceberg's REST protocol.
type restConfig struct {
	url, warehouse string
	token          destination.Secret
	tls            destination.TLS
}

func parseREST(params *destination.Params) *restConfig {
	c := &restConfig{
		url: strings.TrimSuffix(params.Text("catalog"), "/"), warehouse: params.Text("warehouse"),
		token: params.Secret("catalog-token"), tls: destination.TLS{CA: params.Secret("catalog-ca")},
	}
	if *c == (restConfig{}) {
		return nil
	}
	if u, err := url.Parse(c.url); err != nil || u.Host == "" || u.User != nil || u.RawQuery+u.Fragment != "" || u.Scheme != "http" && u.Scheme != "https" {
		params.Failf("catalog must be http://HOST:PORT/PATH or https://HOST:PORT/PATH; warehouse, catalog-token and catalog-ca need it")
	}
	return c
}

type restCatalog struct{ *destination.JSONClient }

func (c *restConfig) connect(ctx context.Context, env destination.Environment) (catalog, error) {
	token, err := env.Read(c.token)
	if err != nil {
		return nil, err
	}
	client, err := env.NewJSONClient(c.url+"/v1/", c.tls, concurrentTables, catalogTimeout)
	if err != nil {
		return nil, err
	}
	if token != "" {
		client.Header.Set("Authorization", "Bearer "+token)
	}
	var config struct{ Defaults, Overrides struct{ Prefix, URI string } }
	query := ""
	if c.warehouse != "" {
		query = "?warehouse=" + url.QueryEscape(c.warehouse)
	}
	if err := client.Call(ctx, http.MethodGet, "config"+query, nil, &config); err != nil {
		client.Close()
		return nil, fmt.Errorf("the catalog: %w", err)
	}
	if isSameOrigin(config.Overrides.URI, c.url) { // The token goes to no other.
		client.Base = strings.TrimSuffix(config.Overrides.URI, "/") + "/v1/"
	}
	if prefix := cmp.Or(config.Overrides.Prefix, config.Defaults.Prefix); prefix != "" {
		client.Base += prefix + "/"
	}
	return restCatalog{client}, nil
}

func isSameOrigin(other, known string) bool {
	a, err := url.Parse(other)
	b, _ := url.Parse(known) // parseREST has checked it.
	return err == nil && a.Scheme == b.Scheme && strings.EqualFold(a.Host, b.Host) && a.User == nil && a.RawQuery+a.Fragment == ""
}

func (c restCatalog) close() { c.Close() }

func tablesPath(n name) string { return "namespaces/" + url.PathEscape(n.Namespace) + "/tables" }
func tablePath(n name) string  { return tablesPath(n) + "/" + url.PathEscape(n.Table) }

// statusOf returns 0 unless the error is an answer of the catalog's.
func statusOf(err error) int {
	answer, _ := errors.AsType[destination.StatusError](err)
	return answer.Code
}

func isBusy(err error) bool {
	return slices.Contains([]int{http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, statusOf(err))
}

// errorModel begins the body of a catalog's error. Its type may be any.
var errorModel = regexp.MustCompile(`^\s*\{\s*"error"\s*:\s*\{`)

// isMissing takes only the catalog's own word, and not a proxy's 404.
func isMissing(err error) bool {
	answer, _ := errors.AsType[destination.StatusError](err)
	return answer.Code == http.StatusNotFound && (errorModel.MatchString(answer.Body) || strings.Contains(answer.Body, "NoSuch"))
}

func (c restCatalog) callForTable(ctx context.Context, method, path string, request any) (*metadata, error) {
	var response struct{ Metadata *metadata }
	if err := c.Call(ctx, method, path, request, &response); err != nil || response.Metadata == nil {
		return nil, cmp.Or(err, errors.New("the catalog has answered with no metadata"))
	}
	return response.Metadata, nil
}

func (c restCatalog) load(ctx context.Context, n name) (*metadata, error) {
	m, err := c.callForTable(ctx, http.MethodGet, tablePath(n), nil)
	if isMissing(err) {
		return nil, nil
	}
	return m, err
}

// stage gives the table only the key, since a catalog numbers the columns of a new table afresh.
func (c restCatalog) stage(ctx context.Context, f folder, properties map[string]string) (*metadata, error) {
	// Whoever may not create the namespace may still create tables in it.
	_ = c.Call(ctx, http.MethodPost, "namespaces", object{"namespace": []string{f.table.Namespace}}, nil)
	asked := maps.Clone(properties)
	asked["format-version"] = strconv.Itoa(formatVersion)
	m, err := c.callForTable(ctx, http.MethodPost, tablesPath(f.table), object{
		"name": f.table.Table, "location": f.uri(f.table.path()), "properties": asked, "stage-create": true,
		"schema": tableSchema{Type: "struct", Fields: []schemaField{keyField}},
	})
	if err != nil {
		return nil, err
	}
	all := map[string]string{}
	maps.Copy(all, m.Properties) // The catalog may have added its defaults.
	maps.Copy(all, properties)
	delete(all, "format-version")
	// The catalog may have chosen another location, and would give readers credentials only for that.
	m.Properties, m.Location, m.isStaged = all, f.uri(f.table.path()), true
	return m, nil
}

// lastAdded stands for the id that the catalog gives to what the same commit has added.
const lastAdded = -1

// creation returns the updates that make a staged table out of none.
func creation(staged *metadata) []object {
	return []object{
		{"action": "assign-uuid", "uuid": staged.UUID},
		{"action": "upgrade-format-version", "format-version": formatVersion},
		{"action": "add-schema", "schema": staged.schema(staged.CurrentSchema), "last-column-id": staged.LastColumnID},
		{"action": "set-current-schema", "schema-id": lastAdded},
		{"action": "add-spec", "spec": noPartitions},
		{"action": "set-default-spec", "spec-id": lastAdded},
		{"action": "add-sort-order", "sort-order": noOrder},
		{"action": "set-default-sort-order", "sort-order-id": lastAdded},
		{"action": "set-location", "location": staged.Location},
		{"action": "set-properties", "updates": staged.Properties},
	}
}

func (c restCatalog) commit(ctx context.Context, n name, base *metadata, u update) error {
	var shown *int64
	if base.shown() != 0 {
		shown = new(base.shown())
	}
	var updates []object
	requirements := []object{
		{"type": "assert-table-uuid", "uuid": base.UUID},
		{"type": "assert-ref-snapshot-id", "ref": mainBranch, "snapshot-id": shown},
		{"type": "assert-current-schema-id", "current-schema-id": base.CurrentSchema},
		{"type": "assert-last-assigned-field-id", "last-assigned-field-id": base.LastColumnID},
	}
	if base.isStaged {
		updates, requirements = creation(base), []object{{"type": "assert-create"}}
	}
	if !base.hasSchema(u.schema.ID) {
		updates = append(updates,
			object{"action": "add-schema", "schema": u.schema, "last-column-id": u.lastColumnID},
			object{"action": "set-current-schema", "schema-id": lastAdded})
	} else if u.schema.ID != base.CurrentSchema {
		updates = append(updates, object{"action": "set-current-schema", "schema-id": u.schema.ID})
	}
	for _, s := range u.added {
		updates = append(updates, object{"action": "add-snapshot", "snapshot": s})
	}
	for _, name := range slices.Sorted(maps.Keys(u.refs)) {
		updates = append(updates, object{"action": "set-snapshot-ref", "ref-name": name, "type": u.refs[name].Type, "snapshot-id": u.refs[name].Snapshot})
	}
	for _, name := range u.expiredRefs {
		updates = append(updates, object{"action": "remove-snapshot-ref", "ref-name": name})
	}
	for _, id := range u.expired { // Older catalogs take only one id in an update.
		updates = append(updates, object{"action": "remove-snapshots", "snapshot-ids": []int64{id}})
	}
	return c.Call(ctx, http.MethodPost, tablePath(n), object{"updates": updates, "requirements": requirements}, nil)
}

func (c restCatalog) drop(ctx context.Context, n name, _ *metadata) error {
	return c.Call(ctx, http.MethodDelete, tablePath(n), nil, nil)
}
