"""Clients save objects from lifecycle rules just as those fall due. Their buckets are not the judge's."""

import dataclasses
import random
import threading
import time

from clients import ok, together
from edges import expect
from locks import every_kind_of_fault
from scenarios import scenario
from trial import Trial
from versioned import document

DAY = 3
PLAIN, VERSIONED, WITHDRAWN = "expiring", "expiring-versions", "expiring-now-and-then"
DOOMED = {"x-amz-tagging": "state=scratch"}
AFTER_A_DAY = "<Expiration><Days>1</Days></Expiration>"
RULES = {
    PLAIN: "<Filter><Tag><Key>state</Key><Value>scratch</Value></Tag></Filter>" + AFTER_A_DAY,
    VERSIONED: "<Filter/><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>",
}


def rules(rule: str) -> dict:
    return document(f"<LifecycleConfiguration><Rule><Status>Enabled</Status>{rule}</Rule></LifecycleConfiguration>")


@dataclasses.dataclass
class Stored:
    bucket: str
    name: str
    body: bytes


class Savers:
    def __init__(self, t: Trial) -> None:
        self.t, self.stopping = t, threading.Event()
        self.saved: list[Stored] = []
        self.doomed: list[Stored] = []

    def send(self, method: str, bucket: str, name: str = "", **options) -> tuple[dict, dict, bytes]:
        return self.t.clients.send("odd", self.t.clients.gateway(random), method, bucket, name, patience=5, **options)

    def save(self, o: Stored, rescue: dict) -> None:
        """What is read after an acknowledged rescue must stay for good."""
        record, _, body = self.send("GET", o.bucket, o.name)
        if ok(rescue) and ok(record) and body == o.body:
            self.saved.append(o)

    def race(self) -> None:
        while not self.stopping.wait(.1):
            bucket, name, began = random.choice([PLAIN, PLAIN, VERSIONED]), f"k{next(self.t.history.numbers)}", time.time()
            o = Stored(bucket, name, random.randbytes(900))
            if not ok(self.send("PUT", bucket, name, body=o.body, headers=DOOMED)[0]):
                continue
            cover = self.send("DELETE", bucket, name)[1].get("x-amz-version-id") if bucket == VERSIONED else None
            if bucket == PLAIN and self.send("HEAD", bucket, name)[0]["status"] == 404 and time.time() < began + DAY:
                self.t.breach("lifecycle", f"{name} is gone before its day")
            time.sleep(DAY + -time.time() % DAY + random.uniform(-.2, 1))
            if cover:
                self.save(o, self.send("DELETE", bucket, name, query={"versionId": cover})[0])
            elif bucket == PLAIN and random.random() < .4:
                self.save(o, self.send("DELETE", bucket, name, query={"tagging": ""})[0])
            elif bucket == PLAIN and random.random() < .7:
                o.body = random.randbytes(900)
                if ok(self.send("PUT", bucket, name, body=o.body)[0]):
                    self.saved.append(o)
            elif bucket == PLAIN:
                self.doomed.append(o)

    def withdraw(self) -> None:
        """Each round has a prefix of its own, so that no later rule covers what it has saved."""
        while not self.stopping.wait(.1):
            prefix = f"p{next(self.t.history.numbers)}/"
            objects = [Stored(WITHDRAWN, f"{prefix}{n}", random.randbytes(900)) for n in range(8)]
            together(*(lambda o=o: self.send("PUT", WITHDRAWN, o.name, body=o.body) for o in objects))
            self.send("PUT", WITHDRAWN, query={"lifecycle": ""}, **rules(f"<Prefix>{prefix}</Prefix>{AFTER_A_DAY}"))
            time.sleep(DAY + -time.time() % DAY + random.uniform(-.2, 1))
            withdrawal = self.send("DELETE", WITHDRAWN, query={"lifecycle": ""})[0]
            together(*(lambda o=o: self.save(o, withdrawal) for o in objects))

    def read(self, o: Stored) -> tuple[int, bytes]:
        for _ in range(20):
            record, _, body = self.send("GET", o.bucket, o.name)
            if record["status"] in (200, 404) and "broken" not in record:
                break
            time.sleep(.5)
        return record["status"], body

    def judge(self) -> None:
        for o in self.saved:
            if (answer := self.read(o)) != (200, o.body):
                self.t.breach("lifecycle", f"{o.bucket}/{o.name} was saved from its rule, and now gets {answer[0]}")
        for o in self.doomed:
            if (status := self.read(o)[0]) != 404:
                self.t.breach("lifecycle", f"{o.bucket}/{o.name} is long overdue, and gets {status}")


@scenario("--lifecycle-day", f"{DAY}s")
def lifecycle(t: Trial) -> None:
    """Objects are untagged, overwritten or made current again, and rules withdrawn, as they fall due, through faults and the loss of all metadata."""
    t.clients.large, savers = False, Savers(t)
    for bucket in (PLAIN, VERSIONED, WITHDRAWN):
        expect(t, "lifecycle", [200], "PUT", bucket)
    expect(t, "lifecycle", [200], "PUT", VERSIONED, query={"versioning": ""},
           **document("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
    for bucket, rule in RULES.items():
        expect(t, "lifecycle", [200], "PUT", bucket, query={"lifecycle": ""}, **rules(rule))

    together(lambda: every_kind_of_fault(t, savers.stopping), savers.withdraw, *[savers.race] * 24)
    t.sleep(10 * DAY)
    savers.judge()
    t.history.event("figure" if savers.saved and savers.doomed else "doubt",
                    text=f"{len(savers.saved)} objects were saved from their rules, and {len(savers.doomed)} left to expire")
