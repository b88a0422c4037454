"""What a real cluster cannot be made to do on cue. test/tables has the rest."""

import pickle
import queue
import tempfile
import threading
import time
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fairfeed
import grpc
from fairfeed import api
from fairfeed.connection import Connection

Event = api.SubscribeResponse
PATIENCE_S = 60


def table(table_id: int, name: str, column: str = "n") -> api.Table:
    return api.Table(id=table_id, name=name, columns=[api.Column(name=column, type=api.Column.INT)])


def opening(session: int) -> list[Event]:
    return [Event(opened=api.Opened(session=session, part=2)), Event(tables=api.Tables(tables=[table(1, "t")]))]


def rows(*numbers: int, table_id: int = 1) -> Event:
    return Event(rows=api.Rows(rows=[api.Row(table_id=table_id, values=[api.Value(int=n)]) for n in numbers]))


def checkpoint(ts: int) -> Event:
    return Event(checkpoint=api.Checkpoint(position=b"%d" % ts, resume_ts=ts, watermark=ts))


class Puller:
    """Plays one script for each stream. A script that ends with no code falls silent."""

    def __init__(self, test: unittest.TestCase, *scripts: list[Event | grpc.StatusCode]) -> None:
        self.scripts = list(scripts)
        self.requests: list[api.SubscribeRequest] = []
        self.acked: queue.Queue[bytes] = queue.Queue()
        self.ack_errors: list[grpc.StatusCode] = []
        handlers = {
            "Subscribe": grpc.unary_stream_rpc_method_handler(self.subscribe, api.SubscribeRequest.FromString, Event.SerializeToString),
            "Ack": grpc.unary_unary_rpc_method_handler(self.ack, api.AckRequest.FromString),
        }
        server = grpc.server(ThreadPoolExecutor(), [grpc.method_handlers_generic_handler("fairfeed.v1.Fairfeed", handlers)])
        self.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        test.addCleanup(server.stop, None)

    def subscribe(self, request: api.SubscribeRequest, context: grpc.ServicerContext) -> Iterator[Event]:
        self.requests.append(request)
        ended = threading.Event()
        context.add_callback(ended.set)
        for step in self.scripts.pop(0):
            if isinstance(step, grpc.StatusCode):
                context.abort(step, "as scripted")
            yield step
        ended.wait()

    def ack(self, request: api.AckRequest, context: grpc.ServicerContext) -> bytes:
        self.acked.put(request.position)
        if self.ack_errors:
            context.abort(self.ack_errors.pop(0), "as scripted")
        return b""


class StreamTest(unittest.TestCase):
    def test_a_row_whose_handling_fails_is_not_acknowledged(self) -> None:
        puller = Puller(self, [*opening(7), rows(1), checkpoint(10), rows(2), checkpoint(20), rows(3)])
        with self.assertRaises(ZeroDivisionError):
            for row in fairfeed.subscribe("s", server=puller.address):
                _ = 1 / (row["n"] - 2)
        self.assertEqual(set(puller.acked.queue), {b"10"})

    def test_it_resumes_at_the_next_puller_when_one_falls_silent(self) -> None:
        silent = Puller(self, [*opening(7), rows(1), checkpoint(10), rows(2)])
        other = Puller(self, [*opening(7), rows(2, 3)])
        with fairfeed.subscribe("s", server=[silent.address, other.address]) as stream:
            self.assertEqual([row["n"] for _, row in zip(range(4), stream)], [1, 2, 2, 3])
        resumed = other.requests[0]
        self.assertEqual((resumed.session, resumed.part, resumed.position, resumed.last_watermark), (7, 2, b"10", 10))

    def test_a_refused_acknowledgement_drops_what_is_buffered(self) -> None:
        puller = Puller(self, [*opening(7), checkpoint(10), rows(*range(PATIENCE_S * 10))], [*opening(8), rows(-1)])
        puller.ack_errors = [grpc.StatusCode.RESOURCE_EXHAUSTED, grpc.StatusCode.ABORTED]
        seen = 0
        for row in fairfeed.subscribe("s", server=puller.address):
            if row["n"] < 0:
                break
            seen += 1
            time.sleep(0.1)
        self.assertLess(seen, PATIENCE_S * 10)
        self.assertEqual(list(puller.acked.queue), [b"10", b"10"])
        self.assertEqual(puller.requests[1], api.SubscribeRequest(name="s", any_part=True, order_by_table=True))

    def test_a_named_part_is_awaited_and_a_final_error_is_raised(self) -> None:
        puller = Puller(self, [grpc.StatusCode.ALREADY_EXISTS], [*opening(7), grpc.StatusCode.NOT_FOUND])
        with self.assertRaises(fairfeed.Error) as raised:
            list(fairfeed.subscribe("s", part=2, server=puller.address))
        self.assertEqual(raised.exception.code, grpc.StatusCode.NOT_FOUND)
        self.assertEqual([(r.part, r.unless_connected) for r in puller.requests], [(2, True)] * 2)

    def test_a_schema_change_comes_whole_and_only_the_caller_acknowledges(self) -> None:
        first = api.TableChange(before=table(2, "u"), after=table(1, "u", "m"))
        second = api.TableChange(before=table(1, "t"), after=table(2, "t"))
        halves = [Event(schema_change=api.SchemaChange(tables=[first], more=True)), Event(schema_change=api.SchemaChange(tables=[second]))]
        puller = Puller(self, [*opening(7), checkpoint(10), *halves, checkpoint(20), rows(5)])
        with fairfeed.subscribe("s", auto_ack=False, server=puller.address) as stream:
            *_, before, change, _, row = (event for _, event in zip(range(6), stream.events()))
        self.assertEqual(change.schema_change, api.SchemaChange(tables=[first, second]))
        self.assertEqual((row.table, dict(row), before.checkpoint.watermark), ("u", {"m": 5}, 10))
        self.assertEqual((puller.acked.qsize(), puller.requests[0].order_by_table), (0, False))

    def test_the_caller_can_acknowledge_later(self) -> None:
        puller = Puller(self, [*opening(7), checkpoint(10), checkpoint(20)])
        with fairfeed.subscribe("s", auto_ack=False, server=puller.address) as stream:
            events = stream.events()
            *_, earlier, _ = (next(events) for _ in range(4))
            stream.ack(earlier.checkpoint.position)
            self.assertEqual(puller.acked.get(timeout=PATIENCE_S), b"10")

    def test_a_caller_that_acknowledges_hears_that_its_turn_is_over(self) -> None:
        puller = Puller(self, [grpc.StatusCode.ALREADY_EXISTS], [*opening(7), rows(1), grpc.StatusCode.ABORTED], [grpc.StatusCode.NOT_FOUND])
        with self.assertRaises(fairfeed.Error) as raised:
            list(fairfeed.subscribe("s", part=2, auto_ack=False, server=puller.address).events())
        self.assertEqual(raised.exception.code, grpc.StatusCode.ABORTED)

    def test_a_reconnect_brings_again_what_the_caller_has_not_acknowledged(self) -> None:
        broken = grpc.StatusCode.UNAVAILABLE
        scripts = [*opening(7), checkpoint(5), broken], [*opening(7), checkpoint(10), rows(1), checkpoint(20), broken], [grpc.StatusCode.NOT_FOUND]
        puller = Puller(self, *scripts)
        with self.assertRaises(fairfeed.Error), fairfeed.subscribe("s", auto_ack=False, server=puller.address) as stream:
            for event in stream.events():
                if isinstance(event, Event) and event.checkpoint.resume_ts == 10:
                    stream.ack(event.checkpoint.position)
        self.assertEqual([(r.session, r.position, r.last_watermark) for r in puller.requests[1:]], [(7, b"", 5), (7, b"10", 20)])

    def test_no_opened_event_lies_beyond_the_last_acknowledgement(self) -> None:
        changed = Event(opened=api.Opened(session=7, part=2, epoch=9))
        first = [*opening(7), checkpoint(10), rows(1), checkpoint(20), changed]
        puller = Puller(self, first, [changed, opening(7)[1], rows(1), checkpoint(20), changed, grpc.StatusCode.NOT_FOUND])
        kinds = []
        with self.assertRaises(fairfeed.Error), fairfeed.subscribe("s", auto_ack=False, server=puller.address) as stream:
            for event in stream.events():
                kinds.append(event.WhichOneof("event") if isinstance(event, Event) else "row")
                if isinstance(event, Event) and event.checkpoint.resume_ts == 10:
                    stream.ack(event.checkpoint.position)
        self.assertEqual(" ".join(kinds), "opened tables checkpoint row checkpoint opened tables row checkpoint rewind")
        self.assertEqual(puller.requests[1].position, b"10")

    def test_acknowledgements_go_on_once_the_token_file_is_back(self) -> None:
        puller = Puller(self, [*opening(7), checkpoint(10)])
        token = Path(self.enterContext(tempfile.TemporaryDirectory()), "token")
        token.write_text("old")
        with fairfeed.subscribe("s", auto_ack=False, server=puller.address, token_file=token) as stream:
            events = stream.events()
            *_, last = (next(events) for _ in range(3))
            token.unlink()
            with self.assertLogs("fairfeed") as logged:
                stream.ack(last.checkpoint.position)
                for _ in range(PATIENCE_S * 10):
                    if logged.records:
                        break
                    time.sleep(0.1)
            token.write_text("new")
            self.assertEqual(puller.acked.get(timeout=PATIENCE_S), b"10")

    def test_raw_keys_are_not_passed_over(self) -> None:
        puller = Puller(self, [opening(7)[0], Event(changes=api.Changes(changes=[api.Change(key=b"k")])), checkpoint(10)])
        with self.assertRaisesRegex(fairfeed.Error, "events"):
            list(fairfeed.subscribe("s", server=puller.address))
        self.assertEqual(puller.acked.qsize(), 0)

    def test_a_row_can_go_to_another_process(self) -> None:
        puller = Puller(self, [*opening(7), rows(5)])
        with fairfeed.subscribe("s", server=f"http://{puller.address}/") as stream:
            row = pickle.loads(pickle.dumps(next(iter(stream))))
        self.assertEqual((row.table, dict(row)), ("t", {"n": 5}))

    def test_a_server_that_is_no_address_is_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "HOST:PORT"):
            fairfeed.subscribe("s", server="127.0.0.1")

    def test_tls_that_was_asked_for_is_never_left_out(self) -> None:
        with tempfile.NamedTemporaryFile() as empty, self.assertRaisesRegex(ValueError, "no PEM certificate"):
            fairfeed.subscribe("s", server="127.0.0.1:1", ca=empty.name)
        plain = Puller(self, [grpc.StatusCode.NOT_FOUND])
        connection = Connection([plain.address, f"https://{plain.address}"], None, None, "token", None)
        self.addCleanup(connection.close)
        with self.assertRaises(fairfeed.Error):
            next(connection.subscribe(api.SubscribeRequest()))
        self.assertEqual(plain.requests, [])
