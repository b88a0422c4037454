package aws

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/test/awsmock"
)

func TestCredentialsComeFromTheURIOrTheProcessAndAreRenewed(t *testing.T) {
	const keys = "access-key=secret:key&secret-access-key=secret:key"
	for _, test := range []struct {
		query     string
		inPod     bool
		want      string
		exchanges int64
	}{
		{keys, false, "own", 0},
		{keys + "&role-arn=lake&external-id=7", false, "own-as-lake7", 1},
		{"", false, "machine", 1},
		{"role-arn=lake", false, "machine-as-lake", 2},
		{"role-arn=lake", true, "pod-as-lake", 2},
	} {
		t.Run(test.want, func(t *testing.T) {
			mock, env := awsmock.Start(t), sinktest.Environment(t, map[string]string{"key": "own"})
			if env.AWSRole = true; test.inPod {
				t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", filepath.Join(env.SecretDir, "key"))
			}
			source, err := ParseIdentity(destination.NewParams(test.query)).Credentials(env)
			sinktest.Must(t, err)
			mock.Lifetime.Store(0)
			for range 4 { // The first keys have expired, and the second last.
				value, err := source.GetWithContext(nil)
				if mock.Lifetime.Store(1 << 45); err != nil || value.AccessKeyID != test.want {
					t.Fatalf("got %v, %v", value, err)
				}
			}
			if got := mock.Issued.Load(); got != 2*test.exchanges {
				t.Errorf("%d keys were issued", got)
			}
		})
	}
}

func TestNoRoleIsUsedWithoutLeave(t *testing.T) {
	mock, identity := awsmock.Start(t), ParseIdentity(destination.NewParams("role-arn=forbidden"))
	_, err := identity.Credentials(destination.Environment{})
	if sinktest.Fails(t, err, "--sink-aws-role"); mock.Issued.Load() > 0 {
		t.Error("the machine's keys were fetched")
	}
	source, err := identity.Credentials(destination.Environment{AWSRole: true})
	sinktest.Must(t, err)
	_, err = source.GetWithContext(nil)
	sinktest.Fails(t, err, "assuming forbidden")
}

func TestTheEnvironmentChoosesWhereCredentialsComeFrom(t *testing.T) {
	awsmock.Start(t)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	_, err := Identity{}.Credentials(destination.Environment{AWSRole: true})
	sinktest.Fails(t, err, "AWS_EC2_METADATA_DISABLED")
	t.Setenv("AWS_ENDPOINT_URL_STS", "")
	t.Setenv("AWS_REGION", "")
	t.Setenv("AWS_DEFAULT_REGION", "cn-north-1")
	if got := stsEndpoint(); got != "https://sts.cn-north-1.amazonaws.com.cn" {
		t.Error("China's STS is", got)
	}
	if t.Setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:1"); stsEndpoint() != "http://127.0.0.1:1" {
		t.Error("AWS_ENDPOINT_URL is ignored")
	}
}

// onceOnly issues credentials for an hour, and then fails.
type onceOnly struct {
	credentials.IAM
	calls int
}

func (p *onceOnly) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	if p.calls++; p.calls > 1 {
		return credentials.Value{}, errors.New("the service is down")
	}
	p.SetExpiration(time.Now().Add(time.Hour), credentials.DefaultExpiryWindow)
	return credentials.Value{AccessKeyID: "first", Expiration: time.Now().Add(time.Hour)}, nil
}

func TestCredentialsOutlastAFailedRenewalUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := new(onceOnly)
		source := credentials.New(&lasting{Provider: provider})
		for _, pause := range []time.Duration{0, 50 * time.Minute, time.Second} {
			time.Sleep(pause)
			if value, err := source.GetWithContext(nil); err != nil || value.AccessKeyID != "first" || provider.calls > 2 {
				t.Fatalf("got %v, %v after %d calls", value, err, provider.calls)
			}
		}
		time.Sleep(10 * time.Minute)
		_, err := source.GetWithContext(nil)
		sinktest.Fails(t, err, "the service is down")
	})
}
