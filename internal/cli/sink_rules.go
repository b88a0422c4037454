package cli

import (
	"slices"
	"strings"

	"github.com/spf13/pflag"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

var errRulesWithoutSink = usagef("--route and --skip are for a sink, and the subscription has none")

func sinkRuleFlags(flags *pflag.FlagSet, rules *sinkkind.Rules, more string) {
	flags.StringArrayVar(&rules.Routes, "route", nil,
		"`PATTERN=DATABASE.TABLE` that renames tables at the sink, such as 'shop.*=dw.shop_{table}'; may be repeated, and the first match decides"+more)
	flags.StringArrayVar(&rules.Skip, "skip", nil, "`EVENTS` that the sink goes without, to keep an archive: any of delete,truncate,drop"+more)
}

// setSinkRules completes an update. What neither its URI nor a flag gives stays as it is.
func (in *invocation) setSinkRules(request *fairfeedv1.UpdateSubscriptionRequest, given sinkkind.Rules) error {
	sub, err := call(in, in.api.DescribeSubscription, &fairfeedv1.DescribeSubscriptionRequest{Name: request.Name})
	if err != nil {
		return err
	}
	uri, present := sinkkind.CutRules(sub.GetSpec().GetSink())
	var inURI sinkkind.Rules
	if request.Sink != nil {
		uri, inURI = sinkkind.CutRules(*request.Sink)
	}
	if uri == "" {
		return errRulesWithoutSink
	}
	replace := func(present, given []string) []string {
		if len(given) == 0 {
			return present
		}
		return slices.DeleteFunc(given, func(text string) bool { return text == "" })
	}
	request.Sink = new(sinkkind.Rules{
		Routes: replace(present.Routes, append(inURI.Routes, given.Routes...)), Skip: replace(present.Skip, append(inURI.Skip, given.Skip...)),
	}.AddTo(uri))
	return nil
}

// sinkURI shows its rules apart.
func (p page) sinkURI(uri string) {
	rest, rules := sinkkind.CutRules(uri)
	p.row("Sink:", rest)
	for _, route := range rules.Routes {
		p.row("Route:", route)
	}
	if skips := sinkkind.SkipsOf(uri); skips.Any() {
		p.row("Archive:", "it skips "+strings.Join(skips.Words(), ", ")+", and so keeps rows that the store no longer has")
	}
}
