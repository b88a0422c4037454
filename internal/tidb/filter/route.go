package filter

import (
	"errors"
	"fmt"
	"strings"
	"sync"
)

// Routes give tables other names on their way to a sink. The first to match a table decides.
type Routes []route

type route struct {
	from *Filter
	// database and table have placeholders.
	database, table string
}

// ParseRoutes reads rules such as "shop.*=dw.shop_{table}".
func ParseRoutes(rules []string) (routes Routes, _ error) {
	for _, text := range rules {
		r, err := parseRoute(text)
		if err != nil {
			return nil, fmt.Errorf("the route %.100q: %w", text, err)
		}
		routes = append(routes, r)
	}
	return routes, nil
}

func parseRoute(text string) (r route, _ error) {
	from, to := cutLast(text, "=")
	r.database, r.table, _ = strings.Cut(strings.TrimSpace(to), ".")
	switch names, excludes := cutSign(strings.TrimSpace(from)); {
	case excludes || names == "" || r.database == "" || r.table == "" || strings.Contains(r.table, "."):
		return r, errors.New("it must be PATTERN=DATABASE.TABLE, as in shop.*=dw.shop_{table}")
	case strings.ContainsAny(placeholders("", "").Replace(r.database+"."+r.table), "{}*?`\"' "):
		return r, errors.New("its new name may have {database} and {table}, but no other braces, and no wildcards, quotes or spaces")
	default:
		r.from = &Filter{plain: make(map[[2]string]verdict)}
		return r, r.from.add(names, verdict{1, true})
	}
}

func cutLast(text, separator string) (before, after string) {
	if i := strings.LastIndex(text, separator); i >= 0 {
		return text[:i], text[i+len(separator):]
	}
	return text, ""
}

// placeholders has TiCDC's word for a database too.
func placeholders(database, table string) *strings.Replacer {
	return strings.NewReplacer("{database}", database, "{schema}", database, "{table}", table)
}

// Routed is the new names of the tables that one sink has. It is safe for concurrent use.
type Routed struct {
	Routes
	// sources has each table's own name, by the folded new one.
	sources sync.Map
}

// Of returns a table's new name.
func (routes Routes) Of(database, table string) (string, string) {
	for _, r := range routes {
		if r.from.Matches(database, table) {
			names := placeholders(database, table)
			return names.Replace(r.database), names.Replace(r.table)
		}
	}
	return database, table
}

// Add fails if a table would get the name of another.
func (r *Routed) Add(database, table string) error {
	toDatabase, toTable := r.Of(database, table)
	if stored, taken := r.sources.LoadOrStore([2]string{Fold(toDatabase), Fold(toTable)}, [2]string{database, table}); taken {
		other := stored.([2]string)
		return fmt.Errorf("the routes give both %q.%q and %q.%q the name %q.%q; put {database} and {table} in them, or leave one table out",
			other[0], other[1], database, table, toDatabase, toTable)
	}
	return nil
}

// Remove frees a table's new name.
func (r *Routed) Remove(database, table string) {
	database, table = r.Of(database, table)
	r.sources.Delete([2]string{Fold(database), Fold(table)})
}

// Clear frees every name.
func (r *Routed) Clear() { r.sources.Clear() }

// Source returns the own name of the table that has a new one. It returns any other name as it is.
func (r *Routed) Source(database, table string) (string, string) {
	if stored, found := r.sources.Load([2]string{Fold(database), Fold(table)}); found {
		return stored.([2]string)[0], stored.([2]string)[1]
	}
	return database, table
}
