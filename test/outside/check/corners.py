"""Scenarios that aim at moments and faults which the clients' mix meets too seldom."""

import base64
import contextlib
import hashlib
import os
import random
import shutil
import subprocess
import time

import judge
import s3
from clients import MAIN, MIB, ok, together
from edges import expect
from endurance import beside
from lab import ProvesNothing
from scenarios import repaired, restore, scenario
from trial import FENCE, SERVICE, wait


def remake(t, bucket):
    """A bucket that is made again has no CORS rules at any gateway, from the start."""
    def approvals():
        headers = {"origin": "https://old.example.org", "access-control-request-method": "GET"}
        answers = together(*(lambda g=g: t.clients.send("odd", g, "OPTIONS", bucket, "k", key=s3.ANONYMOUS, headers=headers)[0] for g in t.lab.gateways))
        return [r["gateway"] for r in answers if ok(r)]

    body = (b"<CORSConfiguration><CORSRule><AllowedOrigin>https://old.example.org</AllowedOrigin>"
            b"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
    expect(t, "answers", [200, 409], "PUT", bucket)
    expect(t, "answers", [200], "PUT", bucket, query={"cors": ""}, body=body, headers={"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()})
    if not wait(SERVICE, lambda: len(approvals()) == len(t.lab.gateways), .2):
        return t.breach("cors", f"the rules of {bucket} never reached every gateway")
    expect(t, "answers", [204, 404], "DELETE", bucket)
    expect(t, "answers", [200, 409], "PUT", bucket)
    if stale := approvals():
        t.breach("buckets", f"{bucket} was deleted and made again, and {stale} then approved a preflight by its old rules")


def repeat(t, bucket):
    """A completion is repeated while its key is overwritten. With no fault it is told of its object, or that the upload has ended."""
    name = str(next(t.history.numbers))
    upload = {"uploadId": s3.parse(expect(t, "answers", [200], "POST", bucket, name, query={"uploads": ""})[1]).findtext("UploadId")}
    etag = expect(t, "answers", [200], "PUT", bucket, name, query={**upload, "partNumber": 1}, body=b"part")[0]["etag"]
    body = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>".encode()
    expect(t, "answers", [200], "POST", bucket, name, query=upload, body=body)

    def again():
        time.sleep(random.uniform(0, .04))
        return t.clients.send("odd", t.clients.gateway(random), "POST", bucket, name, query=upload, body=body)[0]

    record = together(again, lambda: expect(t, "answers", [200], "PUT", bucket, name, body=b"other"))[0]
    if not ok(record) and record["code"] not in ("NoSuchUpload", "SlowDown"):
        t.breach("answers", f"a repeated completion failed with no fault: {judge.describe(record)} {record.get('message', '')}")


def overtake(t, late, others):
    """While one PUT of a new key is slow to commit, others write, read and delete that key."""
    c, name, answers = t.clients, f"late/{next(t.history.numbers)}", []

    def rival():
        time.sleep(random.uniform(0, 4))
        if not answers and ok(c.put(random.choice(others), MAIN, name, 100, ["if-none-match", "*"])):
            seen = c.get(random.choice(others), MAIN, name, "HEAD")
            if ok(seen):
                c.delete(random.choice(others), MAIN, name, ["if-match", seen["saw"]["etag"]])

    together(lambda: answers.append(c.put(random.choice(late), MAIN, name, 100)), rival)
    c.get(random.choice(others), MAIN, name, "HEAD")
    time.sleep(0 if ok(answers[0]) else .5)


@scenario()
def moments(t):
    """Buckets are made again under preflights, completions are repeated under overwrites, and keys come and go during a slow commit."""
    lab, rng = t.lab, t.rng
    t.clients.large = False
    for n in range(5):
        remake(t, f"remade{n % 2}")
    expect(t, "answers", [200], "PUT", "again")
    together(*[lambda: [repeat(t, "again") for _ in range(12)]] * 8)
    for delay in ("400ms", "900ms"):
        site = rng.choice(lab.sites)
        late, others = [g for g in lab.gateways if g.site == site], [g for g in lab.gateways if g.site != site]
        with t.span("apart", site=None):
            lab.do("slow", *lab.names("meta", site), "--by", delay)
            with beside(t, *[lambda: overtake(t, late, others)] * 24):
                remake(t, "remade0")
                t.sleep(20)
            lab.do("slow", *lab.names("meta", site), "--by", "0")


@scenario("--grace-period", "1h", eager=False)
def absent(t):
    """The map is restored with no backup while a site's nodes are off. They return with every byte, so nothing is rebuilt over the links."""
    lab, c = t.lab, t.clients
    t.sleep(15)
    c.stop()
    t.heals()
    nodes = lab.names("node", t.rng.choice(lab.sites))
    held = sum(size for n in nodes for size in lab.segments(n).values())
    with t.span("unconfirmed"), t.span("apart", site=None):
        lab.do("kill", *nodes)
        with t.span("map-loss"):
            lab.do("destroy", *lab.members("map"))
            lab.do("start", *lab.members("map"))
            if not wait(FENCE, lambda: "metadata-behind" in t.problems()):
                t.breach("fence", f"the map was erased, and the status does not say so after {FENCE} s")
            restore(t, ("restore", "--no-backup"))
        before = wait(SERVICE, lambda: repaired(t))["cross_site_bytes"]
        t.sleep(0, 10)
        t.heals()
        t.sleep(10)
        sent = wait(SERVICE, lambda: repaired(t))["cross_site_bytes"] - before
        text = f"repair sent {sent} bytes between sites for a site that returned with all its {held}"
        t.breach("disowned", text) if sent > .02 * held else t.history.event("figure", text=text)
        t.confirm()
    c.start()
    t.sleep(10)


@contextlib.contextmanager
def small_disks(t, nodes):
    """Gives each node a file system of its own."""
    def move(change):
        t.lab.do("kill", *nodes)
        for path in map(t.lab.path, nodes):
            subprocess.run(["cp", "-a", "--sparse=always", path, path + ".moved"], check=True)
            if subprocess.run(change + [path]).returncode:
                raise ProvesNothing("file systems cannot be mounted here")
            for entry in os.scandir(path):
                shutil.rmtree(entry) if entry.is_dir() else os.remove(entry)
            subprocess.run(["cp", "-a", "--sparse=always", path + ".moved/.", path], check=True)
            shutil.rmtree(path + ".moved")
        t.lab.do("start", *nodes)

    move(["mount", "-t", "tmpfs", "-o", "size=40m", "none"])
    try:
        yield
    finally:
        move(["umount", "-l"])


@scenario("--reclaim-after", "15m", eager=False, clients=False)
def crowded(t):
    """Other files take the last byte of one, two and all sites' disks, and reads and deletes go on. It takes root: use `unshare -m`. `all` leaves it out."""
    lab, c = t.lab, t.clients
    victims = [f"victim/{n}" for n in range(64)]
    together(*(lambda name=name: t.insist(lambda g: c.put(g, MAIN, name, 300_000)) for name in victims))

    def crowd(nodes):
        for node in nodes:
            with contextlib.suppress(OSError), open(lab.path(node) + "/other", "ab", 0) as file:
                while file.write(bytes(MIB)):
                    pass

    def probe(gateway):
        name = victims.pop()
        c.put(gateway, MAIN, f"fill/{next(t.history.numbers)}", 300_000, patience=60)
        return [c.get(gateway, MAIN, name), c.delete(gateway, MAIN, name, patience=60)]

    c.large = False
    with t.span("apart", site=None), small_disks(t, lab.names("node")):
        t.heals()
        c.start()
        for count in (1, 2, len(lab.sites)):
            nodes = [n for site in t.rng.sample(lab.sites, count) for n in lab.names("node", site)]
            t.history.event("fault", words=["crowd", *nodes])
            with beside(t, lambda: (crowd(nodes), time.sleep(.5))):  # as a log would, it takes whatever comes free
                t.sleep(8)
                failed = [r for answers in together(*(lambda g=g: probe(g) for g in lab.gateways)) for r in answers if not ok(r)]
            if failed:
                t.breach("full", f"with the disks of {count} sites crowded, {len(failed)} reads or deletes failed: {judge.describe(failed[0])} {failed[0].get('message', '')}")
            for node in nodes:
                os.remove(lab.path(node) + "/other")
            t.history.event("mend", words=["crowd", *nodes])
            t.heals()
            t.serves(lab.sites, "after the disks had room again")
        c.stop()
