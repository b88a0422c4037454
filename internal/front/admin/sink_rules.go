package admin

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

func routesOf(uri string) filter.Routes {
	_, rules := sinkkind.CutRules(uri)
	routes, _ := filter.ParseRoutes(rules.Routes) // The sink's check refuses wrong ones.
	return routes
}

// reroutesReceiver reports whether uri gives sub's webhook other routes. A failed subscription gets a new epoch before it goes on.
func reroutesReceiver(sub *catalog.Subscription, uri string) bool {
	_, former := sinkkind.CutRules(sub.Options().Sink)
	_, next := sinkkind.CutRules(uri)
	return sub.SinkKind().Nameless && sub.Failure == "" && !slices.Equal(former.Routes, next.Routes)
}

// checkRoutes refuses routes that give two of the present tables one name. The sink itself stops at a later collision.
// It also refuses a route that matches no table, unless the former URI has it: its tables may have gone since.
func (s *Service) checkRoutes(ctx context.Context, uri, former string, tableRules []string) error {
	routed := filter.Routed{Routes: routesOf(uri)}
	if len(routed.Routes) == 0 || len(tableRules) == 0 {
		return nil
	}
	tables, err := s.presentTables(ctx, tableRules)
	if err != nil {
		return err
	}
	names := filter.NewNames(tableRules)
	for _, table := range tables {
		names.Add(table.Database, table.Name)
		if err := routed.Add(table.Database, table.Name); err != nil {
			return status.Error(codes.InvalidArgument, err.Error())
		}
	}
	_, next := sinkkind.CutRules(uri)
	_, known := sinkkind.CutRules(former)
	return invalidIf(names.CheckRoutes(slices.DeleteFunc(next.Routes, func(route string) bool { return slices.Contains(known.Routes, route) })))
}

// checkStaysArchive refuses a URI for sub's present destination that would pass off the rows it has kept as the store's.
func checkStaysArchive(sub *catalog.Subscription, uri string) error {
	next := sinkkind.SkipsOf(uri).Words()
	lost := slices.DeleteFunc(sinkkind.SkipsOf(sub.Options().Sink).Words(), func(word string) bool { return slices.Contains(next, word) })
	if len(lost) == 0 {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the sink's destination is an archive, and must go on skipping %s; "+
		"move the sink to an empty destination, or delete the subscription", strings.Join(lost, ", "))
}

func (s *Service) presentTables(ctx context.Context, rules []string) ([]*fairfeedv1.Table, error) {
	now, err := s.cfg.Catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	return s.cfg.Tables.Definitions(ctx, rules, now)
}
