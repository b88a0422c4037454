package kafkaserver

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/hamba/avro/v2"
)

// Registry stands in for Confluent's schema registry. As that does by default, it demands that a subject's new schema can read its last.
type Registry struct {
	URL string

	mu sync.Mutex
	// schemas is by id, from 1. subjects has each one's ids.
	schemas  []string
	subjects map[string][]int
	lenient  bool
}

// StartRegistry starts one that ends with the test. If password is set, the user "feed" must give it.
func StartRegistry(t testing.TB, password string) *Registry {
	r, mux := &Registry{subjects: map[string][]int{}}, http.NewServeMux()
	mux.HandleFunc("GET /schemas/types", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `["AVRO"]`) })
	mux.HandleFunc("POST /subjects/{subject}/versions", r.register)
	mux.HandleFunc("GET /subjects/{subject}/versions", r.find)
	mux.HandleFunc("GET /subjects/{subject}/versions/{version}", r.find)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if user, given, _ := request.BasicAuth(); password != "" && (user != "feed" || given != password) {
			refuse(w, http.StatusUnauthorized, "Unauthorized")
			return
		}
		mux.ServeHTTP(w, request)
	}))
	t.Cleanup(server.Close)
	r.URL = server.URL
	return r
}

func refuse(w http.ResponseWriter, status int, reason any) {
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(map[string]any{"error_code": status, "message": fmt.Sprint(reason)})
}

func parse(schema string) (avro.Schema, error) {
	return avro.ParseWithCache(schema, "", new(avro.SchemaCache))
}

func (r *Registry) register(w http.ResponseWriter, request *http.Request) {
	var body struct{ Schema string }
	_ = json.NewDecoder(request.Body).Decode(&body) // What is not JSON has no schema.
	schema, err := parse(body.Schema)
	if err != nil {
		refuse(w, http.StatusUnprocessableEntity, err)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.schemas, body.Schema) {
		r.schemas = append(r.schemas, body.Schema)
	}
	id, subject := slices.Index(r.schemas, body.Schema)+1, request.PathValue("subject")
	if versions := r.subjects[subject]; !slices.Contains(versions, id) {
		if len(versions) > 0 && !r.lenient {
			last, _ := parse(r.schemas[versions[len(versions)-1]-1])
			if err := avro.NewSchemaCompatibility().Compatible(schema, last); err != nil {
				refuse(w, http.StatusConflict, err)
				return
			}
		}
		r.subjects[subject] = append(versions, id)
	}
	fmt.Fprintf(w, `{"id":%d}`, id)
}

// find answers with one of a subject's versions, or else with their numbers.
func (r *Registry) find(w http.ResponseWriter, request *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var numbers []int
	for i, id := range r.subjects[request.PathValue("subject")] {
		if numbers = append(numbers, i+1); request.PathValue("version") == fmt.Sprint(i+1) {
			_ = json.NewEncoder(w).Encode(map[string]any{"version": i + 1, "id": id, "schema": r.schemas[id-1]})
			return
		}
	}
	if numbers == nil || request.PathValue("version") != "" {
		refuse(w, http.StatusNotFound, "Not found")
		return
	}
	_ = json.NewEncoder(w).Encode(numbers)
}

// AllowAnySchema sets the compatibility to NONE.
func (r *Registry) AllowAnySchema() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.lenient = true
}

// Versions counts a subject's schemas.
func (r *Registry) Versions(subject string) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.subjects[subject])
}

// Split returns the schema that a key or a value names, and its datum.
func (r *Registry) Split(message []byte) (schema string, datum []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.schemas[binary.BigEndian.Uint32(message[1:])-1], message[5:]
}

// Decode returns a key or a value by its fields' names.
func (r *Registry) Decode(message []byte) (fields map[string]any, _ error) {
	text, datum := r.Split(message)
	schema, err := parse(text)
	if err != nil {
		return nil, err
	}
	err = avro.Unmarshal(schema, datum, &fields)
	return fields, err
}
