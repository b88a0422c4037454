"""Reads one part of a subscription, through reconnects and takeovers."""

import logging
import time
from collections.abc import Generator, Iterator, Sequence
from contextlib import closing
from typing import Self

import grpc

from fairfeed import fairfeed_pb2 as api
from fairfeed.acks import Acks
from fairfeed.connection import SILENCE_S, TEMPORARY, Connection, Error, File
from fairfeed.rows import Definitions, Row

RETRY_S = 0.5
# After these the part is another's, or has been sought or divided anew. ALREADY_EXISTS says that it is taken.
ASK_ANEW = (grpc.StatusCode.ABORTED, grpc.StatusCode.ALREADY_EXISTS)

log = logging.getLogger("fairfeed")


class Stream:
    """One consumer. Iterate over it for rows, or over events() for all that a copy needs. Use it once, from one thread."""

    def __init__(self, connection: Connection, first: api.SubscribeRequest, auto_ack: bool) -> None:
        self._connection, self._first, self._auto_ack = connection, first, auto_ack
        self._acks: Acks | None = None
        self._begun = False
        self.part: int | None = None
        """The part that it reads, or None while it waits for one."""
        self.watermark = 0
        """Every change of the part at or below this has been yielded."""

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[Row]:
        # Whoever sees no schema change cannot rely on other tables' rows waiting for one.
        with closing(self._read(order_by_table=True)) as events:
            for event in events:
                if isinstance(event, Row):
                    yield event
                elif event.HasField("changes"):
                    raise Error(grpc.StatusCode.FAILED_PRECONDITION, "the subscription follows keys and not tables: read its events()")

    def events(self) -> Iterator[Row | api.SubscribeResponse]:
        """Yields the rows, and every other event as the API has it."""
        return self._read(order_by_table=False)

    def ack(self, position: bytes) -> None:
        """Acknowledges a checkpoint's position in the background. Drop those that came before the latest opened event."""
        if self._acks:
            self._acks.position = position

    def close(self) -> None:
        """Sends the last acknowledgement, and gives up the part. If no puller takes that, some rows come again."""
        acks, self._acks, self._begun = self._acks, None, True
        if acks:
            acks.end()
            if not acks.send():
                self._connection.move_on()
                acks.send()
        self._connection.close()

    def _read(self, order_by_table: bool) -> Generator[Row | api.SubscribeResponse, None, None]:
        if self._begun:
            raise ValueError("a stream can be read once: call subscribe again")
        self._begun, self._first.order_by_table = True, order_by_table
        request, told = self._ask_anew(), ""
        with self:
            while True:
                try:
                    yield from self._follow(request)
                except Error as error:
                    # A caller that acknowledges for itself may have work open, which must not outlast its turn.
                    if error.code not in (*TEMPORARY, *ASK_ANEW) or error.code in ASK_ANEW and self._acks and not self._auto_ack:
                        raise
                    if told != (told := f"{self._connection.server}: {error}"):
                        log.warning("%s; trying again", told)
                    if error.code in ASK_ANEW:
                        request = self._ask_anew()
                    else:
                        request.position = self._acks.position if self._acks else b""
                        self._connection.move_on()
                time.sleep(RETRY_S)

    def _ask_anew(self) -> api.SubscribeRequest:
        if self._acks:
            self._acks.end()
        self._acks, self.part, self.watermark = None, None, 0
        request = api.SubscribeRequest()
        request.CopyFrom(self._first)
        return request

    def _follow(self, request: api.SubscribeRequest) -> Iterator[Row | api.SubscribeResponse]:
        """Reads one stream, and keeps request up to date so that it resumes the next."""
        definitions, epoch, passed = Definitions(), None, request.position
        with closing(self._connection.subscribe(request)) as events:
            for event in events:
                kind, acks = event.WhichOneof("event"), self._acks
                if acks and acks.refusal:
                    raise acks.refusal
                if kind == "rows":
                    layouts = definitions.layouts
                    for message in event.rows.rows:
                        if acks and acks.refusal:
                            raise acks.refusal
                        yield Row(layouts[message.table_id], message)
                    continue
                if kind is None:
                    raise Error(grpc.StatusCode.UNIMPLEMENTED, "the stream has an event of an unknown kind: install the client of the pullers' release")
                # A puller that opens again within a stream goes on from its last checkpoint, and a caller may roll back to its last ack.
                if kind == "opened" and epoch is not None and acks and passed != acks.position:
                    if event.opened.epoch != epoch:
                        raise Error(grpc.StatusCode.UNAVAILABLE, "the subscription has changed")
                    # A new stream would open again at the same place, so the caller keeps its work.
                    event = api.SubscribeResponse(rewind=api.Rewind(ranges=[api.KeyRange()], ts=event.opened.resume_ts))
                elif kind == "opened":
                    epoch = event.opened.epoch
                    self._open(request, event.opened)
                elif kind == "checkpoint":
                    passed = event.checkpoint.position
                    self._pass(request, event.checkpoint)
                if whole := definitions.see(event):
                    yield whole
                # The caller is back for more, so it has finished with all that came before.
                if kind == "checkpoint" and self._auto_ack:
                    self.ack(event.checkpoint.position)

    def _open(self, request: api.SubscribeRequest, opened: api.Opened) -> None:
        if opened.session != request.session:
            if self._acks:
                self._acks.end()
            self._acks = Acks(self._connection, request.name)
        self.part = request.part = opened.part
        request.session, request.unless_connected = opened.session, False

    def _pass(self, request: api.SubscribeRequest, checkpoint: api.Checkpoint) -> None:
        if checkpoint.watermark > self.watermark:
            self.watermark = request.last_watermark = checkpoint.watermark
            self._connection.patience_s = SILENCE_S


def subscribe(
    name: str,
    *,
    part: int | None = None,
    auto_ack: bool = True,
    server: str | Sequence[str] | None = None,
    tls: bool | None = None,
    ca: File | None = None,
    token: str | None = None,
    token_file: File | None = None,
) -> Stream:
    """Returns a stream of one part, by default any that has no consumer. It displaces no other consumer, and waits for its turn.

    A row counts as handled once the loop asks for the next. With auto_ack=False, read events() and call ack.
    A reconnect then brings again all that follows the last ack, and a takeover or a seek raises Error with ABORTED.
    The other settings are the command's flags, and default to its variables, such as FAIRFEED_SERVER.
    """
    first = api.SubscribeRequest(name=name, part=part or 0, any_part=part is None, unless_connected=part is not None)
    return Stream(Connection(server, tls, ca, token, token_file), first, auto_ack)
