package files

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
)

// pagedListing answers each page of a listing, which has one name, after that page's delay.
type pagedListing []time.Duration

func (delays pagedListing) RoundTrip(request *http.Request) (*http.Response, error) {
	page, _ := strconv.Atoi(request.URL.Query().Get("continuation-token"))
	select {
	case <-time.After(delays[page]):
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	body := fmt.Sprintf("<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken><Contents><Key>%s%d</Key></Contents></ListBucketResult>",
		page < len(delays)-1, page+1, request.URL.Query().Get("prefix"), page)
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestEachPageOfAListingHasItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		list := func(delays ...time.Duration) ([]string, error) {
			client, err := minio.New("bucket.invalid", &minio.Options{Region: "us-east-1", Transport: pagedListing(delays), MaxRetries: 1})
			must(t, err)
			return (&bucket{bucketConfig: &bucketConfig{name: "lake"}, client: client}).List(t.Context(), "", "part-")
		}
		const slow = callTimeout - time.Second
		if names, err := list(slow, slow, slow); err != nil || fmt.Sprint(names) != "[part-0 part-1 part-2]" {
			t.Errorf("got %v and %v", names, err)
		}
		if names, err := list(slow, time.Hour); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a page that never comes gives %v and %v", names, err)
		}
	})
}

// notFound answers every request with 404 and itself as the body.
type notFound string

func (body notFound) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusNotFound, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}

func TestOnlyTheBucketCanSayThatAFileIsMissing(t *testing.T) {
	const noSuchKey = `<?xml version="1.0" encoding="UTF-8"?><Error><Code>NoSuchKey</Code><Key>1.json</Key></Error>`
	for body, want := range map[notFound]error{
		noSuchKey:                             fs.ErrNotExist,
		"":                                    errUnavailable,
		"404 page not found\n":                errUnavailable,
		"<html><body>Not Found</body></html>": errUnavailable,
	} {
		client, err := minio.New("bucket.invalid", &minio.Options{Region: "us-east-1", Transport: body, MaxRetries: 1})
		must(t, err)
		_, err = (&bucket{bucketConfig: &bucketConfig{name: "lake"}, client: client, transport: new(http.Transport)}).Read(t.Context(), "1.json")
		if !errors.Is(err, want) || errors.Is(err, fs.ErrNotExist) != (body == noSuchKey) {
			t.Errorf("a 404 with the body %q gives %v", body, err)
		}
	}
}
