package tables

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// spark is one process with Iceberg's own reader, which answers queries in turn.
type spark struct {
	mu      sync.Mutex
	queries *json.Encoder
	answers *json.Decoder
}

func startSpark(t *testing.T) *spark {
	args := []string{"--master", "local[2]", "--driver-memory", "3g"}
	for _, setting := range []string{
		"ui.enabled=false", "sql.shuffle.partitions=1", "sql.session.timeZone=UTC", "sql.codegen.wholeStage=false",
		"sql.extensions=org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions", "driver.extraJavaOptions=-XX:TieredStopAtLevel=1",
	} {
		args = append(args, "--conf", "spark."+setting)
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	cmd := exec.Command(testtool.Find(t, "spark-iceberg"), append(args, must(filepath.Abs("testdata/spark_sql.py")), port)...)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "SPARK_LOCAL_IP=127.0.0.1", "AWS_EC2_METADATA_DISABLED=true")
	process := must(proc.StartLogged(cmd, filepath.Join(cmd.Dir, "log")))
	go func() {
		<-process.Done()
		_ = listener.Close()
	}()
	conn, err := listener.Accept()
	if err != nil {
		t.Fatal(proc.LogTail(filepath.Join(cmd.Dir, "log")))
	}
	t.Cleanup(func() {
		_ = conn.Close()
		<-process.Done()
	})
	return &spark{queries: json.NewEncoder(conn), answers: json.NewDecoder(conn)}
}

// try returns each row's cells by their columns' names, as Spark casts them to text.
func (s *spark) try(query string) (rows []map[string]string, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	must(0, s.queries.Encode(query))
	var answer struct {
		Error   string
		Columns []string
		Rows    [][]*string
	}
	if must(0, s.answers.Decode(&answer)); answer.Error != "" {
		return nil, fmt.Errorf("%s: %s", query, answer.Error)
	}
	for _, row := range answer.Rows {
		cells := map[string]string{}
		for i, cell := range row {
			if cell != nil {
				cells[answer.Columns[i]] = *cell
			}
		}
		rows = append(rows, cells)
	}
	return rows, nil
}

// lake is an Iceberg catalog, and its name in Spark.
type lake struct {
	*spark
	t    *testing.T
	name string
	// metadata returns a table's JSON, or nil.
	metadata func(namespace, table string) []byte
}

func (l lake) sql(query string, args ...any) []map[string]string {
	l.t.Helper()
	rows, err := l.try(fmt.Sprintf(query, args...))
	check(l.t, err)
	return rows
}

func (l lake) register(options ...string) lake {
	l.sql("SET spark.sql.catalog.%s=org.apache.iceberg.spark.SparkCatalog", l.name)
	for _, option := range append(options, "cache-enabled=false") {
		key, value, _ := strings.Cut(option, "=")
		l.sql("SET `spark.sql.catalog.%s.%s`=%s", l.name, key, value)
	}
	return l
}

func (s *spark) inFolder(t *testing.T, dir string) lake {
	return lake{s, t, "in_" + filepath.Base(dir), func(namespace, table string) []byte {
		folder := filepath.Join(dir, namespace, table, "metadata")
		hint, _ := os.ReadFile(filepath.Join(folder, "version-hint.text")) // There may be none yet.
		data, _ := os.ReadFile(filepath.Join(folder, fmt.Sprintf("v%s.metadata.json", hint)))
		return data
	}}.register("type=hadoop", "warehouse=file:"+dir)
}

type lakeSnapshot struct {
	ID      int64 `json:"snapshot-id"`
	Summary struct {
		Watermark uint64 `json:"fairfeed.watermark,string"`
	}
}

// snapshots also returns the one that readers get.
func (l lake) snapshots(namespace, table string) (all []lakeSnapshot, current lakeSnapshot) {
	var m struct {
		Current   int64 `json:"current-snapshot-id"`
		Snapshots []lakeSnapshot
	}
	if data := l.metadata(namespace, table); data != nil {
		check(l.t, json.Unmarshal(data, &m))
	}
	for _, s := range m.Snapshots {
		if s.ID == m.Current {
			current = s
		}
	}
	return m.Snapshots, current
}

func (l lake) watermark(subscription string) uint64 {
	_, current := l.snapshots("fairfeed", subscription)
	return current.Summary.Watermark
}

// linesOf takes a table's name, and what else follows FROM.
func (l lake) linesOf(database, table, rest string) (lines []string) {
	for _, cells := range l.sql("SELECT * EXCEPT (_fairfeed_key) FROM %s.%s.%s %s", l.name, database, quote(table), rest) {
		lines = append(lines, rowLine(table, cells))
	}
	return lines
}

func (l lake) lines(database string) (lines []string) {
	for _, table := range l.sql("SHOW TABLES IN %s.%s", l.name, database) {
		lines = append(lines, l.linesOf(database, table["tableName"], "")...)
	}
	return lines
}

const lakeOptions = "format=iceberg&flush-interval=200ms&compact-interval=1s&retain=1h"

func (l lake) target(r *trial, uri string) sinkTarget {
	counts := map[int64]int{}
	return sinkTarget{
		uri: uri, watermark: func() uint64 { return l.watermark(r.database) }, rows: func() []string { return l.lines(r.database) },
		history: func() []int {
			all, _ := l.snapshots(r.database, "a")
			for _, s := range all {
				if _, isCounted := counts[s.ID]; !isCounted && s.Summary.Watermark != 0 {
					counts[s.ID] = len(l.linesOf(r.database, "a", fmt.Sprint("VERSION AS OF ", s.ID)))
				}
			}
			return slices.Collect(maps.Values(counts))
		},
	}
}

func lakeInFolder(t *testing.T) func(*trial) sinkTarget {
	s := startSpark(t)
	return func(r *trial) sinkTarget {
		dir := filepath.Join(r.dir, r.database)
		to := s.inFolder(r.t, dir).target(r, "file:"+r.database+"?"+lakeOptions)
		to.backUp = folder(r).backUp
		to.lose = func() {
			for _, state := range must(filepath.Glob(filepath.Join(dir, "fairfeed", "state-*"))) {
				check(r.t, os.Remove(state))
			}
		}
		return to
	}
}

// seaweed is a real server of S3, with a catalog that speaks Iceberg's REST protocol.
type seaweed struct {
	t                *testing.T
	dir, s3, catalog string
	args             []string
	process          *proc.Process
}

// The secrets of these names are in each test's --sink-secrets, and hold their own names.
const s3User, s3Password = "s3-user", "s3-password"

func writeS3Secrets(t *testing.T) (dir string) {
	dir = t.TempDir()
	for _, name := range []string{s3User, s3Password} {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(name), 0o600))
	}
	return dir
}

func startSeaweed(t *testing.T) *seaweed {
	testtool.Find(t, "weed")
	s := &seaweed{t: t, dir: t.TempDir()}
	ports := map[string]string{}
	var host string
	firstPort := 14000 + 10*rand.IntN(600)
	for i, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port", "s3.port.grpc", "s3.port.iceberg"} {
		host, ports[flag], _ = net.SplitHostPort(proc.NewAddress())
		if role, isGRPC := strings.CutSuffix(flag, ".port.grpc"); isGRPC {
			// The server calls itself through a socket that it names after the port alone, so two runs on one machine would be mixed.
			ports[flag] = fmt.Sprint(firstPort + i)
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", role, ports[flag])) })
		}
		s.args = append(s.args, "-"+flag+"="+ports[flag])
	}
	s.args = append(s.args, "-ip="+host, "-ip.bind="+host, "-dir="+s.dir, "-s3", "-master.telemetry=false", "-volume.max=100", "-volume.minFreeSpace=0",
		"-master.volumeSizeLimitMB=1024", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock")
	s.s3, s.catalog = host+":"+ports["s3.port"], host+":"+ports["s3.port.iceberg"]
	s.start()
	t.Cleanup(s.kill)
	shell := exec.Command("weed", "shell", fmt.Sprintf("-master=%s:%s.%s", host, ports["master.port"], ports["master.port.grpc"]))
	shell.Stdin = strings.NewReader("s3tables.bucket -create -name warehouse -account 000000000000\n")
	check(t, shell.Run())
	check(t, s.client().MakeBucket(t.Context(), "lake", minio.MakeBucketOptions{}))
	// A write waits while its bucket's volumes are made. In the server's first 15 s that outlasts a sink's check.
	for _, bucket := range []string{"lake", "warehouse"} {
		await(t, "SeaweedFS has volumes for "+bucket, func() bool {
			response, err := http.Get(fmt.Sprintf("http://%s:%s/vol/grow?collection=%s&count=7", host, ports["master.port"], bucket))
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
	}
	return s
}

func (s *seaweed) client() *minio.Client {
	return must(minio.New(s.s3, &minio.Options{Creds: credentials.NewStaticV4(s3User, s3Password, ""), Region: "us-east-1"}))
}

func (s *seaweed) start() {
	cmd := exec.Command("weed", append([]string{"server"}, s.args...)...)
	cmd.Dir, cmd.Env = s.dir, []string{"AWS_ACCESS_KEY_ID=" + s3User, "AWS_SECRET_ACCESS_KEY=" + s3Password, "HOME=" + s.dir}
	s.process = must(proc.StartLogged(cmd, filepath.Join(s.dir, "log")))
	await(s.t, "SeaweedFS is ready", func() bool { return s.get("config") != nil })
}

func (s *seaweed) kill() {
	s.process.Kill()
	<-s.process.Done()
}

// get returns nil after any failure.
func (s *seaweed) get(path string) []byte {
	response, err := http.Get("http://" + s.catalog + "/v1/" + path)
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil && response.StatusCode == http.StatusOK {
		return body
	}
	return nil
}

func (*seaweed) uri(prefix, s3, catalog string) string {
	return fmt.Sprintf("s3://lake/%s?endpoint=http://%s&access-key=secret:%s&secret-access-key=secret:%s&catalog=http://%s&", prefix, s3, s3User, s3Password, catalog)
}

func (s *spark) inSeaweed(t *testing.T, server *seaweed) lake {
	return lake{s, t, "rest", func(namespace, table string) []byte {
		var loaded struct{ Metadata json.RawMessage }
		if body := server.get("namespaces/" + namespace + "/tables/" + table); body != nil {
			must(0, json.Unmarshal(body, &loaded))
		}
		return loaded.Metadata
	}}.register("type=rest", "uri=http://"+server.catalog, "io-impl=org.apache.iceberg.aws.s3.S3FileIO", "s3.endpoint=http://"+server.s3, "s3.path-style-access=true",
		"s3.access-key-id="+s3User, "s3.secret-access-key="+s3Password, "client.region=us-east-1", "rest-metrics-reporting-enabled=false")
}

func lakeInBucket(t *testing.T) func(*trial) sinkTarget {
	s, server := startSpark(t), startSeaweed(t)
	shared := s.inSeaweed(t, server)
	return func(r *trial) sinkTarget {
		l := shared
		l.t = r.t
		return l.target(r, server.uri(r.database, r.proxy(r.t, server.s3), r.proxy(r.t, server.catalog))+lakeOptions)
	}
}
