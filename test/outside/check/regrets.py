"""Scenarios in which a client gives up, takes something back, or works beside `undelete`. Their buckets are not the judge's."""

import os
import signal
import threading
import time

import s3
from clients import together
from edges import expect
from lab import ProvesNothing
from scenarios import scenario
from stacks import ENABLED, SUSPENDED
from trial import SERVICE, Trial, wait
from versioned import configuration, document


def set_versioning(t, bucket, mode):
    expect(t, "versions", [200], "PUT", bucket, query={"versioning": ""}, **configuration(mode))


def new_bucket(t, bucket):
    expect(t, "buckets", [200], "PUT", bucket)
    set_versioning(t, bucket, ENABLED)
    return bucket


def put(t, bucket, name, body, **options):
    return expect(t, "versions", [200], "PUT", bucket, name, body=body, **options)[0].get("x-amz-version-id")


def history(t, bucket, name):
    page = s3.parse(expect(t, "versions", [200], "GET", bucket, query={"versions": "", "prefix": name})[1])
    return [e for e in page if e.tag in ("Version", "DeleteMarker")]


def details(t):
    """What real clients rely on: dates that give the order, a marker that is not guessed at, an empty id, and a cache's date."""
    bucket = new_bucket(t, "details")
    for _ in range(5):
        expect(t, "versions", [204], "DELETE", bucket, "k")
        put(t, bucket, "k", b"good")
    listed = history(t, bucket, "k")
    dates = [e.findtext("LastModified") for e in listed]
    if dates != sorted(set(dates), reverse=True):
        t.breach("dates", f"the dates of versions do not give their order: {dates}")
    erased = listed[2].findtext("VersionId")
    expect(t, "versions", [204], "DELETE", bucket, "k", query={"versionId": erased})
    expect(t, "versions", [400], "GET", bucket, query={"versions": "", "key-marker": "k", "version-id-marker": erased})

    t.sleep(2)
    bad = put(t, bucket, "k", b"bad")
    cached = expect(t, "dates", [200], "GET", bucket, "k")[0]["last-modified"]
    expect(t, "versions", [204], "DELETE", bucket, "k", query={"versionId": bad})
    expect(t, "dates", [200], "GET", bucket, "k", headers={"if-modified-since": cached})
    expect(t, "versions", [200], "POST", bucket, query={"delete": ""}, **document("<Delete><Object><Key>k</Key><VersionId/></Object></Delete>"))
    expect(t, "versions", [200], "GET", bucket, "k")


def beside_undelete(t):
    """Once the first key is back, all have been listed. Clients then change the last ones, in ways that leave their ETags alone."""
    bucket, names = new_bucket(t, "beside"), [f"k{n:03}" for n in range(400)]

    def write_all(body):
        together(*(lambda n=n: [put(t, bucket, name, body) for name in names[n::16]] for n in range(16)))

    write_all(b"old")
    t.sleep(2)
    moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    t.sleep(2)
    write_all(b"new")
    expect(t, "versions", [204], "DELETE", bucket, names[-1])
    changed = {}

    def client():
        wait(SERVICE, lambda: expect(t, "undelete", [200], "GET", bucket, names[0])[1] == b"old")
        changed[names[-2]] = put(t, bucket, names[-2], b"new", headers={"x-amz-meta-checked": "yes"})
        changed[names[-1]] = expect(t, "versions", [204], "DELETE", bucket, names[-1])[0].get("x-amz-version-id")

    together(client, lambda: t.lab.operate("undelete", bucket, "--as-of", moment))
    for name, id in changed.items():
        if history(t, bucket, name)[0].findtext("VersionId") != id:
            t.breach("undelete", f"it has buried a client's change of {name}")


def late_settings(t):
    """One member of the log is slow, so that what is sent through it lands after a later change that found nothing to do."""
    c, lab, bucket = t.clients, t.lab, new_bucket(t, "late")
    put(t, bucket, "k", b"public")
    t.must("bucket", "public", bucket)
    for member in lab.members("catalog1"):
        lab.do("slow", member, "--by", "8s")
        c.send("odd", lab.gateways[0], "PUT", bucket, query={"versioning": ""}, patience=1, **configuration(SUSPENDED))
        t.sleep(2)
        set_versioning(t, bucket, ENABLED)
        t.must("bucket", "private", bucket)
        t.must("bucket", "public", bucket)
        t.sleep(10)
        lab.do("slow", member, "--by", "0")
        t.sleep(10)
        if ENABLED.encode() not in expect(t, "versions", [200], "GET", bucket, query={"versioning": ""})[1]:
            t.breach("versions", f"with {member} slow, a suspension that was given up has undone a later change")
        expect(t, "access", [200], "GET", bucket, "k", key=s3.ANONYMOUS)
        set_versioning(t, bucket, ENABLED)


@scenario()
def regrets(t):
    """Details of versions; clients beside `undelete`; settings that were given up, or sent twice, through a slow etcd member."""
    t.clients.cycling = t.clients.large = False
    for step in (details, beside_undelete, late_settings):
        step(t)


@scenario(eager=False)
def givenup(t: Trial) -> None:
    """A client gives up a PUT while the members that order the log stall, and sends a newer one. That must stay."""
    lab, bucket, met = t.lab, "givenup", 0
    expect(t, "order", [200], "PUT", bucket)
    members = set(lab.catalog()) - set(lab.names("ledger"))
    pids = [p["pid"] for p in lab.ask("lab", "ps")["processes"] if p["name"] in members]

    def tell(number: int) -> None:
        for pid in pids:
            os.kill(pid, number)

    def send(gateway: object, method: str, key: str, **options: object) -> tuple:
        return t.clients.send("odd", gateway, method, bucket, key, **options)

    with t.span("apart", site=None):
        for key in map(str, range(32)):
            gateway = t.rng.choice(lab.gateways)
            send(gateway, "PUT", key, body=b"first")
            tell(signal.SIGSTOP)
            resume = threading.Timer(1.05, tell, [signal.SIGCONT])
            resume.start()
            abandoned = send(gateway, "PUT", key, body=b"given up", patience=.45)[0]
            time.sleep(.1)  # for the close to reach the gateway
            newer = send(gateway, "PUT", key, body=b"newer")[0]
            resume.join()
            t.sleep(1.5)
            read, _, body = send(gateway, "GET", key)
            if (abandoned["status"], newer["status"], read["status"]) == (0, 200, 200):
                met += 1
                if body != b"newer":
                    t.breach("order", f"{key} holds {body!r}, though a later PUT was acknowledged")
    if met < 8:
        raise ProvesNothing(f"only {met} PUTs were given up before one that was acknowledged")
