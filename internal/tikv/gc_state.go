package tikv

import (
	"context"
	"errors"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// askAgainAfter is how long it takes to notice that the placement server has been upgraded.
const askAgainAfter = 10 * time.Second

// readPublishedSafepoint prefers GetGCState. A PD that has it logs two warnings for each GetGCSafePoint.
// The placement client has no method for either.
func (s *Store) readPublishedSafepoint(ctx context.Context, conn *grpc.ClientConn) (uint64, error) {
	header := &pdpb.RequestHeader{ClusterId: s.clusterID}
	if lacked := s.lackedGCState.Load(); lacked == nil || time.Since(*lacked) > askAgainAfter {
		var response gcStateResponse
		err := conn.Invoke(ctx, "/pdpb.PD/GetGCState", &gcStateRequest{Header: header, ExcludeBarriers: true}, &response)
		switch {
		case status.Code(err) == codes.Unimplemented:
			s.lackedGCState.Store(new(time.Now()))
		case err != nil:
			return 0, err
		case response.Header.GetError() != nil || response.State == nil:
			return 0, errors.New("it gives no GC state: " + response.Header.GetError().String())
		default:
			return max(response.State.TxnSafepoint, response.State.GCSafepoint), nil
		}
	}
	response, err := pdpb.NewPDClient(conn).GetGCSafePoint(ctx, &pdpb.GetGCSafePointRequest{Header: header})
	if refusal := response.GetHeader().GetError(); refusal != nil {
		return 0, errors.New(refusal.String())
	}
	return response.GetSafePoint(), err
}

// These are the fields that we use of GetGCState's messages, which the kvproto of release 8.5 lacks.
type (
	gcStateRequest struct {
		Header          *pdpb.RequestHeader `protobuf:"bytes,1,opt,name=header,proto3"`
		ExcludeBarriers bool                `protobuf:"varint,3,opt,name=exclude_gc_barriers,proto3"`
	}
	gcStateResponse struct {
		Header *pdpb.ResponseHeader `protobuf:"bytes,1,opt,name=header,proto3"`
		State  *gcState             `protobuf:"bytes,2,opt,name=gc_state,proto3"`
	}
	gcState struct {
		TxnSafepoint uint64 `protobuf:"varint,3,opt,name=txn_safe_point,proto3"`
		GCSafepoint  uint64 `protobuf:"varint,4,opt,name=gc_safe_point,proto3"`
	}
)

func (m *gcStateRequest) Reset()       { *m = gcStateRequest{} }
func (*gcStateRequest) String() string { return "GetGCStateRequest" }
func (*gcStateRequest) ProtoMessage()  {}

func (m *gcStateResponse) Reset()       { *m = gcStateResponse{} }
func (*gcStateResponse) String() string { return "GetGCStateResponse" }
func (*gcStateResponse) ProtoMessage()  {}
