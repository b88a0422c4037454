"""A server on gRPC's C core, with TiKV's default options.

It prints its port and gRPC's version, and serves until its input ends.
With the argument gzip it compresses, as server.grpc-compression-type makes TiKV do.
With quiet it sends no pings, as if server.grpc-keepalive-time had been raised.
"""

import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import grpc

NO_COMPRESSION, LOW_COMPRESSION = 0, 1
PERIOD = 251

hung_calls_ended = threading.Semaphore(0)


def pattern(first: int, size: int) -> bytes:
    """Return size bytes that count upward from first, modulo PERIOD."""
    start = first % PERIOD
    return (bytes(range(PERIOD)) * (size // PERIOD + 2))[start : start + size]


def echo(requests: Iterator[bytes], _: grpc.ServicerContext) -> Iterator[bytes]:
    """Send each message back, and end the call after the client's half-close."""
    yield from requests


def feed(requests: Iterator[bytes], _: grpc.ServicerContext) -> Iterator[bytes]:
    """Answer "COUNT SIZE GAP_MS" with so many messages, each after that gap."""
    count, size, gap_ms = map(int, next(requests).split())
    for index in range(count):
        time.sleep(gap_ms / 1000)
        yield pattern(index, size)


def page(request: bytes, _: grpc.ServicerContext) -> bytes:
    """Answer "SIZE DELAY_MS PADDING" with a pattern that depends on its length."""
    size, delay_ms = map(int, request.split()[:2])
    time.sleep(delay_ms / 1000)
    return pattern(len(request), size)


def hang(_: bytes, context: grpc.ServicerContext) -> bytes:
    """Send the reply's headers, and wait until the client cancels the call."""
    ended = threading.Event()
    context.add_callback(ended.set)
    context.add_callback(hung_calls_ended.release)
    context.send_initial_metadata(())
    ended.wait()
    return b""


def hang_stream(
    requests: Iterator[bytes], context: grpc.ServicerContext
) -> Iterator[bytes]:
    """Send the first message back, and wait until the client hangs up."""
    ended = threading.Event()
    context.add_callback(ended.set)
    context.add_callback(hung_calls_ended.release)
    yield next(requests)
    ended.wait()


def await_cancel(_: bytes, __: grpc.ServicerContext) -> bytes:
    """Answer once one more hung call has ended."""
    hung_calls_ended.acquire()
    return b""


def refuse(request: bytes, context: grpc.ServicerContext) -> bytes:
    """Fail with the request as the status's message."""
    context.abort(grpc.StatusCode.UNIMPLEMENTED, request.decode())


def main() -> None:
    """Serve on a free port of loopback."""
    level = LOW_COMPRESSION if sys.argv[1:] == ["gzip"] else NO_COMPRESSION
    keepalive_ms = 3_600_000 if sys.argv[1:] == ["quiet"] else 10_000
    server = grpc.server(
        ThreadPoolExecutor(64),
        options=[
            ("grpc.http2.lookahead_bytes", 2 << 20),
            ("grpc.max_concurrent_streams", 1024),
            ("grpc.max_receive_message_length", -1),
            ("grpc.max_send_message_length", -1),
            ("grpc.http2.max_ping_strikes", 2**31 - 1),
            ("grpc.keepalive_time_ms", keepalive_ms),
            ("grpc.keepalive_timeout_ms", 3_000),
            ("grpc.default_compression_level", level),
        ],
    )
    methods: dict[str, grpc.RpcMethodHandler[bytes, bytes]] = {
        "Echo": grpc.stream_stream_rpc_method_handler(echo),
        "Feed": grpc.stream_stream_rpc_method_handler(feed),
        "HangStream": grpc.stream_stream_rpc_method_handler(hang_stream),
        "Page": grpc.unary_unary_rpc_method_handler(page),
        "Hang": grpc.unary_unary_rpc_method_handler(hang),
        "AwaitCancel": grpc.unary_unary_rpc_method_handler(await_cancel),
        "Refuse": grpc.unary_unary_rpc_method_handler(refuse),
    }
    handler = grpc.method_handlers_generic_handler("test", methods)
    server.add_generic_rpc_handlers((handler,))
    port = server.add_insecure_port("127.0.0.1:0")
    server.start()
    sys.stdout.write(f"{port} {grpc.__version__}\n")
    sys.stdout.flush()
    sys.stdin.read()
    server.stop(0)


if __name__ == "__main__":
    main()
