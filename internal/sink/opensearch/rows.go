package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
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
)

func appendVersion(dst []byte, v destination.Version) []byte {
	var binary [keyed.VersionBytes]byte
	return hex.AppendEncode(dst, keyed.AppendVersion(binary[:0], v))
}

// appendAction lets a row replace one of its own version, and a delete only an earlier one.
func appendAction(dst []byte, op *keyed.Op, to index) []byte {
	action := `{"index":{"version_type":"external_gte","_id":"`
	if op.Row == nil {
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

func (s *store) Apply(ctx context.Context, ops []keyed.Op) (refusals []keyed.Refusal, _ error) {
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
		body, sent = appendAction(body, op, to), append(sent, i)
	}
	if len(sent) == 0 {
		return refusals, nil
	}
	var answer struct {
		Errors *bool
		Items  json.RawMessage
	}
	if err := s.Call(ctx, http.MethodPost, "_bulk?filter_path=errors,items.*.status,items.*.error", body, &answer); err != nil {
		return nil, err
	}
	if answer.Errors != nil && !*answer.Errors {
		return refusals, nil
	}
	more, err := readFailures(answer.Items, sent)
	return append(refusals, more...), err
}

// readFailures takes for refused only what the server has failed to parse. Any other failure may pass.
func readFailures(text []byte, sent []int) (refusals []keyed.Refusal, _ error) {
	var items []map[string]struct{ Error json.RawMessage }
	if err := json.Unmarshal(text, &items); err != nil || len(items) != len(sent) {
		return nil, fmt.Errorf("the answer to a bulk of %d actions does not list them", len(sent))
	}
	for i, item := range items {
		for _, outcome := range item {
			var failure struct{ Type, Reason string }
			_ = json.Unmarshal(outcome.Error, &failure) // One of no known type fails below.
			switch kind := failure.Type; {
			case outcome.Error == nil || kind == "version_conflict_engine_exception":
			case kind == "mapper_parsing_exception" || kind == "strict_dynamic_mapping_exception" || kind == "illegal_argument_exception":
				summary := "the index's mapping does not take it"
				if field := failedField.FindString(failure.Reason); field != "" {
					summary += ": " + field
				}
				refusals = append(refusals, keyed.Refusal{Op: sent[i], Reason: destination.Quoting{Summary: summary, Full: string(outcome.Error)}})
			case strings.Contains(failure.Reason, aliasPrefix):
				return nil, errors.New("an index has been deleted or restored, or another owner has claimed it")
			default: // The reason may quote a row.
				return nil, fmt.Errorf("the server has failed a write with %.100s; its log may say more", kind)
			}
		}
	}
	return refusals, nil
}

// failedField is the part of a reason that has no value.
var failedField = regexp.MustCompile(`^failed to parse field \[[^]]*\] of type \[\w+\]|^mapping set to strict, dynamic introduction of \[[^]]*\]`)

// Sweep deletes a page at a time, so that no request outlasts its timeout. A document that is written meanwhile is spared.
func (s *store) Sweep(ctx context.Context, sweeps []keyed.Sweep) error {
	for _, sweep := range sweeps {
		to, err := s.open(ctx, sweep.Place, nil)
		if err == nil {
			err = s.refresh(ctx, to.alias)
		}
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
				err = s.deleteAll(ctx, to, object{"bool": object{"filter": below, "should": ranges, "minimum_should_match": 1}})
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
		err := s.Call(ctx, http.MethodPost, from.alias+"/_delete_by_query?conflicts=proceed&refresh=true", object{"query": query, "max_docs": pageRows}, &answer)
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

// Read implements keyed.Reader. It leaves out the documents that have no version of the sink's.
func (s *store) Read(ctx context.Context, place string, visit func(*keyed.Op)) error {
	if err := s.refresh(ctx, place); isMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	path, request := url.PathEscape(place)+"/_search?scroll=1m", object{"size": pageRows / 4, "sort": "_doc"}
	for {
		var page struct {
			Scroll string `json:"_scroll_id"`
			Shards shards `json:"_shards"`
			Hits   struct {
				Hits []struct {
					ID     string          `json:"_id"`
					Source json.RawMessage `json:"_source"`
				}
			}
		}
		if err := s.Call(ctx, http.MethodPost, path, request, &page); err != nil || page.Shards.Failed > 0 {
			return cmp.Or(err, fmt.Errorf("%d shards of %s could not be read", page.Shards.Failed, place))
		}
		if len(page.Hits.Hits) == 0 {
			_ = s.Call(ctx, http.MethodDelete, "_search/scroll", object{"scroll_id": page.Scroll}, nil) // It expires anyway.
			return nil
		}
		for _, hit := range page.Hits.Hits {
			if op, isOurs := readDocument(hit.Source); isOurs {
				op.Place, op.Key = place, []byte(place+"/"+hit.ID)
				visit(&op)
			}
		}
		path, request = "_search/scroll", object{"scroll": "1m", "scroll_id": page.Scroll}
	}
}

// readDocument undoes appendAction. Whatever follows the sink's fields stays in the row, and so makes it differ.
func readDocument(source []byte) (op keyed.Op, isOurs bool) {
	at := bytes.LastIndex(source, []byte(`"`+keyField+`":`))
	own := ownFields.FindSubmatch(source[max(at, 0):])
	if own == nil {
		return op, false
	}
	op.StoreKey, _ = hex.AppendDecode(nil, own[1])
	op.Row = append(bytes.TrimSuffix(source[:at:at], []byte(",")), source[at+len(own[0]):]...)
	return op, true
}

var ownFields = regexp.MustCompile(`^"` + keyField + `":"(\w*)","` + versionField + `":"\w*"`)
