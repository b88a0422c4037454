package cli

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/codes"
)

func TestUsageErrorsSayWhatToTry(t *testing.T) {
	for line, want := range map[string]string{
		"subscription lst":     "did you mean list?",
		"create s --prefix a":  "did you mean subscription create?",
		"status":               "did you mean cluster status?",
		"subscription --bogus": "unknown flag: --bogus",
		"subscription create --prefix a --snapshot rolling": "missing the subscription's NAME",
		"subscription create s --prefix a --parts 0":        "--parts must be at least 1",
		"subscription list --timeout 0":                     "--timeout must be more than 0",
		"subscription describe":                             "missing the subscription's NAME",
		"subscription create s --prefix --previous-values":  "--prefix needs a value",
		"subscription change s --add-prefix --changes-only": "--add-prefix needs a value",
		"subscription create --file f --initial-scan only":  `"only" is no value of --initial-scan`,
		"subscription create --file a.yaml b.yaml":          "one subscription",
		"subscription create --file a.yaml --file b.yaml":   "one subscription",
		"subscription create s --prefix a..m":               "--range",
		"subscription create s --prefix a -sink=file:s":     "write --sink with two dashes",
		"subscription describe --json true":                 "missing the subscription's NAME",
		"subscription list extra":                           `unexpected argument "extra"`,
		"subscription create s --prefx a":                   "unknown flag: --prefx",
		"consume s --server feed1":                          `"feed1" is not HOST:PORT`,
		"consume s --encoding rot13":                        "choose text, hex or base64",
		"consume s --cert c.pem":                            "--cert and --key go together",
	} {
		var stdout, stderr strings.Builder
		exit := Run(t.Context(), strings.Fields(line), nil, &stdout, &stderr)
		if got := stderr.String(); exit != exitUsage || stdout.Len() > 0 || !strings.Contains(got, want) || !strings.Contains(got, "--help") {
			t.Errorf("%s: exit %d and %q, want %s", line, exit, got, want)
		}
	}
}

func TestNoFlagDropsItsFirstValue(t *testing.T) {
	ofKeys := regexp.MustCompile(`(prefix|range|tables?)$`)
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			_ = flag.Value.Set("1")
			_, list := flag.Value.(pflag.SliceValue)
			if refused := errors.Is(flag.Value.Set("0"), errRepeated); refused == (list || ofKeys.MatchString(flag.Name)) {
				t.Errorf("%s --%s: that a second value is refused is %t", cmd.CommandPath(), flag.Name, refused)
			}
		})
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(newRootCommand())
}

func TestARepeatedFlagIsNamedWithoutItsValue(t *testing.T) {
	for line, want := range map[string]string{
		"subscription create --sink file:a --sink-uri file:hunter2": "--sink: it is given twice",
		"subscription describe --token hunter1 --token=hunter2":     "--token: it is given twice",
		"subscription describe --json --json":                       "missing the subscription's NAME",
	} {
		var out strings.Builder
		if exit := Run(t.Context(), strings.Fields(line), nil, &out, &out); exit != exitUsage || !strings.Contains(out.String(), want) || strings.Contains(out.String(), "hunter") {
			t.Errorf("%s: exit %d and %q, want %s", line, exit, &out, want)
		}
	}
}

func TestEnvironmentFillsOnlyTheFlagsLeftOut(t *testing.T) {
	t.Setenv("FAIRFEED_SCAN_CAP", "3")
	t.Setenv("FAIRFEED_PARTS", "many")
	parse := func(args ...string) (int, error) {
		flags := pflag.NewFlagSet("", pflag.PanicOnError)
		scanCap := flags.Int("scan-cap", 6, "")
		flags.Int("parts", 1, "")
		_ = flags.Parse(args)
		err := applyEnvironment(flags)
		return *scanCap, err
	}
	if got, err := parse("--parts=2"); got != 3 || err != nil {
		t.Errorf("got %d, %v; want the variable's 3", got, err)
	}
	if got, err := parse("--scan-cap=4"); got != 4 || err == nil || !strings.Contains(err.Error(), "FAIRFEED_PARTS") {
		t.Errorf("got %d, %v; want the flag's 4 and an error that names FAIRFEED_PARTS", got, err)
	}
}

func TestAdviceNamesOnlyFlagsThatTheCommandHas(t *testing.T) {
	for _, path := range []string{"consume", "apply", "subscription change", "subscription seek", "subscription verify"} {
		cmd, _, err := newRootCommand().Find(strings.Fields(path))
		if err != nil {
			t.Fatal(err)
		}
		if advice := adviceFor(cmd, codes.Aborted); strings.Contains(advice, "--take-over") != (cmd.Flag("take-over") != nil) {
			t.Errorf("%s advises: %s", path, advice)
		}
	}
}

func TestReferenceNamesEveryCommandAndFlag(t *testing.T) {
	reference, err := os.ReadFile("../../docs/reference.md")
	if err != nil {
		t.Fatal(err)
	}
	expect := func(text string) {
		if !strings.Contains(string(reference), text) {
			t.Errorf("docs/reference.md lacks %s", text)
		}
	}
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		expect(strings.TrimPrefix(cmd.CommandPath(), "fairfeed "))
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) { expect("--" + flag.Name) })
		for _, child := range cmd.Commands() {
			visit(child)
		}
	}
	visit(newRootCommand())
}
