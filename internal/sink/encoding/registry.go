package encoding

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/sr"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// Registry is a URI's schema registry, which speaks Confluent's API. The protocols that need none have a nil one.
type Registry struct {
	url, user    string
	password, ca destination.Secret
	// ids outlives a writer, so that one which a registry's limit has failed leaves less for the next.
	ids map[registered]uint32
}

type registered struct {
	subject string
	digest  [sha256.Size]byte
}

// KeySchema is one that a registry has. Its JSON is stored.
type KeySchema struct {
	Digest string `json:"digest"`
	ID     uint32 `json:"id"`
}

// throttled spaces the tries at a registry that limits its rate.
var throttled = wait.Backoff{First: 100 * time.Millisecond, Max: 2 * time.Second}

// ParseRegistry reads the parameters that begin with schema-registry.
func ParseRegistry(params *destination.Params, protocol Protocol) *Registry {
	r := Registry{
		url: params.URL("schema-registry"), user: params.Text("schema-registry-user"),
		password: params.Secret("schema-registry-password"), ca: params.Secret("schema-registry-ca"),
	}
	switch _, needed := protocol.(avro); {
	case !needed && r.url+r.user == "" && r.password+r.ca == "":
		return nil
	case !needed || r.url == "":
		params.Failf("protocol=avro and schema-registry go together")
	case (r.user == "") != (r.password == ""):
		params.Failf("schema-registry-user and schema-registry-password go together")
	}
	r.ids = map[registered]uint32{}
	return &r
}

func (r *Registry) call(env destination.Environment, request func(*sr.Client) error) error {
	password, passwordErr := env.Read(r.password)
	transport, tlsErr := env.Transport(destination.TLS{CA: r.ca}, 1)
	if err := cmp.Or(passwordErr, tlsErr); err != nil {
		return err
	}
	defer transport.CloseIdleConnections()
	options := []sr.ClientOpt{sr.URLs(strings.TrimSuffix(r.url, "/")), sr.HTTPClient(destination.HTTPClient(transport, 0))}
	if r.user != "" {
		options = append(options, sr.BasicAuth(r.user, password))
	}
	client, err := sr.NewClient(options...)
	if err == nil {
		err = request(client)
	}
	if err != nil {
		return fmt.Errorf("the schema registry at %s: %w", r.url, err)
	}
	return nil
}

// Check fails unless the registry answers.
func (r *Registry) Check(ctx context.Context, env destination.Environment) error {
	if r == nil {
		return nil
	}
	return r.call(env, func(client *sr.Client) error {
		_, err := client.SupportedTypes(ctx)
		return err
	})
}

// Register gives a table its schemas' ids, under the subjects that TiCDC has for its topic.
func (r *Registry) Register(ctx context.Context, env destination.Environment, topic string, table Table) (key KeySchema, _ error) {
	t, isAvro := table.(*avroTable)
	if !isAvro {
		return key, nil
	}
	if err := t.checkNames(); err != nil {
		return key, err
	}
	err := r.call(env, func(client *sr.Client) (err error) {
		subject := subjectOf(topic)
		if t.keyID, err = r.register(ctx, client, subject+"-key", t.keySchema.Name, marshal(t.keySchema)); err == nil {
			t.valueID, err = r.register(ctx, client, subject+"-value", t.valueSchema.Name, marshal(t.valueSchema))
		}
		return err
	})
	return KeySchema{fmt.Sprintf("%.8x", sha256.Sum256(marshal(t.keySchema))), t.keyID}, err
}

func subjectOf(topic string) string { return strings.ReplaceAll(topic, ".", "_") }

// SchemaIDs has the id under which a registry has each of some schemas with another name.
type SchemaIDs map[uint32]uint32

// Copy registers a topic's schemas for another topic, under a table's name. It keeps their order, by which they are compatible.
func (r *Registry) Copy(ctx context.Context, env destination.Environment, from, to, table string) (SchemaIDs, error) {
	if r == nil {
		return nil, nil
	}
	ids := SchemaIDs{}
	return ids, r.call(env, func(client *sr.Client) error {
		for _, suffix := range []string{"-key", "-value"} {
			versions, err := client.Schemas(ctx, subjectOf(from)+suffix)
			if refusal, refused := errors.AsType[*sr.ResponseError](err); err != nil && (!refused || refusal.StatusCode != http.StatusNotFound) {
				return err
			}
			for _, version := range versions {
				var renamed struct {
					avroRecord
					Fields json.RawMessage `json:"fields"`
				}
				if err := json.Unmarshal([]byte(version.Schema.Schema), &renamed); err != nil {
					return err
				}
				renamed.Name = avroName(table)
				if ids[uint32(version.ID)], err = r.register(ctx, client, subjectOf(to)+suffix, renamed.Name, marshal(renamed)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// Apply returns a key or a value with its schema's copy, if that has one.
func (ids SchemaIDs) Apply(message []byte) []byte {
	if ids == nil {
		return message
	}
	id := binary.BigEndian.Uint32(message[1:])
	return append(binary.BigEndian.AppendUint32([]byte{avroRow}, cmp.Or(ids[id], id)), message[avroHeadBytes:]...)
}

func (r *Registry) register(ctx context.Context, client *sr.Client, subject, table string, text []byte) (uint32, error) {
	name := registered{subject, sha256.Sum256(text)}
	if id, known := r.ids[name]; known {
		return id, nil
	}
	var id int
	var err error
	for failures := 1; ; failures++ {
		id, err = client.RegisterSchema(ctx, subject, sr.Schema{Schema: string(text)}, -1, -1)
		if refusal, refused := errors.AsType[*sr.ResponseError](err); !refused || refusal.StatusCode != http.StatusTooManyRequests || !throttled.Sleep(ctx, failures) {
			break
		}
	}
	switch refusal, refused := errors.AsType[*sr.ResponseError](err); {
	case refused && refusal.StatusCode == http.StatusConflict:
		return 0, destination.Permanentf("the schema of table %s is incompatible with the earlier ones of subject %s: %.1000s; "+
			"once its readers can take it, lower that subject's compatibility, and resume the subscription", table, subject, refusal.Message)
	case refused && refusal.StatusCode == http.StatusUnprocessableEntity:
		return 0, destination.Permanentf("it refuses the schema of table %s for subject %s: %.1000s", table, subject, refusal.Message)
	case err == nil:
		r.ids[name] = uint32(id)
	}
	return uint32(id), err
}
