// Package aws finds the credentials with which a sink signs its requests to S3 or MSK.
package aws

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const callTimeout = 5 * time.Second

// Identity is a URI's keys, or else the process's own role. With those it may assume another role.
type Identity struct {
	accessKey, secretKey, sessionToken destination.Secret
	roleARN, externalID                string
}

// ParseIdentity reads the parameters that TiDB's tools have for that.
func ParseIdentity(params *destination.Params) Identity {
	i := Identity{
		accessKey: params.Secret("access-key"), secretKey: params.Secret("secret-access-key"), sessionToken: params.Secret("session-token"),
		roleARN: params.Text("role-arn"), externalID: params.Text("external-id"),
	}
	switch {
	case (i.accessKey == "") != (i.secretKey == "") || i.sessionToken != "" && i.accessKey == "":
		params.Failf("access-key=secret:NAME and secret-access-key=secret:NAME go together, and session-token needs them")
	case i.externalID != "" && i.roleARN == "":
		params.Failf("external-id needs role-arn")
	}
	return i
}

// Credentials returns ones that renew themselves. No URI chooses where they come from, so a link-local address is allowed here.
func (i Identity) Credentials(env destination.Environment) (*credentials.Credentials, error) {
	accessKey, accessErr := env.Read(i.accessKey)
	secretKey, secretErr := env.Read(i.secretKey)
	token, tokenErr := env.Read(i.sessionToken)
	if err := cmp.Or(accessErr, secretErr, tokenErr); err != nil {
		return nil, err
	}
	client, own := destination.HTTPClient(http.DefaultTransport, callTimeout), credentials.NewStaticV4(accessKey, secretKey, token)
	if i.accessKey == "" {
		if !env.AWSRole {
			return nil, errors.New("the URI has no access-key and secret-access-key, and the process was started without --sink-aws-role")
		}
		endpoint, err := roleEndpoint()
		if err != nil {
			return nil, err
		}
		own = credentials.New(&lasting{Provider: &credentials.IAM{Client: client, Endpoint: endpoint}})
	}
	if i.roleARN == "" {
		return own, nil
	}
	return credentials.New(&lasting{Provider: &assumed{own: own, STSAssumeRole: credentials.STSAssumeRole{
		Client: client, STSEndpoint: stsEndpoint(),
		Options: credentials.STSAssumeRoleOptions{RoleARN: i.roleARN, ExternalID: i.externalID, RoleSessionName: "fairfeed", Location: region()},
	}}}), nil
}

func region() string {
	return cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1")
}

func stsEndpoint() string {
	usual := "https://sts." + region() + ".amazonaws.com"
	if strings.HasPrefix(region(), "cn-") {
		usual += ".cn"
	}
	return cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_ENDPOINT_URL"), usual)
}

// roleEndpoint is empty for the library's usual one. The library has one field for whichever it asks.
func roleEndpoint() (string, error) {
	switch {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		return stsEndpoint(), nil
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")+os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		return "", nil
	case strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true"):
		return "", errors.New("the URI has no access-key and secret-access-key, and AWS_EC2_METADATA_DISABLED forbids the machine's role")
	}
	return os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), nil
}

// renewalPause keeps requests from each waiting for a service that is down.
const renewalPause = 30 * time.Second

// lasting goes on with credentials that are still good when their renewal fails, which is first tried at 80% of their life.
type lasting struct {
	credentials.Provider
	last    credentials.Value
	retryAt time.Time
}

func (l *lasting) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	isGood := func() bool { return time.Until(l.last.Expiration) > callTimeout }
	if isGood() && time.Now().Before(l.retryAt) {
		return l.last, nil
	}
	value, err := l.Provider.RetrieveWithCredContext(cc)
	if err == nil {
		l.last = value
	} else if isGood() {
		l.retryAt = time.Now().Add(renewalPause)
		return l.last, nil
	}
	return value, err
}

// assumed signs each request for a role with credentials that may have been renewed themselves.
type assumed struct {
	credentials.STSAssumeRole
	own *credentials.Credentials
}

func (a *assumed) RetrieveWithCredContext(cc *credentials.CredContext) (credentials.Value, error) {
	value, err := a.own.GetWithContext(cc)
	if err == nil {
		a.Options.AccessKey, a.Options.SecretKey, a.Options.SessionToken = value.AccessKeyID, value.SecretAccessKey, value.SessionToken
		value, err = a.STSAssumeRole.RetrieveWithCredContext(cc)
	}
	if err != nil {
		return value, fmt.Errorf("assuming %s: %w", a.Options.RoleARN, err)
	}
	return value, nil
}
