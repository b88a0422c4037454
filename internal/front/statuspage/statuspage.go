// Package statuspage renders the read-only page that every puller serves. The
// server draws everything; a small script only fetches the page again.
package statuspage

import (
	"bytes"
	"embed"
	"html/template"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
)

const (
	rowsPerPage   = 50
	slowestShards = 10
	contentPolicy = "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; img-src 'self'; " +
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'"
)

var (
	//go:embed assets
	assets embed.FS
	//go:embed templates
	templateFiles embed.FS
	templates     = template.Must(template.New("").Funcs(formats).ParseFS(templateFiles, "templates/*.html"))
)

// New returns the handler for / and /assets/. The puller calls itself self.
func New(cluster *monitor.Monitor, self string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/assets/", http.FileServerFS(assets))
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		query := r.URL.Query()
		page := view{Sample: cluster.Sample(), Self: self, Version: version.String(), Name: query.Get("subscription")}
		httpStatus := http.StatusOK
		if page.Name == "" {
			number, _ := strconv.Atoi(query.Get("page")) // Anything else is the first page.
			page.Overview = newOverview(page.Sample, query.Get("filter"), number)
		} else {
			described, err := cluster.Describe(r.Context(), page.Name, slowestShards)
			page.setDetail(described, err)
			if status.Code(err) == codes.NotFound {
				httpStatus = http.StatusNotFound
			}
		}
		render(w, httpStatus, page)
	})
	return mux
}

func render(w http.ResponseWriter, httpStatus int, page view) {
	var html bytes.Buffer
	if err := templates.ExecuteTemplate(&html, "page.html", page); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", contentPolicy)
	w.WriteHeader(httpStatus)
	_, _ = html.WriteTo(w) // Fails only if the reader has gone.
}

// view is what the templates see: the overview, or the subscription called Name.
type view struct {
	monitor.Sample
	Self, Version string

	Overview *overview

	Name      string
	Detail    *monitor.Subscription
	DetailErr error
}

func (v *view) setDetail(described *fairfeedv1.Subscription, err error) {
	v.DetailErr = err
	if err != nil {
		return
	}
	v.Detail = &monitor.Subscription{Subscription: described}
	if i := slices.IndexFunc(v.Subscriptions, func(s monitor.Subscription) bool { return s.GetSpec().GetName() == v.Name }); i >= 0 {
		v.Detail.History = v.Subscriptions[i].History
	}
}

// overview holds one page of the subscriptions that match a filter, and totals over all of them.
type overview struct {
	Filter               string
	Rows                 []monitor.Subscription
	Matches, Page, Pages int

	Late, ConsumersInTrouble, Incomplete, Failed, Scanning int
	// WorstLag is negative if unknown.
	WorstLag         float64
	ChangesPerSecond float64
	// Nodes lists the unreachable ones first.
	Nodes []*fairfeedv1.NodeStatus
}

func newOverview(sample monitor.Sample, filter string, page int) *overview {
	o := &overview{Filter: strings.TrimSpace(filter), WorstLag: -1}
	wanted := strings.ToLower(o.Filter)
	for _, s := range sample.Subscriptions {
		o.count(s)
		if strings.Contains(strings.ToLower(s.GetSpec().GetName()), wanted) || slices.Contains(labels(s), wanted) {
			o.Rows = append(o.Rows, s)
		}
	}
	o.Matches = len(o.Rows)
	o.Pages = max(1, (o.Matches+rowsPerPage-1)/rowsPerPage)
	o.Page = min(max(1, page), o.Pages)
	o.Rows = o.Rows[(o.Page-1)*rowsPerPage : min(o.Page*rowsPerPage, o.Matches)]

	for _, p := range sample.Cluster.GetPullers() {
		o.ChangesPerSecond += p.GetChangesPerSecond()
	}
	o.Nodes = slices.SortedStableFunc(slices.Values(sample.Cluster.GetNodes()), func(a, b *fairfeedv1.NodeStatus) int {
		return len(b.GetUnreachableFrom()) - len(a.GetUnreachableFrom())
	})
	return o
}

// labels returns the words that the page shows as the state of s.
func labels(s monitor.Subscription) []string {
	return append(strings.Split(s.StateLabel(), ", "), s.Trouble())
}

func (o *overview) count(s monitor.Subscription) {
	switch s.GetState() {
	case fairfeedv1.Subscription_FAILED, fairfeedv1.Subscription_HELD:
		o.Failed++
	case fairfeedv1.Subscription_SCANNING:
		o.Scanning++
	}
	o.WorstLag = max(o.WorstLag, s.Lag())
	if s.Late() {
		o.Late++
	}
	if s.Incomplete() {
		o.Incomplete++
	}
	if s.ConsumerInTrouble() {
		o.ConsumersInTrouble++
	}
}

// Previous and Next are the neighbouring pages' numbers.
func (o *overview) Previous() int { return o.Page - 1 }
func (o *overview) Next() int     { return o.Page + 1 }
