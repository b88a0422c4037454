package destination

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	maxErrorBytes = 4 << 10
	echoNote      = "the reply repeats a secret, so it is not shown"
)

// HTTPClient returns one for a library to use. It follows no redirect, which would take a request's secrets to another host.
// Libraries quote the body of a refusal, so the client replaces one that repeats the request's credentials or any of secrets.
func HTTPClient(transport http.RoundTripper, timeout time.Duration, secrets ...string) *http.Client {
	return &http.Client{
		Transport: unechoing{transport, strings.Join(secrets, " ")}, Timeout: timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return errors.New("redirects are not followed") },
	}
}

type unechoing struct {
	next    http.RoundTripper
	secrets string
}

func (u unechoing) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := u.next.RoundTrip(request)
	if err != nil || response.StatusCode/100 == 2 {
		return response, err
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	_ = response.Body.Close() // The status says enough.
	if Echoes(string(body), u.secrets, credentialsOf(request)) {
		body = []byte(`{"message": "` + echoNote + `"}`)
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

// credentialsOf leaves out the scheme and the user, which a server's errors rightly name.
func credentialsOf(request *http.Request) string {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if scheme != "Bearer" && scheme != "Basic" { // A signature is good for one request.
		return request.Header.Get("X-Amz-Security-Token")
	}
	_, password, _ := request.BasicAuth()
	return token + " " + password
}
