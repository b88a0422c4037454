// Package headers writes and reads those of a gRPC call, for the clients that speak HTTP/2 themselves.
package headers

import (
	"io"
	"net/url"
	"strconv"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"
)

// Request returns those that begin a call. A method is a path, such as "/package.Service/Method".
func Request(authority, method string, secure bool) []hpack.HeaderField {
	scheme := "http"
	if secure {
		scheme = "https"
	}
	return []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: scheme}, {Name: ":path", Value: method}, {Name: ":authority", Value: authority},
		{Name: "content-type", Value: "application/grpc"}, {Name: "te", Value: "trailers"}, {Name: "grpc-accept-encoding", Value: gzip.Name},
	}
}

// Read returns the name of the compression, if any, for those that begin a reply. For any others it returns how the call ended, which is io.EOF if well.
func Read(f *http2.MetaHeadersFrame) (compression string, _ error) {
	if !f.StreamEnded() && field(f, ":status") == "200" {
		return field(f, "grpc-encoding"), nil
	}
	code, err := strconv.ParseUint(field(f, "grpc-status"), 10, 32)
	switch {
	case err != nil:
		return "", status.Errorf(codes.Unknown, "the server's answer, with HTTP status %q, is not gRPC", field(f, ":status"))
	case codes.Code(code) == codes.OK:
		return "", io.EOF
	}
	message := field(f, "grpc-message")
	if unescaped, err := url.PathUnescape(message); err == nil {
		message = unescaped
	}
	return "", status.Error(codes.Code(code), message)
}

// Decompress reads a message in the compression that Read has named.
func Decompress(compression string, message io.Reader) (io.Reader, error) {
	compressor := encoding.GetCompressor(compression)
	if compressor == nil {
		return nil, status.Errorf(codes.Internal, "the server compresses with %q, and only %s is understood", compression, gzip.Name)
	}
	return compressor.Decompress(message)
}

func field(f *http2.MetaHeadersFrame, name string) string {
	for _, field := range f.Fields {
		if field.Name == name {
			return field.Value
		}
	}
	return ""
}
