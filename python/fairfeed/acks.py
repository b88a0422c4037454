"""Sends one session's acknowledgements in the background."""

import logging
import threading
import time

import grpc

from fairfeed import fairfeed_pb2 as api
from fairfeed.connection import TEMPORARY, Connection, Error

# Each acknowledgement is a write to etcd.
INTERVAL_S = 1.0
TIMEOUT_S = 2.0

log = logging.getLogger("fairfeed")


class Acks:
    """Holds the latest position to acknowledge, and the refusal that ended the session, if any has come."""

    def __init__(self, connection: Connection, name: str) -> None:
        self._connection, self._name = connection, name
        self.position = self._sent = b""
        self.refusal: Error | None = None
        self._timeout_s, self._told = TIMEOUT_S, ""
        self._ended = threading.Event()
        threading.Thread(target=self._run, name="fairfeed-acks", daemon=True).start()

    def _run(self) -> None:
        while not self._ended.wait(INTERVAL_S) and not self.refusal:
            self.send()

    def send(self) -> bool:
        """Reports whether nothing is left to try again."""
        position, began = self.position, time.monotonic()
        if position == self._sent or self.refusal:
            return True
        try:
            self._connection.ack(api.AckRequest(name=self._name, position=position), self._timeout_s)
        except Error as error:
            # A later acknowledgement covers this one, also once a full etcd has room again.
            if error.code in (*TEMPORARY, grpc.StatusCode.RESOURCE_EXHAUSTED):
                if self._told != str(error):
                    self._told = str(error)
                    log.warning("cannot acknowledge: %s; trying again", error)
                return False
            self.refusal = error
        finally:
            self._timeout_s = max(TIMEOUT_S, 2 * (time.monotonic() - began))
        self._sent = position
        return True

    def end(self) -> None:
        self._ended.set()
