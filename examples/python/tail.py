"""Prints a subscription's changes over plain gRPC, and acknowledges what it has printed.

Usage: tail.py NAME [HOST:PORT,HOST:PORT...]

Run a copy for each of the subscription's parts. Any further ones wait as spares.
It moves to the next puller when one fails or falls silent. For a cluster with
TLS and tokens, set FAIRFEED_CA and FAIRFEED_TOKEN_FILE. It needs the
packages grpcio and protobuf, and the API's messages:

    protoc -I api/fairfeed/v1 --python_out=examples/python fairfeed.proto
"""

import dataclasses
import fcntl
import itertools
import os
import select
import stat
import sys
import termios
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import grpc
from google.protobuf import json_format

import fairfeed_pb2 as pb

# gRPC refuses messages over 4 MiB by default, and one row can be larger.
MAX_MESSAGE_BYTES = 64 << 20
# Each acknowledgement is a write to etcd.
ACK_INTERVAL_S = 1.0
ACK_TIMEOUT_S = 2.0
# A working stream has an event every second, if only a heartbeat.
SILENCE_S = 4.0
RETRY_S = 0.5
PIPE_POLL_MS = 5
# CANCELLED is how a silent stream ends.
TEMPORARY = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED, grpc.StatusCode.CANCELLED)


@dataclasses.dataclass
class Patience:
    """How long to wait for a puller. It doubles whenever it runs out, since a large row may need longer on a slow link."""

    event_s: float = SILENCE_S
    ack_s: float = ACK_TIMEOUT_S


patience = Patience()


def read_file(variable: str) -> str:
    """Returns the text of the file that an environment variable names, if it names one."""
    path = os.environ.get(variable)
    return Path(path).read_text(encoding="utf-8-sig").strip() if path else ""


def connect(server: str) -> grpc.Channel:
    options = [("grpc.max_receive_message_length", MAX_MESSAGE_BYTES)]
    if authority := read_file("FAIRFEED_CA"):
        return grpc.secure_channel(server, grpc.ssl_channel_credentials(authority.encode()), options)
    return grpc.insecure_channel(server, options)


def authorization() -> list[tuple[str, str]]:
    token = read_file("FAIRFEED_TOKEN_FILE") or os.environ.get("FAIRFEED_TOKEN")
    return [("authorization", f"Bearer {token}")] if token else []


def acknowledge(channel: grpc.Channel, name: str, position: bytes) -> None:
    ack = channel.unary_unary("/fairfeed.v1.Fairfeed/Ack", pb.AckRequest.SerializeToString)
    began = time.monotonic()
    try:
        ack(pb.AckRequest(name=name, position=position), timeout=patience.ack_s, metadata=authorization())
    except grpc.RpcError as error:
        # A later acknowledgement covers this one, also once a full etcd has room again.
        if error.code() not in (*TEMPORARY, grpc.StatusCode.RESOURCE_EXHAUSTED):
            raise
    patience.ack_s = max(ACK_TIMEOUT_S, 2 * (time.monotonic() - began))


def subscribe(channel: grpc.Channel, request: pb.SubscribeRequest) -> Iterator[pb.SubscribeResponse]:
    """Yields one stream's events. A frozen puller raises no error, so silence ends the stream."""
    stream = channel.unary_stream(
        "/fairfeed.v1.Fairfeed/Subscribe",
        pb.SubscribeRequest.SerializeToString,
        pb.SubscribeResponse.FromString,
    )(request, metadata=authorization())

    def give_up() -> None:
        patience.event_s *= 2
        stream.cancel()

    while True:
        watchdog = threading.Timer(patience.event_s, give_up)
        watchdog.start()
        try:
            event = next(stream, None)
        finally:
            watchdog.cancel()
        if event is None:
            return
        yield event


def finish_output() -> None:
    """Returns once what was printed is on disk, or has been read from its pipe."""
    sys.stdout.flush()
    mode = os.fstat(sys.stdout.fileno()).st_mode
    if stat.S_ISREG(mode):
        os.fsync(sys.stdout)
    closing = select.poll()
    closing.register(sys.stdout, select.POLLERR)
    while stat.S_ISFIFO(mode) and any(fcntl.ioctl(sys.stdout, termios.FIONREAD, bytes(4))):
        if closing.poll(PIPE_POLL_MS):
            sys.exit("the pipe's reader has gone")


def describe(keys: pb.PartKeys) -> list[str]:
    """Of a hashed range, only some keys are the part's."""
    share = f"WHERE crc32(key) % {keys.parts} == {keys.part}"
    return [f"{r.start!r} {r.end!r}" for r in keys.ranges] + [f"{r.start!r} {r.end!r} {share}" for r in keys.hashed_ranges]


def follow(channel: grpc.Channel, request: pb.SubscribeRequest) -> None:
    """Reads one stream, keeping request up to date so that it resumes the next."""
    acked_at = 0.0
    for event in subscribe(channel, request):
        kind = event.WhichOneof("event")
        if kind == "opened":
            if event.opened.part != request.part:
                print(f"reading part {event.opened.part}", file=sys.stderr)
            request.part, request.session = event.opened.part, event.opened.session
        elif kind == "changes":
            for change in event.changes.changes:
                print(change.commit_ts, pb.Change.Op.Name(change.op), change.key, change.value)
        elif kind == "clear":
            # A program that keeps a copy must delete these keys from it.
            for keys in describe(event.clear):
                print("CLEAR", keys)
        elif kind == "reassigned":
            # A part that keeps a copy of its own must delete all other keys from it.
            print("KEEP", ", ".join(describe(event.reassigned)))
        elif kind == "checkpoint":
            # Finish with the rows before taking the position that covers them.
            finish_output()
            request.position = event.checkpoint.position
            # The stream has got beyond what held it up.
            if event.checkpoint.watermark > request.last_watermark:
                patience.event_s = SILENCE_S
            request.last_watermark = max(request.last_watermark, event.checkpoint.watermark)
            if time.monotonic() - acked_at >= ACK_INTERVAL_S:
                acknowledge(channel, request.name, request.position)
                acked_at = time.monotonic()
        elif kind is None:
            sys.exit("the stream has an event of an unknown kind; run protoc again")
        elif kind not in ("heartbeat", "snapshot_finished", "rewind"):
            # Tables have their definitions, rows and schema changes here.
            print(kind.upper(), json_format.MessageToJson(getattr(event, kind), preserving_proto_field_name=True, indent=None))


def read_from(channel: grpc.Channel, request: pb.SubscribeRequest) -> str:
    """Follows one puller until it fails, and returns why."""
    while True:
        try:
            follow(channel, request)
            return "the stream ended"
        except grpc.RpcError as error:
            if error.code() in TEMPORARY:
                return error.details()
            if error.code() != grpc.StatusCode.ABORTED:
                sys.exit(f"{error.code().name}: {error.details()}")
            # It has lost its part, and so asks for another.
            print(error.details(), file=sys.stderr)
            request.CopyFrom(pb.SubscribeRequest(name=request.name, any_part=True))
            time.sleep(RETRY_S)


def main(name: str, servers: str = "127.0.0.1:7480") -> None:
    request = pb.SubscribeRequest(name=name, any_part=True)
    for server in itertools.cycle(servers.split(",")):
        with connect(server) as channel:
            print(f"leaving {server}: {read_from(channel, request)}", file=sys.stderr)
        time.sleep(RETRY_S)


if __name__ == "__main__":
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    main(*sys.argv[1:])
