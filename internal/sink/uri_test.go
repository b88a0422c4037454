package sink

import (
	"strings"
	"testing"
)

func TestURIsThatAreAccepted(t *testing.T) {
	for _, uri := range []string{
		"kafka://k1/orders",
		"kafka://k1:9092,k2:9092/orders?protocol=debezium&partition-num=6&replication-factor=3&max-message-bytes=10485760&required-acks=-1&compression=lz4",
		"kafka://k1:9092,k2/orders",
		"kafka://[2001:db8::1]:9092,[2001:db8::2]:9092/orders",
		"kafka://k1/orders?sasl-mechanism=SCRAM-SHA-512&sasl-user=feed&sasl-password=secret:kafka&ca=secret:ca.pem",
		"https://hooks.example/orders?signing-secret=secret:hook&query=secret:token&value-format=json",
		"webhook-https://hooks.example:8443",
		"s3://lake/orders?format=parquet&access-key=secret:id&secret-access-key=secret:key&endpoint=http://minio.example:9000",
		"file:orders", "file://orders/2027?file-size=1MiB&flush-interval=1m", "file:///srv/sinks/orders",
	} {
		if _, err := Parse(uri); err != nil {
			t.Errorf("%s: %v", uri, err)
		}
	}
}

func TestAWrongURISaysWhatIsWrongAndQuotesNoSecret(t *testing.T) {
	for uri, want := range map[string]string{
		"":                                      "must begin with",
		"mongodb://root:hunter2@db/":            "must begin with",
		"mysql://root:hunter2@db/":              "password",
		"mysql://root@db/shop":                  "no database",
		"https://user:hunter2@hooks.example/":   "holds a user name",
		"kafka://user:hunter2@k1,k2/orders":     "holds a user name",
		"https://hooks.example:hunter2/":        "not SCHEME://",
		"https://hooks.example/\n":              "not SCHEME://",
		"https://hooks.example/?token=hunter2":  `unknown parameter "token"`,
		"https://hooks.example/?a=%hunter2":     "not NAME=VALUE",
		"https://hooks.example/#hunter2":        "fragment",
		"https://hooks.example?receiver=caf%E9": "receiver must be text in UTF-8",
		"https://caf%E9.example/":               "not SCHEME://",
		"https:///orders":                       "no host",
		"http://hooks.example?ca=secret:ca":     "need https",

		"https://hooks.example?signing-secret=whsec_hunter2":      "signing-secret must be secret:NAME",
		"https://hooks.example?authorization=secret:../hunter2":   "authorization must be secret:NAME",
		"https://hooks.example?concurrency=0":                     "from 1 to 64",
		"https://hooks.example?timeout=1s&timeout=2s":             "given twice",
		"https://hooks.example/" + strings.Repeat("hunter2", 600): "over the limit",

		"kafka:///orders":                    "lacks a broker",
		"kafka://k1:hunter2/orders":          "HOST:PORT",
		"kafka://k1":                         "topic's name",
		"kafka://k1/a/b":                     "topic's name",
		"kafka://k1/t?protocol=open":         "raw, debezium",
		"kafka://k1/t?required-acks=1":       "required-acks must be",
		"kafka://k1/t?sasl-user=feed":        "go together",
		"kafka://k1/t?sasl-password=hunter2": "sasl-password must be secret:NAME",
		"kafka://k1/t?schemas=true":          "needs protocol=debezium",

		"file:": "names no directory",
		"file:x?format=parquet&protocol=debezium":                   "needs format=ndjson",
		"file:x?file-size=1":                                        "a size from 1 KiB",
		"s3://lake/x?access-key=secret:a":                           "go together",
		"s3://lake/x?access-key=secret:a&secret-access-key=hunter2": "secret-access-key must be secret:NAME",
		"s3://lake/x?access-key=secret:a&secret-access-key=secret:b&endpoint=http://a:hunter2@minio": "endpoint must be",
	} {
		_, err := Parse(uri)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%.100q: got %v, want %q", uri, err, want)
		}
	}
}
