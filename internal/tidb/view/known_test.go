package view

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestASecondLeftoverKeepsItsRulesWhenItIsAdmitted(t *testing.T) {
	steps := stepsOf("> 1 t a b; > 2 _t_gho a b; 1 t a b > 1 _t_del a b, 2 _t_gho a b > 2 t a b; 1 _t_del a b >; " +
		"> 3 _t_gho a b; 2 t a b > 2 _t_del a b, 3 _t_gho a b > 3 t a b; 2 _t_del a b > 2 kept a b")
	var wrong error
	if rules, err := played("shop.t: !b", steps, "7 shop.t: !b||shop.kept"); err == nil && shown(rules, steps[6].Changes[0].After) != "a" {
		wrong = errors.New("it sends the withheld column")
	}
	testtool.KnownIssue(t, "renamed-leftover-loses-its-rules", wrong)
}

func TestRareHistoriesLeakNothingAndMissNoTable(t *testing.T) {
	for _, seed := range []uint64{530701, 267832, 693025} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			var wrong error
			if failed := playScript(firstToolsSeed+seed, new(script), make(map[string]int), (*model).run); failed.kind != "" {
				first, _, _ := strings.Cut(failed.text, "\n")
				wrong = errors.New(first)
			}
			testtool.KnownIssue(t, "rare-histories-of-withholding", wrong)
		})
	}
}

func TestAToolsCutNamesPassWithNoStop(t *testing.T) {
	steps := stepsOf(strings.ReplaceAll("> 1 T a; > 2 _T_n a; 1 T a > 1 _T_o a, 2 _T_n a > 2 T a", "T", strings.Repeat("t", 61)))
	testtool.KnownIssue(t, "cut-names-stop-a-tool", must(played("||!shop.x*", steps[:1])).Check(steps[2]))
}
