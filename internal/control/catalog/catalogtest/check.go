package catalogtest

import (
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// WantError fails the test unless err has code and names cause.
func WantError(t testing.TB, err error, code codes.Code, cause string) {
	t.Helper()
	if s := status.Convert(err); s.Code() != code || !strings.Contains(s.Message(), cause) {
		t.Errorf("got error %v, want %s with %q", err, code, cause)
	}
}

// Must returns value, and panics on an error.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
