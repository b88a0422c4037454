package condition

import (
	"bytes"
	"fmt"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// truth is SQL's, in the order that makes AND the least of its terms, and OR the greatest.
type truth int8

const no, undecided, yes truth = -1, 0, 1

// comparisons gives each one's result if the left side is less, equal and greater.
var comparisons = map[string][3]truth{
	"=": {no, yes, no}, "<=>": {no, yes, no}, "<>": {yes, no, yes}, "!=": {yes, no, yes},
	"<": {yes, no, no}, "<=": {yes, yes, no}, ">": {no, no, yes}, ">=": {no, yes, yes},
}

type test func(values []row.Value) truth

// bind needs all the columns that c names.
func (c *Condition) bind(columns []*fairfeedv1.Column) (_ test, err error) {
	terms := make([]test, len(c.terms))
	for i, term := range c.terms {
		if terms[i], err = term.bind(columns); err != nil {
			return nil, err
		}
	}
	switch c.operator {
	case "NOT":
		return func(values []row.Value) truth { return -terms[0](values) }, nil
	case "TRUE":
		return func(values []row.Value) truth { return 2*max(terms[0](values), undecided) - 1 }, nil
	case "LIKE":
		return like(columns, c.operands[0].value, c.operands[1])
	case "AND":
		return decidedBy(no, terms), nil
	case "OR":
		return decidedBy(yes, terms), nil
	}
	operands, err := bindOperands(c.operands, columns)
	switch {
	case err != nil:
		return nil, err
	case c.operator == "IN":
		return among(operands[0], operands[1:]), nil
	}
	return compare(c.operator, operands[0], operands[1]), nil
}

// decidedBy gives decisive if any term does.
func decidedBy(decisive truth, terms []test) test {
	return func(values []row.Value) truth {
		result := -decisive
		for i := 0; i < len(terms) && result != decisive; i++ {
			result = decisive * max(decisive*result, decisive*terms[i](values))
		}
		return result
	}
}

func compare(operator string, left, right *operand) test {
	results, nullSafe := comparisons[operator], operator == "<=>"
	return func(values []row.Value) truth {
		switch leftNull, rightNull := left.load(values), right.load(values); {
		case !leftNull && !rightNull:
			return results[bytes.Compare(left.key, right.key)+1]
		case !nullSafe:
			return undecided
		case leftNull == rightNull:
			return yes
		}
		return no
	}
}

func among(left *operand, list []*operand) test {
	constants := make(map[string]bool)
	terms := []test{func(values []row.Value) truth {
		switch {
		case left.load(values):
			return undecided
		case constants[string(left.key)]:
			return yes
		}
		return no
	}}
	for _, item := range list {
		if item.appendKey == nil && !item.null {
			constants[string(item.key)] = true
		} else {
			terms = append(terms, compare("=", left, item))
		}
	}
	return decidedBy(yes, terms)
}

// operand is a constant, or if it has appendKey a column. Keys compare as the values do.
type operand struct {
	key       []byte
	null      bool
	column    int
	appendKey func([]byte, row.Value) []byte
}

func (o *operand) load(values []row.Value) (null bool) {
	if o.appendKey != nil {
		if o.null = values[o.column].IsNull(); !o.null {
			o.key = o.appendKey(o.key[:0], values[o.column])
		}
	}
	return o.null
}

func bindOperands(tokens []token, columns []*fairfeedv1.Column) ([]*operand, error) {
	var named []*fairfeedv1.Column
	operands, compared := make([]*operand, len(tokens)), 0
	for i, t := range tokens {
		if operands[i] = (&operand{null: t.kind == null}); t.kind != null {
			compared++
		}
		if t.kind != name {
			continue
		}
		index := indexOf(columns, t.value)
		named, operands[i] = append(named, columns[index]), &operand{column: index, appendKey: func(key []byte, _ row.Value) []byte { return key }}
	}
	if compared == 1 { // A column of any type can be tested for NULL.
		return operands, nil
	}
	d, err := commonDomain(named, tokens)
	for i := 0; i < len(tokens) && err == nil; i++ {
		ok := true
		if t := tokens[i]; t.kind == name {
			operands[i].appendKey = d.appendKey
		} else if t.kind != null {
			operands[i].key, ok = d.constant(t)
		}
		if !ok {
			err = fmt.Errorf("its column %q is compared with %.40q, and takes %s", named[0].Name, tokens[i].value, d.takes)
		}
	}
	return operands, err
}
