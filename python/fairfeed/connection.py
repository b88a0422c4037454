"""Calls to one of several pullers or gateways, with TLS and a token."""

import os
import re
import threading
from collections.abc import Generator, Sequence
from pathlib import Path

import grpc

from fairfeed import fairfeed_pb2 as api

SERVICE = "/fairfeed.v1.Fairfeed/"
# A working stream has an event every second, if only a heartbeat.
SILENCE_S = 4.0
# CANCELLED is how a silent stream ends.
TEMPORARY = (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.DEADLINE_EXCEEDED, grpc.StatusCode.CANCELLED)

File = str | os.PathLike[str]


class Error(Exception):
    """A refusal that trying again will not cure. The message says what will."""

    def __init__(self, code: grpc.StatusCode, message: str) -> None:
        super().__init__(message)
        self.code = code


def setting(given: File | None, name: str) -> str:
    return os.fspath(given or os.environ.get("FAIRFEED_" + name, ""))


def read_text(path: str) -> str:
    return Path(path).read_text(encoding="utf-8-sig").strip() if path else ""


def address_of(url: str) -> str:
    if not (found := re.fullmatch(r"(?:https?://)?([^/\s]+:\d+)/?", url)):
        raise ValueError(f"server {url!r} is not HOST:PORT")
    return found[1]


class Connection:
    """Talks to one server at a time."""

    def __init__(self, server: str | Sequence[str] | None, tls: bool | None, ca: File | None, token: str | None, token_file: File | None) -> None:
        listed = setting(server, "SERVER").split(",") if server is None or isinstance(server, str) else server
        urls = [url.strip() for url in listed if url.strip()] or ["127.0.0.1:7480"]
        self._servers = [address_of(url) for url in urls]
        authority = read_text(ca_file := setting(ca, "CA"))
        if ca_file and "BEGIN CERTIFICATE" not in authority:
            raise ValueError(f"{ca_file} holds no PEM certificate")
        if tls is None:
            tls = setting(None, "TLS").lower() not in ("", "0", "f", "false")
        secure = tls or authority or any(url.startswith("https://") for url in urls)
        self._credentials = grpc.ssl_channel_credentials(authority.encode() or None) if secure else None
        self._token, self._token_file = setting(token, "TOKEN"), "" if token else setting(token_file, "TOKEN_FILE")
        read_text(self._token_file)  # so that a missing file is told at once
        self.patience_s = SILENCE_S
        self._channel = self._connect()

    @property
    def server(self) -> str:
        return self._servers[0]

    def _connect(self) -> grpc.Channel:
        # A row is never split. A shared subchannel would bring back the connection that has just fallen silent.
        options = [("grpc.max_receive_message_length", -1), ("grpc.use_local_subchannel_pool", 1)]
        if self._credentials:
            return grpc.secure_channel(self.server, self._credentials, options)
        return grpc.insecure_channel(self.server, options)

    def _authorization(self) -> list[tuple[str, str]]:
        try:
            token = read_text(self._token_file) or self._token  # read each time, since tokens are rotated
        except (OSError, UnicodeDecodeError) as error:
            raise Error(grpc.StatusCode.UNAVAILABLE, f"cannot read the token: {error}") from None
        return [("authorization", f"Bearer {token}")] if token else []

    def move_on(self) -> None:
        self._servers.append(self._servers.pop(0))
        left, self._channel = self._channel, self._connect()
        left.close()

    def close(self) -> None:
        self._channel.close()

    def ack(self, request: api.AckRequest, timeout_s: float) -> None:
        try:
            call = self._channel.unary_unary(SERVICE + "Ack", api.AckRequest.SerializeToString)
            call(request, timeout=timeout_s, metadata=self._authorization())
        except ValueError as closed:  # by move_on, in another thread
            raise Error(grpc.StatusCode.UNAVAILABLE, str(closed)) from None
        except grpc.RpcError as error:
            raise Error(error.code(), error.details()) from None

    def subscribe(self, request: api.SubscribeRequest) -> Generator[api.SubscribeResponse, None, None]:
        """Yields one stream's events, and ends with an Error. A frozen puller sends none, so silence counts as one."""
        method = self._channel.unary_stream(SERVICE + "Subscribe", api.SubscribeRequest.SerializeToString, api.SubscribeResponse.FromString)
        call = method(request, metadata=self._authorization())

        def give_up() -> None:
            self.patience_s *= 2  # One large row may need longer on a slow link.
            call.cancel()

        try:
            while True:
                watchdog = threading.Timer(self.patience_s, give_up)
                watchdog.start()
                try:
                    event = next(call)
                finally:
                    watchdog.cancel()
                yield event
        except StopIteration:
            raise Error(grpc.StatusCode.UNAVAILABLE, "the stream ended") from None
        except grpc.RpcError as error:
            raise Error(error.code(), error.details()) from None
        finally:
            call.cancel()
