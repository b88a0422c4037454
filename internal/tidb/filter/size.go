package filter

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
)

// MaxSteps bounds what a subscription's regular expressions compile to, at up to about 60 bytes a step.
const MaxSteps = 2_000_000

// quotedOrSlashed passes over a slash that is escaped or in quotes.
var quotedOrSlashed = regexp.MustCompile("(?s)\\\\.|`[^`]*`|" + `"[^"]*"|'[^']*'|/((?:\\.|[^\\/])+)/`)

// CheckSize refuses rules of any kind whose regular expressions would fill a puller's memory, without compiling them.
// Those that it keeps count too, but are never refused: stored rules must open whatever their size.
func CheckSize(kept, added []string) error {
	steps := 0
	for i, text := range slices.Concat(kept, added) {
		for _, match := range quotedOrSlashed.FindAllStringSubmatch(text[:min(len(text), MaxBytes)], -1) {
			if parsed, err := syntax.Parse(match[1], syntax.Perl); err == nil {
				steps += stepsOf(parsed)
			}
			if steps > MaxSteps && i >= len(kept) {
				return fmt.Errorf("with %.100q, the rules' regular expressions are over the limit of %d steps; write + or * in place of large counts in {}", text, MaxSteps)
			}
		}
	}
	return nil
}

func stepsOf(expression *syntax.Regexp) int {
	steps := 1 + len(expression.Rune)
	for _, part := range expression.Sub {
		steps += stepsOf(part) * max(expression.Min, expression.Max, 1)
	}
	return steps
}
