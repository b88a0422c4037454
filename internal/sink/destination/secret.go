package destination

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/fairfeed/fairfeed/internal/base/textfile"
)

var secretReference = regexp.MustCompile(`^secret:([A-Za-z0-9][A-Za-z0-9._-]{0,127})$`)

// Secret is the name of a file in Environment.SecretDir, or "" if the parameter was not given.
type Secret string

// Secret reads a reference, and refuses the secret itself: URIs are stored, exported and shown.
func (p *Params) Secret(name string) Secret {
	text := p.Text(name)
	if match := secretReference.FindStringSubmatch(text); match != nil {
		return Secret(match[1])
	}
	if text != "" {
		p.Failf("%s must be secret:NAME, where NAME is a file in the directory given to `fairfeed serve --sink-secrets`", name)
	}
	return ""
}

// Read returns a secret without the space around it, or "" if there is no reference.
func (e Environment) Read(secret Secret) (string, error) {
	if secret == "" {
		return "", nil
	}
	if e.SecretDir == "" {
		return "", errors.New("the URI names a secret, but the process was started without --sink-secrets")
	}
	data, err := textfile.Read(filepath.Join(e.SecretDir, string(secret)))
	// The name is left out, since the likeliest wrong name is the secret itself.
	if errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("the URI names a secret that is not a file in %s", e.SecretDir)
	}
	if err != nil {
		return "", fmt.Errorf("read secret %q: %w", secret, err)
	}
	text := strings.TrimSpace(string(data))
	if text == "" {
		return "", fmt.Errorf("secret %q is empty", secret)
	}
	return text, nil
}

// A reply echoes a secret if it has so many of its bytes in a row, or the whole of a shorter word.
const echoBytes = 5

// Echoes reports whether a server's words repeat part of a secret, or of an Authorization header.
func Echoes(words string, secrets ...string) bool {
	for _, secret := range secrets {
		unescaped, _ := url.QueryUnescape(secret)
		password, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "Basic "))
		forms := strings.Join([]string{secret, unescaped, string(password)}, " ")
		for word := range strings.FieldsFuncSeq(forms, func(r rune) bool { return strings.ContainsRune(" \r\n/&=:", r) }) {
			for at := range max(len(word)-echoBytes, 0) + 1 {
				if len(word) > 1 && strings.Contains(words, word[at:min(at+echoBytes, len(word))]) {
					return true
				}
			}
		}
	}
	return false
}

// TLS names the PEM files of a connection. Without CA, the system's authorities verify the server.
type TLS struct{ CA, Cert, Key Secret }

// TLS reads the parameters ca, cert and key.
func (p *Params) TLS() TLS {
	files := TLS{CA: p.Secret("ca"), Cert: p.Secret("cert"), Key: p.Secret("key")}
	if (files.Cert == "") != (files.Key == "") {
		p.Failf("cert and key go together")
	}
	return files
}

// LoadTLS reads the files.
func (e Environment) LoadTLS(files TLS) (*tls.Config, error) {
	ca, caErr := e.Read(files.CA)
	cert, certErr := e.Read(files.Cert)
	key, keyErr := e.Read(files.Key)
	if err := cmp.Or(caErr, certErr, keyErr); err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if ca != "" {
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM([]byte(ca)) {
			return nil, fmt.Errorf("secret %q holds no PEM certificate", files.CA)
		}
	}
	if cert != "" {
		pair, err := tls.X509KeyPair([]byte(cert), []byte(key))
		if err != nil {
			return nil, fmt.Errorf("secrets %q and %q: %w", files.Cert, files.Key, err)
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return config, nil
}
