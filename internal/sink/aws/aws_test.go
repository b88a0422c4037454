package aws

import (
	"path/filepath"
	"testing"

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
