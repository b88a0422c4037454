package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// dashboardQueries returns each query with the labels that its results must have.
func dashboardQueries(t *testing.T) map[string][]string {
	var dashboard struct {
		Templating struct {
			List []struct{ Type, Query string }
		}
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	check(t, json.Unmarshal([]byte(readPage(t, "deploy/grafana.json")), &dashboard))
	queries := make(map[string][]string)
	for _, variable := range dashboard.Templating.List {
		if variable.Type == "query" {
			arguments := regexp.MustCompile(`^label_values\((.*), (\w+)\)$`).FindStringSubmatch(variable.Query)
			queries[arguments[1]] = arguments[2:]
		}
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries[target.Expr] = regexp.MustCompile(`\w+`).FindAllString(target.LegendFormat, -1)
		}
	}
	return queries
}

func hasSeries(prometheus, query string, labels []string) bool {
	response, err := http.PostForm("http://"+prometheus+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var answer struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if json.NewDecoder(response.Body).Decode(&answer) != nil || len(answer.Data.Result) == 0 {
		return false
	}
	for _, label := range labels {
		if answer.Data.Result[0].Metric[label] == "" {
			return false
		}
	}
	return true
}

func TestEveryQueryOfTheDashboardFindsItsSeries(t *testing.T) {
	testtool.Find(t, "prometheus")
	cluster, address := newLab(t, "store.data.0.rows_per_shard=20000"), proc.NewAddress()
	sh := cluster.shell(t)
	sh.ok("fairfeed subscription create slow --range .. --scan-rate 1000; fairfeed subscription create live --prefix order/")
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	t.Cleanup(receiver.Close)
	sh.ok("fairfeed subscription create hook --prefix order/ --snapshot=no --sink " + receiver.URL)
	sh.start("fairfeed consume live --ack")
	sh.start("fairfeed consume slow --ack")
	prometheus := sh.start(fmt.Sprintf(`
		echo '{global: {scrape_interval: 1s}, scrape_configs: [{job_name: fairfeed, static_configs: [{targets: [%s]}]}]}' > prometheus.yml
		exec prometheus --config.file prometheus.yml --storage.tsdb.path data --web.listen-address %s`, cluster.server, address))

	queries := dashboardQueries(t)
	if len(queries) < 20 {
		t.Fatalf("the dashboard has only %d queries", len(queries))
	}
	variables := strings.NewReplacer("$job", "fairfeed", "$subscription", "(slow|live|hook)", "$__rate_interval", "5m")
	for query, labels := range queries {
		query = variables.Replace(query)
		prometheus.until(fmt.Sprint("found ", labels, " in ", query), func() bool { return hasSeries(address, query, labels) })
	}
}
