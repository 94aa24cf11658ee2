"""Clients lock and tag versions while others try to delete them, and a webhook hears of it. Their bucket is not the judge's."""

import calendar
import dataclasses
import http.server
import json
import math
import random
import threading
import time

import s3
from clients import ok, together
from edges import expect
from scenarios import break_site, lose, mend, scattered, scenario
from trial import SERVICE, Trial, wait
from versioned import document

BUCKET, STAMP = "locked", "%Y-%m-%dT%H:%M:%SZ"
BYPASS = {"x-amz-bypass-governance-retention": "true"}
RECEIVER = (f"127.{random.randint(1, 254)}.{random.randint(0, 255)}.{random.randint(1, 254)}", random.randint(20_000, 30_000))
RULE = ("<NotificationConfiguration><QueueConfiguration><Queue>arn:regrow:sqs::hook:webhook</Queue><Event>s3:ObjectCreated:*</Event>"
        "<Event>s3:ObjectRemoved:Delete</Event></QueueConfiguration></NotificationConfiguration>")


class Receiver(http.server.BaseHTTPRequestHandler):
    """Refuses a fifth of what it gets."""
    heard: dict[tuple[str, str], int] = {}  # each event's sequencer, by its name and its version's id

    def do_POST(self) -> None:
        message, taken = json.loads(self.rfile.read(int(self.headers["content-length"]))), random.random() < .8
        for record in message.get("Records", []) if taken else []:
            self.heard[record["eventName"], record["s3"]["object"]["versionId"]] = int(record["s3"]["object"]["sequencer"], 16)
        self.send_response(200 if taken else 503)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


@dataclasses.dataclass
class Version:
    name: str
    id: str
    body: bytes
    until: int                    # the latest date that was acknowledged
    held: bool = False            # likewise; no hold is ever lifted
    tag: int = 0                  # likewise. Only its writer changes it, and always to a higher number
    gone: float = math.inf        # when an answer first said that it was deleted or absent


def stamp(seconds: float) -> str:
    return time.strftime(STAMP, time.gmtime(seconds))


def retention(mode: str, until: float) -> dict:
    return document(f"<Retention><Mode>{mode}</Mode><RetainUntilDate>{stamp(until)}</RetainUntilDate></Retention>")


class Lockers:
    def __init__(self, t: Trial) -> None:
        self.t, self.versions, self.refused, self.stopping = t, [], 0, threading.Event()

    def send(self, method: str, name: str, id: str = "", what: str = "", **options) -> tuple[dict, dict, bytes]:
        query = {**({"versionId": id} if id else {}), **({what: ""} if what else {})}
        result = self.t.clients.send("odd", self.t.clients.gateway(random), method, BUCKET, name, query=query, patience=5, **options)
        time.sleep(.05 if 0 < result[0]["status"] < 500 else .5)
        return result

    def keep(self) -> None:
        """Writes versions of two hot keys. It extends or holds some just as they expire."""
        own: list[Version] = []
        while not self.stopping.is_set():
            name, body, until = random.choice("ab"), random.randbytes(random.choice([0, 900, 1_200_000])), int(time.time()) + random.randint(3, 8)
            asked = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": stamp(until), "x-amz-tagging": "n=0"}
            record, _, _ = self.send("PUT", name, body=body, headers=asked)
            if ok(record):
                own.append(Version(name, record["version"], body, until))
                self.versions.append(own[-1])
            for v in random.sample(own[-12:], min(len(own), 3)):
                self.amend(v)

    def amend(self, v: Version) -> None:
        kind, until, tag = random.random(), int(time.time()) + random.choice([5, 20, 3600]), next(self.t.history.numbers)
        if kind < .1:
            v.held |= ok(self.send("PUT", v.name, v.id, "legal-hold", **document("<LegalHold><Status>ON</Status></LegalHold>"))[0])
        elif kind < .5:
            if ok(self.send("PUT", v.name, v.id, "retention", **retention("COMPLIANCE", until))[0]):
                v.until = max(v.until, until)
        elif ok(self.send("PUT", v.name, v.id, "tagging", **document(f"<Tagging><TagSet><Tag><Key>n</Key><Value>{tag}</Value></Tag></TagSet></Tagging>"))[0]):
            v.tag = tag

    def attack(self) -> None:
        while not self.stopping.wait(.01):
            for v in random.sample(self.versions[-40:], min(len(self.versions), 1)):
                kind = random.random()
                if kind < .5:
                    record = self.send("DELETE", v.name, v.id, headers=BYPASS)[0]
                    self.refused += record["status"] == 403
                    if ok(record):
                        v.gone = min(v.gone, time.time())
                elif kind < .6:
                    self.send("PUT", v.name, v.id, "retention", body=b"<Retention/>", headers=BYPASS)
                elif kind < .65:
                    self.send("DELETE", v.name)
                else:
                    self.read(v)

    def read(self, v: Version) -> bool:
        """Says whether it got answers."""
        before = dataclasses.replace(v)
        record, headers, body = self.send("GET", v.name, v.id)
        if record["status"] == 404:
            v.gone = min(v.gone, time.time())
            return True
        if not ok(record) or "broken" in record:
            return False
        date = headers.get("x-amz-object-lock-retain-until-date")
        until = calendar.timegm(time.strptime(date[:19] + "Z", STAMP)) if date else 0
        if body != v.body or time.time() < before.until > until or before.held and headers.get("x-amz-object-lock-legal-hold") != "ON":
            self.t.breach("locks", f"version {v.id} was acknowledged until {stamp(before.until)}, held {before.held}, and reads as {headers}")
        record, _, body = self.send("GET", v.name, v.id, "tagging")
        if ok(record) and int(s3.parse(body).findtext("TagSet/Tag/Value", "-1")) < before.tag:
            self.t.breach("tags", f"version {v.id} was tagged {before.tag}, and has {body}")
        return True

    def judge(self, v: Version) -> None:
        if not any(self.read(v) for _ in range(20)):
            self.t.breach("survives", f"version {v.id} cannot be read")
        if v.gone < (math.inf if v.held else v.until - 1):
            self.t.breach("locks", f"version {v.id} was acknowledged until {stamp(v.until)}, held {v.held}, and was gone at {stamp(v.gone)}")


def every_kind_of_fault(t: Trial, over: threading.Event) -> None:
    try:
        for fault in (lambda: scattered(t, t.lab.tolerance), lambda: [break_site(t, t.rng.choice(t.lab.sites))]):
            t.sleep(8)
            with t.span("apart", site=None):
                mends = fault()
                t.sleep(12)
                mend(t, mends)
                t.heals()
        lose(t, True, t.lab.metadata())
    finally:
        over.set()


def announced(t: Trial, versions: list[Version]) -> None:
    """Every version has been read by now, so it is known which are gone."""
    def wrong() -> list[str]:
        events = {v.id: (Receiver.heard.get(("ObjectCreated:Put", v.id)), Receiver.heard.get(("ObjectRemoved:Delete", v.id))) for v in versions}
        return [f"{v.id}, gone at {v.gone}, has the sequencers {events[v.id]}" for v in versions for put, erased in [events[v.id]]
                if not put or bool(erased) != (v.gone < math.inf) or erased and erased <= put]

    if not wait(SERVICE, lambda: not wrong()):
        t.breach("events", f"{len(wrong())} versions were announced wrongly or not at all: {wrong()[:3]}")


def in_place(t: Trial) -> None:
    """An object in parts gets other headers, and keeps its bytes and its ETag."""
    body, new = random.randbytes(300_000), {"x-amz-copy-source": "plain/k", "x-amz-metadata-directive": "REPLACE", "cache-control": "no-store"}
    expect(t, "buckets", [200], "PUT", "plain")
    upload = {"uploadId": s3.parse(expect(t, "bytes", [200], "POST", "plain", "k", query={"uploads": ""})[1]).findtext("UploadId")}
    part = expect(t, "bytes", [200], "PUT", "plain", "k", query={**upload, "partNumber": 1}, body=body)[0]["etag"]
    parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{part}</ETag></Part></CompleteMultipartUpload>"
    etag = s3.parse(expect(t, "bytes", [200], "POST", "plain", "k", query=upload, body=parts.encode())[1]).findtext("ETag")
    told = s3.parse(expect(t, "bytes", [200], "PUT", "plain", "k", headers=new)[1]).findtext("ETag")
    headers, read = expect(t, "bytes", [200], "GET", "plain", "k")
    if read != body or {told, headers.get("etag")} != {etag} or headers.get("cache-control") != "no-store":
        t.breach("bytes", f"a copy of {etag} onto its own key answered {told}, and reads as {headers}")


@scenario("--webhook", "hook=http://%s:%d" % RECEIVER)
def locks(t: Trial) -> None:
    """Versions are locked, extended, held and tagged against deletes, through scattered faults, a lost site and the loss of all metadata."""
    t.clients.large, lockers = False, Lockers(t)
    expect(t, "locks", [200], "PUT", BUCKET, headers={"x-amz-bucket-object-lock-enabled": "true"})

    receiver = http.server.ThreadingHTTPServer(RECEIVER, Receiver)
    threading.Thread(target=receiver.serve_forever, daemon=True).start()
    expect(t, "events", [200], "PUT", BUCKET, query={"notification": ""}, **document(RULE))
    in_place(t)

    together(lambda: every_kind_of_fault(t, lockers.stopping), *[lockers.keep] * 3, *[lockers.attack] * 4)
    together(*(lambda n=n: [lockers.judge(v) for v in lockers.versions[n::16]] for n in range(16)))
    announced(t, lockers.versions)
    receiver.shutdown()
    receiver.server_close()
    gone = sum(v.gone < math.inf for v in lockers.versions)
    t.history.event("figure" if gone and lockers.refused else "doubt",
                    text=f"of {len(lockers.versions)} locked versions {gone} were deleted after their dates, and {lockers.refused} deletes were refused")
