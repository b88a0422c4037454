package cli

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/spf13/cobra"
	"pgregory.net/rapid"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

func TestASpecIsReadBackAsItWasPrinted(t *testing.T) {
	words := rapid.SampledFrom([]string{"", "a", "-", " ", "'", `"`, "#", ": ", "!", "*", "..", ".", ",", "\n", "\xff", "é", `\xe9`, "hex:", "null", "010", "~", "\u2028", "&"})
	key := rapid.Custom(func(t *rapid.T) []byte { return []byte(words.Draw(t, "") + words.Draw(t, "") + words.Draw(t, "")) })
	rapid.Check(t, func(t *rapid.T) {
		spec := &fairfeedv1.SubscriptionSpec{
			Name: rapid.SampledFrom([]string{"orders", "null", "007", "1e3", "no"}).Draw(t, "name"), Parts: rapid.Uint32Range(1, 100).Draw(t, "parts"),
			Start: fairfeedv1.SubscriptionSpec_Start(rapid.IntRange(0, 3).Draw(t, "start")), PreviousValues: rapid.Bool().Draw(t, "previous"),
			Priority: fairfeedv1.SubscriptionSpec_Priority(rapid.IntRange(0, 2).Draw(t, "priority")), ScanRowsPerSecond: rapid.Uint64().Draw(t, "rate"),
			Copy: fairfeedv1.SubscriptionSpec_Copy(rapid.IntRange(0, 2).Draw(t, "copy")),
		}
		if spec.Start == fairfeedv1.SubscriptionSpec_TIMESTAMP {
			spec.StartTs = 450_000_000_000_000_001
		}
		if rapid.Bool().Draw(t, "tables") {
			spec.Tables, spec.NewTables, spec.Columns = []string{"*.*", "!shop.cards", "-shop.tmp"}, []string{"shop.log*"}, []string{"!password", "shop.users: id"}
			spec.Where = []string{"shop.users: name = 'a" + rapid.SampledFrom([]string{"''", " #", "\n", "é", ": ", "\n  !"}).Draw(t, "text") + "'"}
			spec.Swaps, spec.Renames = fairfeedv1.SubscriptionSpec_SWAPS_STOP, fairfeedv1.SubscriptionSpec_RENAMES_DROP
		} else {
			spec.Prefixes = rapid.SliceOfN(key, 0, 3).Draw(t, "prefixes")
			spec.Ranges = []*fairfeedv1.KeyRange{{Start: key.Draw(t, "from"), End: key.Draw(t, "to")}}
		}
		if _, err := subscription.ParseSpec(spec); err != nil {
			t.Skip(err)
		}
		var text bytes.Buffer
		if err := writeYAML(&text, spec); err != nil {
			t.Fatal(err)
		}
		t.Log(text.String())
		cmd := new(cobra.Command)
		cmd.SetIn(&text)
		file, err := readSpecFile(cmd, "-")
		if err != nil {
			t.Fatal(err)
		}
		if got := file.spec; !reflect.DeepEqual(fieldsOf(got), fieldsOf(spec)) || !reflect.DeepEqual(keysOf(got), keysOf(spec)) || got.Start != spec.Start {
			t.Fatalf("it is read as %v", got)
		}
	})
}
