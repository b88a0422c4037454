package security

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1alpha"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// callers lists who may call each method. Nobody may call one that is missing.
// A consumer is further limited by mayName and maySeek.
var callers = map[string]Role{
	fairfeedv1.Fairfeed_CreateSubscription_FullMethodName:   Admin,
	fairfeedv1.Fairfeed_UpdateSubscription_FullMethodName:   Admin,
	fairfeedv1.Fairfeed_ChangeSubscription_FullMethodName:   Admin,
	fairfeedv1.Fairfeed_SeekSubscription_FullMethodName:     Admin | Consumer,
	fairfeedv1.Fairfeed_VerifySubscription_FullMethodName:   Admin,
	fairfeedv1.Fairfeed_DeleteSubscription_FullMethodName:   Admin,
	fairfeedv1.Fairfeed_ExportSubscriptions_FullMethodName:  Admin,
	fairfeedv1.Fairfeed_ImportSubscriptions_FullMethodName:  Admin,
	fairfeedv1.Fairfeed_ClaimSubscriptions_FullMethodName:   Admin,
	fairfeedv1.Fairfeed_UpdateCluster_FullMethodName:        Admin,
	fairfeedv1.Fairfeed_ListSubscriptions_FullMethodName:    Admin | Monitor,
	fairfeedv1.Fairfeed_GetClusterStatus_FullMethodName:     Admin | Monitor,
	fairfeedv1.Fairfeed_DescribeSubscription_FullMethodName: Admin | Monitor | Consumer,
	fairfeedv1.Fairfeed_Subscribe_FullMethodName:            Admin | Consumer | Peer, // A sink reads narrowed tables so.
	fairfeedv1.Fairfeed_Ack_FullMethodName:                  Admin | Consumer | Peer, // A sink acknowledges as a peer.

	pullerv1.Puller_Open_FullMethodName:      Admin | Consumer | Peer,
	pullerv1.Puller_GetLayout_FullMethodName: Admin | Consumer | Peer,
	pullerv1.Puller_Read_FullMethodName:      Admin | Consumer | Peer,
	pullerv1.Puller_Probe_FullMethodName:     Admin | Consumer | Peer,

	pullerv1.Leases_Hold_FullMethodName:      Admin | Consumer | Peer,
	pullerv1.Leases_AwaitTurn_FullMethodName: Admin | Consumer | Peer,
	pullerv1.Leases_Vacate_FullMethodName:    Peer,
	pullerv1.Leases_Witness_FullMethodName:   Peer,
	pullerv1.Leases_Hear_FullMethodName:      Peer,

	peerv1.Peer_Inspect_FullMethodName:            Peer,
	pullerv1.Puller_ReadDictionary_FullMethodName: Peer,
	pullerv1.Puller_ListLog_FullMethodName:        Peer,
	pullerv1.Puller_ReadLog_FullMethodName:        Peer,
	peerv1.Peer_Heartbeat_FullMethodName:          Peer,
	peerv1.Peer_GiveWay_FullMethodName:            Peer,
	peerv1.Peer_Load_FullMethodName:               Peer,
	peerv1.Slots_Borrow_FullMethodName:            Peer,
	peerv1.Sinks_CompareCopy_FullMethodName:       Peer,
	peerv1.Sinks_CheckSink_FullMethodName:         Peer,
	peerv1.Sinks_CheckClear_FullMethodName:        Peer,

	peerv1.SinkTables_FindOwed_FullMethodName: Peer,

	grpc_reflection_v1.ServerReflection_ServerReflectionInfo_FullMethodName:      AnyRole,
	grpc_reflection_v1alpha.ServerReflection_ServerReflectionInfo_FullMethodName: AnyRole,
}

// admit finds the grant behind an Authorization header, and checks that it has one of the roles.
func (l *accessList) admit(authorization string, roles Role, action string) (grant, error) {
	token := tokenOf(authorization)
	if token == "" {
		return grant{}, status.Error(codes.Unauthenticated, `this puller needs a token, sent as "authorization: Bearer TOKEN"`)
	}
	g, ok := l.grants[sha256.Sum256([]byte(token))]
	if !ok {
		return grant{}, status.Error(codes.Unauthenticated, "the token is unknown or revoked")
	}
	if g.role&roles == 0 {
		return grant{}, status.Errorf(codes.PermissionDenied, "a token with the role %s may not use %.200q", g.roleName, action)
	}
	return g, nil
}

// tokenOf accepts a bearer token or, for browsers, a password with any user name.
func tokenOf(authorization string) string {
	scheme, credential, _ := strings.Cut(authorization, " ")
	credential = strings.TrimSpace(credential)
	switch strings.ToLower(scheme) {
	case "bearer":
		return credential
	case "basic":
		if pair, err := base64.StdEncoding.DecodeString(credential); err == nil {
			_, password, _ := strings.Cut(string(pair), ":")
			return password
		}
	}
	return ""
}

// mayName checks that a consumer's request is about one of its own subscriptions.
func (g grant) mayName(request any) error {
	if g.role != Consumer {
		return nil
	}
	var name string
	switch r := request.(type) {
	case *pullerv1.GetLayoutRequest:
		if name = r.GetName(); name == "" {
			return nil
		}
	case *grpc_reflection_v1.ServerReflectionRequest,
		*grpc_reflection_v1alpha.ServerReflectionRequest: //nolint:staticcheck // Older tools speak only this version.
		return nil
	case *pullerv1.HoldRequest:
		for _, reader := range r.GetTake() {
			if err := g.mayName(reader); err != nil {
				return err
			}
		}
		return nil
	case *pullerv1.ReadRequest:
		name = r.GetLeg().GetReader().GetName()
	case *pullerv1.Leg:
		name = r.GetReader().GetName()
	case interface{ GetName() string }:
		name = r.GetName()
	}
	if name == "" || !g.covers(name) {
		return position.NotCovered(name)
	}
	return nil
}

// maySeek lets a consumer that has lost its copy start again from the present rows.
// Any other seek would skip changes or read old ones, which is for an administrator to decide.
func (g grant) maySeek(request any) error {
	seek, isSeek := request.(*fairfeedv1.SeekSubscriptionRequest)
	if g.role == Consumer && isSeek && (seek.Ts != 0 || !seek.Snapshot && !seek.Rolling) {
		return status.Error(codes.PermissionDenied, "a token with the role consumer may seek only to now, with a snapshot")
	}
	return nil
}
