package sinks

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/fairfeed/fairfeed/lab/proc"
)

// directory is the one that the rig's processes may write to. DuckDB reads it back.
type directory struct{ path string }

func (d directory) uri(name, params string) string { return "file:files/" + name + "?" + params }

// fail puts a file in the way, and tries again if a sink makes the folder anew first.
func (d directory) fail() func() {
	folder := filepath.Join(d.path, "files")
	check(os.Rename(folder, folder+".away"))
	for os.WriteFile(folder, nil, 0o600) != nil {
		_ = os.RemoveAll(folder)
	}
	return func() {
		check(os.Remove(folder))
		for os.Rename(folder+".away", folder) != nil {
			_ = os.RemoveAll(folder)
		}
	}
}

func (d directory) read(name string, begin func() func(record)) {
	readFiles(filepath.Join(d.path, "files", name), begin)
}

type marker struct {
	notice
	Sequence       uint64
	ResumeTS       uint64 `json:"resume_ts,string"`
	SubscriptionID uint64 `json:"subscription_id,string"`
	Files          []struct {
		Path  string
		Rows  int
		Bytes int64
	}
}

func readMarkers(part string) (markers []marker) {
	for i, path := range must(filepath.Glob(filepath.Join(part, "*", "*.json"))) {
		var m marker
		check(json.Unmarshal(must(os.ReadFile(path)), &m))
		if m.Sequence != uint64(i+1) {
			panic(fmt.Sprintf("%s is the part's marker number %d", path, i+1))
		}
		markers = append(markers, m)
	}
	return markers
}

// readFiles follows each part's markers.
func readFiles(dir string, begin func() func(record)) {
	var reading sync.WaitGroup
	defer reading.Wait()
	for _, part := range must(filepath.Glob(filepath.Join(dir, "part-*"))) {
		visit := begin()
		reading.Go(func() { readPart(dir, readMarkers(part), visit) })
	}
}

// listing is what the markers say of one file.
type listing struct {
	rows         int
	above, until uint64
}

func readPart(dir string, markers []marker, visit func(record)) {
	var paths []string
	var complete uint64
	listings := map[string]*listing{}
	for _, m := range markers {
		for _, file := range m.Files {
			if size := must(os.Stat(filepath.Join(dir, file.Path))).Size(); size != file.Bytes {
				panic(fmt.Sprintf("%s has %d bytes, and its marker says %d", file.Path, size, file.Bytes))
			}
			paths, listings[file.Path] = append(paths, file.Path), &listing{rows: file.Rows, above: complete, until: m.ResumeTS}
		}
		complete = max(m.ResumeTS, m.Watermark)
	}
	if len(paths) == 0 {
		return
	}
	queryFiles(dir, paths, func(path string, r record) {
		l := listings[path]
		if r.op != "snapshot" && r.commitTS > l.until {
			panic(fmt.Sprintf("%s has key %q at %d, above its marker's %d", path, r.key, r.commitTS, l.until))
		}
		r.watermark = l.above
		l.rows--
		visit(r)
	})
	for path, l := range listings {
		if l.rows != 0 {
			panic(fmt.Sprintf("%s has %d rows fewer than its marker says", path, l.rows))
		}
	}
}

// queryFiles has DuckDB read files, in order.
func queryFiles(dir string, paths []string, visit func(path string, r record)) {
	query := `SELECT filename, op, key, commit_ts, value, previous_value FROM read_json(['%s'], filename = true, format = 'newline_delimited',
		columns = {op: 'VARCHAR', key: 'VARCHAR', commit_ts: 'UBIGINT', value: 'VARCHAR', previous_value: 'VARCHAR'})`
	if strings.HasSuffix(paths[0], ".parquet") {
		query = `SELECT filename, op, key, commit_ts, base64(value), base64(previous_value) FROM read_parquet(['%s'], filename = true)`
	}
	duckdb := exec.Command("duckdb", "-bail", "-c", `COPY (`+fmt.Sprintf(query, strings.Join(paths, "','"))+`) TO '/dev/stdout' (HEADER false)`)
	duckdb.Dir = dir
	readOutput(duckdb, func(out *bufio.Reader) {
		decode := func(field []byte) []byte { return must(base64.StdEncoding.AppendDecode(nil, field)) }
		for line, err := out.ReadBytes('\n'); err == nil; line, err = out.ReadBytes('\n') {
			f := bytes.Split(bytes.TrimSpace(line), []byte(","))
			visit(string(f[0]), record{
				op: string(f[1]), key: f[2], commitTS: must(strconv.ParseUint(string(f[3]), 10, 64)), value: decode(f[4]), previous: decode(f[5]),
			})
		}
	})
}

const (
	minioUser     = "sinks-test-user"
	minioPassword = "sinks-test-password"
	bucketName    = "lake"
)

// bucket is on a real MinIO.
type bucket struct {
	*child
	rig    *rig
	client *minio.Client
}

func startMinIO(r *rig, route func(string) string) *bucket {
	listen := proc.NewAddress()
	env := []string{"MINIO_ROOT_USER=" + minioUser, "MINIO_ROOT_PASSWORD=" + minioPassword, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "HOME=" + r.dir}
	b := &bucket{child: r.spawn("minio", env, "minio", "server", "--address", listen, r.TempDir()), rig: r}
	b.address = route(listen)
	b.client = must(minio.New(listen, &minio.Options{Creds: credentials.NewStaticV4(minioUser, minioPassword, ""), Region: "us-east-1"}))
	r.await("MinIO", func() bool { return b.client.MakeBucket(r.Context(), bucketName, minio.MakeBucketOptions{}) == nil })
	return b
}

func (b *bucket) uri(name, params string) string {
	return fmt.Sprintf("s3://%s/%s?endpoint=http://%s&region=us-east-1&access-key=%s&secret-access-key=%s&%s",
		bucketName, name, b.address, b.rig.secret("s3-user", minioUser), b.rig.secret("s3-password", minioPassword), params)
}

func (b *bucket) fail() func() {
	b.process().Kill()
	return b.start
}

func (b *bucket) read(name string, begin func() func(record)) {
	dir := b.rig.TempDir()
	for object := range b.client.ListObjectsIter(b.rig.Context(), bucketName, minio.ListObjectsOptions{Prefix: name + "/", Recursive: true}) {
		check(object.Err)
		check(b.client.FGetObject(b.rig.Context(), bucketName, object.Key, filepath.Join(dir, object.Key), minio.GetObjectOptions{}))
	}
	readFiles(filepath.Join(dir, name), begin)
}
