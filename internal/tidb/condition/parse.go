// Package condition reads a small part of SQL's WHERE, and tests rows against it.
// Where SQL would convert a value and lose some of it, the condition is refused.
package condition

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MaxDepth bounds the nesting of parentheses and NOT.
const MaxDepth = 100

// Condition is not yet bound to a table. It never changes.
type Condition struct {
	// operator is AND, OR, NOT or TRUE, which have terms. Or it is IN, LIKE or a comparison, which have operands.
	operator string
	terms    []*Condition
	operands []token
	// columns is set only at the top.
	columns []string
}

// Parse reads comparisons, IN, BETWEEN, LIKE, IS NULL, IS TRUE after a parenthesis, AND, OR and NOT, or just TRUE.
func Parse(source string) (*Condition, error) {
	if strings.EqualFold(strings.TrimSpace(source), "TRUE") {
		return &Condition{operator: "AND"}, nil
	}
	p := &parser{rest: source}
	p.advance()
	c := p.either(0)
	if p.next.kind != end {
		p.fail("AND, OR or the end")
	}
	c.columns = slices.Compact(slices.Sorted(slices.Values(p.columns)))
	return c, p.err
}

// IsTrue reports whether it is just TRUE.
func (c *Condition) IsTrue() bool { return c.operator == "AND" && len(c.terms) == 0 }

// Columns returns the names that it uses.
func (c *Condition) Columns() []string { return c.columns }

// parser finds no further token after its first error.
type parser struct {
	next token
	// at is the source from next on, and rest what follows that.
	at, rest string
	columns  []string
	err      error
}

func (p *parser) advance() {
	p.at = strings.TrimSpace(p.rest)
	p.next, p.rest = cutToken(p.at)
}

func (p *parser) fail(expected string) {
	place := fmt.Sprintf("%.30q", p.at)
	if p.at == "" {
		place = "the end"
	}
	p.stop(fmt.Errorf("expected %s at %s; a condition has only comparisons, IN, BETWEEN, LIKE, IS NULL, AND, OR and NOT", expected, place))
}

func (p *parser) stop(err error) {
	if p.err == nil {
		p.err, p.next, p.rest = err, token{}, ""
	}
}

func (p *parser) take(keyword string) bool {
	found := (p.next.kind == word || p.next.kind == symbol) && strings.EqualFold(p.next.value, keyword)
	if found {
		p.advance()
	}
	return found
}

func (p *parser) expect(keyword string) {
	if !p.take(keyword) {
		p.fail(keyword)
	}
}

func (p *parser) either(depth int) *Condition {
	return p.joined("OR", func() *Condition { return p.joined("AND", func() *Condition { return p.term(depth) }) })
}

func (p *parser) joined(operator string, term func() *Condition) *Condition {
	terms := []*Condition{term()}
	for p.take(operator) {
		terms = append(terms, term())
	}
	if len(terms) == 1 {
		return terms[0]
	}
	return &Condition{operator: operator, terms: terms}
}

func (p *parser) term(depth int) *Condition {
	switch {
	case depth > MaxDepth:
		p.stop(fmt.Errorf("it is nested deeper than the limit of %d", MaxDepth))
	case p.take("NOT"):
		return negateIf(true, p.term(depth+1))
	case p.take("("):
		c := p.either(depth + 1)
		if p.expect(")"); p.take("IS") {
			c = negateIf(p.take("NOT"), &Condition{operator: "TRUE", terms: []*Condition{c}})
			p.expect("TRUE")
		}
		return c
	}
	return p.predicate()
}

func negateIf(negated bool, c *Condition) *Condition {
	if negated {
		return &Condition{operator: "NOT", terms: []*Condition{c}}
	}
	return c
}

func (p *parser) predicate() *Condition {
	c, negated := &Condition{operands: []token{p.operand()}}, false
	switch _, compares := comparisons[p.next.value]; {
	case compares && p.next.kind == symbol:
		c.operator = p.next.value
		p.advance()
		c.operands = append(c.operands, p.operand())
	case p.take("IS"):
		negated = p.take("NOT")
		p.expect("NULL")
		c.operator, c.operands = "<=>", append(c.operands, token{kind: null})
	default:
		negated = p.take("NOT")
		p.negatable(c)
	}
	if !slices.ContainsFunc(c.operands, func(operand token) bool { return operand.kind == name }) {
		p.stop(errors.New("a comparison has no column; quote a column's name with backticks"))
	}
	return negateIf(negated, c)
}

// negatable reads what follows c's first operand and any NOT.
func (p *parser) negatable(c *Condition) {
	switch subject := c.operands[0]; {
	case p.take("IN"):
		p.expect("(")
		for more := true; more; more = p.take(",") {
			c.operands = append(c.operands, p.operand())
		}
		p.expect(")")
		c.operator = "IN"
	case subject.kind == name && p.take("BETWEEN"):
		low := p.operand()
		p.expect("AND")
		high := p.operand()
		if low.isApproximate() != high.isApproximate() { // SQL would compare all three as doubles.
			p.stop(errors.New("of the bounds of BETWEEN, both or neither must have an exponent"))
		}
		c.operator, c.terms = "AND", []*Condition{{operator: ">=", operands: []token{subject, low}}, {operator: "<=", operands: []token{subject, high}}}
	case subject.kind == name && p.take("LIKE"):
		if c.operator, c.operands = "LIKE", append(c.operands, p.operand()); c.operands[1].kind != text && c.operands[1].kind != null {
			p.stop(errors.New("LIKE takes a pattern in quotes"))
		}
	default:
		p.fail("a comparison")
	}
}

var constants = map[string]token{"NULL": {kind: null}, "TRUE": {number, "1"}, "FALSE": {number, "0"}}

func (p *parser) operand() token {
	operand, upper := p.next, strings.ToUpper(p.next.value)
	switch constant, isConstant := constants[upper]; {
	case operand.kind == word && isConstant:
		operand = constant
	case operand.kind == word && !slices.Contains([]string{"AND", "OR", "NOT", "IN", "IS"}, upper):
		operand.kind = name
	case operand.kind < name || operand.kind > hexadecimal:
		p.fail("a column or a constant")
	}
	if p.advance(); operand.kind == name {
		p.columns = append(p.columns, operand.value)
	}
	return operand
}
