package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

const (
	// These end each document: its key in the store, and its version, in hexadecimal, so that they sort as text.
	keyField, versionField = "_fairfeed_key", "_fairfeed_version"
	// A request of a sweep or a comparison takes pageRows. A query may have 1,024 clauses.
	pageRows, rangesPerQuery = 2000, 500
	// Under segment replication, a replica lacks rows even after a refresh.
	fromPrimaries = "preference=_primary"
	// scrollLife covers all that a reader does with one page.
	scrollLife = "1h"
)

func appendVersion(dst []byte, v destination.Version) []byte {
	var binary [keyed.VersionBytes]byte
	return hex.AppendEncode(dst, keyed.AppendVersion(binary[:0], v))
}

// appendAction lets a row replace one of its own version, and a delete only an earlier one, unless it is a move's.
func appendAction(dst []byte, op *keyed.Op, to index, moves bool) []byte {
	action := `{"index":{"version_type":"external_gte","_id":"`
	if op.Row == nil && moves {
		action = `{"delete":{"version_type":"external_gte","_id":"`
	} else if op.Row == nil {
		action = `{"delete":{"version_type":"external","_id":"`
	}
	dst = append(append(append(dst, action...), op.Key[len(op.Place)+1:]...), `","_index":"`...)
	dst = append(append(dst, to.alias...), `","version":`...)
	if dst = append(strconv.AppendUint(dst, op.Version.CommitTS+to.offset, 10), "}}\n"...); op.Row == nil {
		return dst
	}
	if dst = append(dst, op.Row[:len(op.Row)-1]...); len(op.Row) > len("{}") {
		dst = append(dst, ',')
	}
	dst = hex.AppendEncode(append(dst, `"`+keyField+`":"`...), op.StoreKey)
	return append(appendVersion(append(dst, `","`+versionField+`":"`...), op.Version), "\"}\n"...)
}

// ForgetsDeletes implements keyed.Forgetful. The server does so after index.gc_deletes, and when it restarts.
func (*store) ForgetsDeletes() {}

func (s *store) Apply(ctx context.Context, ops []keyed.Op) ([]keyed.Refusal, error) {
	return s.apply(ctx, ops, false)
}

// apply passes over an op that has lost to a later version, unless it is a move's.
func (s *store) apply(ctx context.Context, ops []keyed.Op, moves bool) (refusals []keyed.Refusal, _ error) {
	var sent []int
	size := 0
	for i := range ops {
		size += len(ops[i].Row) + 256
	}
	body, opened := make([]byte, 0, size), map[string]index{}
	for i := range ops {
		op := &ops[i]
		if len(op.Row) > s.maxValueBytes {
			refusals = append(refusals, keyed.TooLarge(i, op, s.maxValueBytes))
			continue
		}
		to, isOpen := opened[op.Place]
		if !isOpen {
			var err error
			if to, err = s.open(ctx, op.Place, op.Layout.(*layout)); err != nil {
				return nil, err
			}
			opened[op.Place] = to
		}
		body, sent = appendAction(body, op, to, moves), append(sent, i)
	}
	if len(sent) == 0 {
		return refusals, nil
	}
	var answer struct {
		Errors *bool
		Items  json.RawMessage
	}
	path := "_bulk?filter_path=errors,items.*.status,items.*.error"
	if moves {
		path += "&pipeline=_none" // The rows have been through one.
	}
	if err := s.Call(ctx, http.MethodPost, path, body, &answer); err != nil {
		if status, _ := errors.AsType[destination.StatusError](err); status.Code == http.StatusRequestEntityTooLarge {
			err = fmt.Errorf("%w, as by its http.max_content_length", keyed.ErrTooLarge)
		}
		return nil, err
	}
	if answer.Errors != nil && !*answer.Errors {
		return refusals, nil
	}
	more, err := readFailures(answer.Items, sent, moves)
	return append(refusals, more...), err
}

// readFailures refuses a row only for a fault of its own. Any other failure may pass.
func readFailures(text []byte, sent []int, moves bool) (refusals []keyed.Refusal, _ error) {
	var items []map[string]struct{ Error json.RawMessage }
	if err := json.Unmarshal(text, &items); err != nil || len(items) != len(sent) {
		return nil, fmt.Errorf("the answer to a bulk of %d actions does not list them", len(sent))
	}
	for i, item := range items {
		for _, outcome := range item {
			var failure struct{ Type, Reason string }
			_ = json.Unmarshal(outcome.Error, &failure) // One of no known type fails below.
			switch kind := failure.Type; {
			case outcome.Error == nil || kind == "version_conflict_engine_exception" && !moves:
			case kind == "mapper_parsing_exception" || kind == "strict_dynamic_mapping_exception" ||
				kind == "illegal_argument_exception" && faultOfRow.MatchString(failure.Reason):
				summary := "the index's mapping does not take it"
				if field := failedField.FindString(failure.Reason); field != "" {
					summary += ": " + field
				}
				refusals = append(refusals, keyed.Refusal{Op: sent[i], Reason: destination.Quoting{Summary: summary, Full: string(outcome.Error)}})
			case strings.Contains(failure.Reason, aliasPrefix):
				return nil, errors.New("an index has been deleted, or restored with its aliases, or another owner has claimed it")
			default: // The reason may quote a row.
				return nil, fmt.Errorf("the server has failed a write with %.100s; its log may say more", kind)
			}
		}
	}
	return refusals, nil
}

// faultOfRow tells a document's illegal arguments from an index's, such as an alias of two indexes or a missing pipeline.
var faultOfRow = regexp.MustCompile(`^(Document contains at least one immense term|Limit of (total fields|mapping depth|nested)|mapper \[|can't merge|` +
	`DocValuesField|Inconsistency of field|cannot change field|startOffset must|Could not dynamically add mapping)`)

// failedField is the part of a reason that has no value.
var failedField = regexp.MustCompile(`^failed to parse field \[[^]]*\] of type \[\w+\]|^mapping set to strict, dynamic introduction of \[[^]]*\]`)

// Sweep deletes a page at a time, so that no request outlasts its timeout. A document that is written meanwhile is spared.
func (s *store) Sweep(ctx context.Context, sweeps []keyed.Sweep) error {
	for _, sweep := range sweeps {
		to, err := s.open(ctx, sweep.Place, nil)
		if err == nil && to.alias == "" { // The place has no index.
			continue
		} else if err == nil {
			err = s.refresh(ctx, "", to.alias)
		}
		// A backup that is restored beside the index has the alias too.
		own := object{"term": object{"_index": to.name}}
		for some := range slices.Chunk(sweep.Keys, rangesPerQuery) {
			var ranges []object
			for _, r := range some {
				bounds := object{"gte": hex.EncodeToString([]byte(r.Start))}
				if r.End != keys.Everything.End {
					bounds["lt"] = hex.EncodeToString([]byte(r.End))
				}
				ranges = append(ranges, object{"range": object{keyField: bounds}})
			}
			below := object{"range": object{versionField: object{"lt": string(appendVersion(nil, sweep.Below))}}}
			if err == nil {
				err = s.deleteAll(ctx, to, object{"bool": object{"filter": []object{own, below}, "should": ranges, "minimum_should_match": 1}})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *store) deleteAll(ctx context.Context, from index, query object) error {
	for {
		var answer struct {
			Total    int
			TimedOut bool `json:"timed_out"`
			Failures []any
		}
		err := s.Call(ctx, http.MethodPost, from.alias+"/_delete_by_query?conflicts=proceed&refresh=true&"+fromPrimaries,
			object{"query": query, "max_docs": pageRows}, &answer)
		switch {
		case err != nil:
			return err
		case answer.TimedOut || len(answer.Failures) > 0:
			return errors.New("some shards have failed to delete stale rows")
		case answer.Total == 0:
			return nil
		}
	}
}

// Read implements keyed.Reader. It gives a document that has no version of the sink's no key in the store.
func (s *store) Read(ctx context.Context, place string, visit func(*keyed.Op)) error {
	if err := s.refresh(ctx, "", place); isMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	const wanted = "filter_path=_scroll_id,_shards.failed,hits.hits._id,hits.hits._source"
	path, request := url.PathEscape(place)+"/_search?scroll="+scrollLife+"&"+fromPrimaries+"&"+wanted, object{"size": pageRows / 4, "sort": "_doc"}
	p := page{visit: func(id string, source []byte) {
		op := readDocument(source)
		op.Place, op.Key = place, []byte(place+"/"+id)
		visit(&op)
	}}
	defer func() {
		if p.scroll != "" {
			_ = s.Call(context.WithoutCancel(ctx), http.MethodDelete, "_search/scroll", object{"scroll_id": p.scroll}, nil) // The scroll expires anyway.
		}
	}()
	for ; ; p.hits = 0 {
		if err := s.Call(ctx, http.MethodPost, path, request, p.read); err != nil || p.failedShards > 0 {
			return cmp.Or(err, fmt.Errorf("%d shards of %s could not be read", p.failedShards, place))
		}
		if p.hits == 0 {
			return nil
		}
		path, request = "_search/scroll?"+wanted, object{"scroll": scrollLife, "scroll_id": p.scroll}
	}
}

// page is one answer of a scroll. It holds one document at a time, since they may be large.
type page struct {
	visit              func(id string, source []byte)
	scroll             string
	failedShards, hits int
}

func (p *page) read(answer io.Reader) error {
	for decoder := json.NewDecoder(answer); ; {
		token, err := decoder.Token()
		switch token {
		case "_scroll_id":
			err = decoder.Decode(&p.scroll)
		case "failed":
			err = decoder.Decode(&p.failedShards)
		case json.Delim('['):
			for ; err == nil && decoder.More(); p.hits++ {
				var hit struct {
					ID     string          `json:"_id"`
					Source json.RawMessage `json:"_source"`
				}
				if err = decoder.Decode(&hit); err == nil {
					p.visit(hit.ID, hit.Source)
				}
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// FindLossy implements keyed.Mapper.
func (s *store) FindLossy(ctx context.Context, of keyed.Layout) (lossy []string, _ error) {
	l := of.(*layout)
	name, d, err := s.describe(ctx, l.index)
	if isMissing(err) {
		return nil, nil
	}
	for _, c := range l.document.Columns {
		if present, _ := d.Mappings.find(c.Name); present.Type != "" && present.Type != mappingOf(c)["type"] {
			lossy = append(lossy, fmt.Sprintf("what searches find in the field %q of %s, which is mapped as %s and not as %s", c.Name, name, present.Type, mappingOf(c)["type"]))
		}
	}
	return lossy, err
}

// readDocument undoes appendAction. An ingest pipeline may have put the fields in any order.
func readDocument(source []byte) keyed.Op {
	op, hasVersion := keyed.Op{Row: []byte("{")}, false
	decoder := json.NewDecoder(bytes.NewReader(source))
	for _, err := decoder.Token(); err == nil && decoder.More(); {
		var value json.RawMessage
		start := decoder.InputOffset()
		name, _ := decoder.Token() // The page's decoder has checked the syntax.
		switch err = decoder.Decode(&value); name {
		case keyField:
			op.StoreKey, _ = hex.AppendDecode(nil, bytes.Trim(value, `"`))
		case versionField:
			hasVersion = true
		default:
			op.Row = append(append(op.Row, bytes.TrimLeft(source[start:decoder.InputOffset()], ", \t\r\n")...), ',')
		}
	}
	if !hasVersion {
		return keyed.Op{}
	}
	op.Row = append(bytes.TrimSuffix(op.Row, []byte(",")), '}')
	return op
}
