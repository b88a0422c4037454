"""Prints a subscription's changes over plain gRPC, and acknowledges what it has printed.

Usage: tail.py NAME [HOST:PORT]

It needs the packages grpcio and protobuf, and the API's messages:

    protoc -I api/fairfeed/v1 --python_out=examples/python fairfeed.proto
"""

import sys
import time

import grpc

import fairfeed_pb2 as pb

# gRPC refuses messages over 4 MiB by default, and one row can be larger.
MAX_MESSAGE_BYTES = 64 << 20
# Each acknowledgement is a write to etcd.
ACK_INTERVAL_S = 1.0
RETRY_S = 0.5
TEMPORARY = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED)


def acknowledge(channel: grpc.Channel, name: str, position: bytes) -> None:
    ack = channel.unary_unary("/fairfeed.v1.Fairfeed/Ack", pb.AckRequest.SerializeToString)
    try:
        ack(pb.AckRequest(name=name, position=position), timeout=2)
    except grpc.RpcError as error:
        # A later acknowledgement covers this one.
        if error.code() not in TEMPORARY:
            raise


def follow(channel: grpc.Channel, request: pb.SubscribeRequest) -> None:
    """Reads one stream, keeping request up to date so that it resumes the next."""
    subscribe = channel.unary_stream(
        "/fairfeed.v1.Fairfeed/Subscribe",
        pb.SubscribeRequest.SerializeToString,
        pb.SubscribeResponse.FromString,
    )
    acked_at = 0.0
    for event in subscribe(request):
        kind = event.WhichOneof("event")
        if kind == "opened":
            request.session = event.opened.session
        elif kind == "changes":
            for change in event.changes.changes:
                print(change.commit_ts, pb.Change.Op.Name(change.op), change.key, change.value)
        elif kind == "checkpoint":
            # Finish with the rows before taking the position that covers them.
            sys.stdout.flush()
            request.position = event.checkpoint.position
            request.last_watermark = max(request.last_watermark, event.checkpoint.watermark)
            if time.monotonic() - acked_at >= ACK_INTERVAL_S:
                acknowledge(channel, request.name, request.position)
                acked_at = time.monotonic()


def main(name: str, server: str = "127.0.0.1:7480") -> None:
    options = [("grpc.max_receive_message_length", MAX_MESSAGE_BYTES)]
    channel = grpc.insecure_channel(server, options)
    request = pb.SubscribeRequest(name=name)
    while True:
        try:
            follow(channel, request)
        except grpc.RpcError as error:
            if error.code() not in TEMPORARY:
                sys.exit(f"{error.code().name}: {error.details()}")
            print("reconnecting:", error.details(), file=sys.stderr)
        time.sleep(RETRY_S)


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    main(*sys.argv[1:])
