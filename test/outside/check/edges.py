"""Scenarios for the promises that no record of ordinary requests shows: limits, quotas, ports, and what holds repair back."""

import base64
import email.utils
import hashlib
import socket
import ssl
import time

import s3
from clients import MAIN, MIB, ok, together
from scenarios import break_site, leaders, repaired, scenario
from trial import SERVICE, wait


def expect(t, check, statuses, method, bucket, name="", **options):
    """Sends a request that the judge does not see. It may be told to try again, and must then get one of these statuses."""
    def send():
        result = t.clients.send("odd", t.clients.gateway(t.rng), method, bucket, name, **options)
        return result if result[0]["status"] != 503 else None

    record, headers, body = wait(SERVICE, send) or ({"status": 503, "code": ""}, {}, b"")
    if record["status"] not in statuses:
        t.breach(check, f"{method} {bucket}/{name[:40]} {str(options)[:200]} got {record['status']} {record['code']}, and not {statuses}")
    return headers, body


def not_offered(t):
    t.insist(lambda g: t.clients.put(g, MAIN, "kept", 200_000))
    for method, query in [("PUT", "acl"), ("PUT", "nonsense"), ("POST", "restore")] + [("DELETE", q) for q in ("acl", "retention", "legal-hold", "nonsense")]:
        expect(t, "limits", [501], method, MAIN, "kept", query={query: ""}, body=b"<x/>" * (method != "DELETE"))
    for query in ("tagging", "retention", "legal-hold"):
        expect(t, "limits", [400], "PUT", MAIN, "kept", query={query: ""}, body=b"<x/>")
    expect(t, "limits", [204], "DELETE", MAIN, "kept", query={"tagging": ""})
    expect(t, "limits", [400, 404, 501], "DELETE", MAIN, "kept", query={"versionId": "abc"})
    expect(t, "limits", [200], "PUT", "empty")
    for method in ("PUT", "DELETE"):
        for query in ("publicAccessBlock", "website", "replication"):
            expect(t, "limits", [501], method, "empty", query={query: ""})
    expect(t, "limits", [400], "PUT", "empty", query={"policy": ""}, body=b"{}")
    expect(t, "limits", [204], "DELETE", "empty", query={"policy": ""})
    expect(t, "limits", [400], "PUT", "empty", query={"encryption": ""}, body=b"<x/>")
    expect(t, "limits", [204], "DELETE", "empty", query={"encryption": ""})
    expect(t, "limits", [200], "HEAD", "empty")
    for header in [("x-amz-tagging", "a=b&a=c"), ("x-amz-object-lock-mode", "COMPLIANCE"), ("x-amz-object-lock-legal-hold", "ON")]:
        expect(t, "limits", [400], "PUT", MAIN, "kept", headers=dict([header]), body=b"other")
    for header in [("x-amz-acl", "public-read"), ("x-amz-object-lock-event-hold", "ON"),
                   ("x-amz-write-offset-bytes", "200000"), ("x-amz-storage-class", "GLACIER")]:
        expect(t, "limits", [501], "PUT", MAIN, "kept", headers=dict([header]), body=b"other")
    for method in ("PUT", "DELETE"):
        expect(t, "limits", [400], method, MAIN, "kept", headers={"host": "photos.s3.example.org"})
    expect(t, "limits", [400], "PUT", MAIN, "kept", headers={"x-amz-meta-a": "x" * 2100}, body=b"other")
    expect(t, "limits", [400, 431], "PUT", MAIN, "kept", headers={"x-other": "x" * 40_000}, body=b"other")
    expect(t, "limits", [400, 413], "PUT", MAIN, "kept", headers={"content-length": str((5 << 30) + 1)}, unstated=True, body=bytes(1 << 16))
    expect(t, "limits", [400], "PUT", MAIN, "k" * 1025, body=b"other")
    t.insist(lambda g: t.clients.put(g, MAIN, "k" * 1024, 100))
    body = b"<Delete>" + b"<Object><Key>kept</Key></Object>" * 1001 + b"</Delete>"
    expect(t, "limits", [400], "POST", MAIN, query={"delete": ""}, body=body, headers={"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()})


def dates(t):
    headers, whole = expect(t, "limits", [200], "GET", MAIN, "kept")
    written = email.utils.parsedate_to_datetime(headers["last-modified"]).timestamp()
    before, then = (email.utils.formatdate(written + n, usegmt=True) for n in (-1, 0))
    part = {"range": "bytes=10-19"}
    for status, sent in [(304, {"if-modified-since": then}), (200, {"if-modified-since": before}), (200, {"if-unmodified-since": then}),
                         (412, {"if-unmodified-since": before}), (200, {"if-unmodified-since": before, "if-match": headers["etag"]}),
                         (200, {"if-modified-since": then, "if-none-match": '"0"'}), (206, {**part, "if-range": headers["etag"]}),
                         (200, {**part, "if-range": '"0"'}), (200, {**part, "if-range": before})]:
        body = expect(t, "limits", [status], "GET", MAIN, "kept", headers=sent)[1]
        if body != {200: whole, 206: whole[10:20]}.get(status, body):
            t.breach("bytes", f"a read with {sent} gave other bytes")


def extras(t):
    """What asks for nothing is served, and what is at the edge of S3's limits gets S3's answer."""
    whole = expect(t, "limits", [200], "GET", MAIN, "kept", query={"v": 3}, headers={"x-amz-cf-id": "proxy"})[1]
    if expect(t, "limits", [206], "GET", MAIN, "kept", headers={"range": f"bytes=10-{1 << 63}"})[1] != whole[10:]:
        t.breach("bytes", "a range that ends at 2^63 gave other bytes")
    if expect(t, "limits", [416], "GET", MAIN, "kept", headers={"range": f"bytes={1 << 63}-"})[0].get("content-range") != f"bytes */{len(whole)}":
        t.breach("limits", "a 416 does not give the object's size")
    if expect(t, "limits", [403], "HEAD", MAIN, key=s3.ANONYMOUS)[0].get("x-amz-bucket-region") != "us-east-1":
        t.breach("limits", "a refused HEAD does not name the region")


def typed(t):
    for words in [("bucket", "quota", MAIN, size) for size in ("1,5TB", "15")] + [("repair", "limit", rate) for rate in ("2,5Gbit", "40G")]:
        if t.lab.operate(*words).returncode == 0:
            t.breach("typed", f"`regrow {' '.join(words)}` could mean two things, and was accepted")


def quota(t):
    limit, size, done = 5_000_000, 100_000, []
    expect(t, "quota", [200], "PUT", "quota")
    t.must("bucket", "quota", "quota", str(limit))
    t.sleep(6)

    def put(gateway):
        return t.clients.send("odd", gateway, "PUT", "quota", str(next(t.history.numbers)), body=bytes(size))[0]

    def fill(gateway):
        while len(done) < 1000 and (record := put(gateway))["code"] != "QuotaExceeded":
            done.extend([record] * ok(record))
            time.sleep(1)

    together(*(lambda g=g: fill(g) for g in t.lab.gateways))
    done.sort(key=lambda r: r["ret"])
    if len(done) < limit // size - len(t.lab.gateways):
        return t.breach("quota", f"writes were refused at {len(done) * size} bytes of {limit}")
    late = done[-1]["call"] - done[:limit // size][-1]["ret"]
    if late > 6:
        t.breach("quota", f"a write was taken that began {late:.1f} s after the quota was reached")
    expect(t, "quota", [200], "GET", "quota", done[0]["key"])
    for record in done:
        expect(t, "quota", [204], "DELETE", "quota", record["key"])
    if not wait(15, lambda: ok(put(t.clients.gateway(t.rng)))):
        t.breach("quota", "an emptied bucket is still over its quota")


def ports(t):
    """No process answers HTTP or TLS with no certificate. That shows in an alert or a closed connection, where a stranger that is let in would be waited for."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2", "http/1.1"])
    for name, process in t.lab.processes.items():
        host, _, port = process["addr"].rpartition(":")
        for wrap in (lambda s: s, context.wrap_socket):
            try:
                with socket.create_connection((host, int(port)), 10) as plain, wrap(plain) as connection:
                    connection.sendall(b"GET /version HTTP/1.1\r\nHost: x\r\n\r\n")
                    said = connection.recv(100)
            except TimeoutError:
                said = b"nothing, and kept the connection"
            except OSError:
                continue
            if said and not said.startswith((b"\x15", b"HTTP/1.0 400")):
                t.breach("ports", f"{name} answered a stranger with {said!r}")


def slow_clients(t):
    gateway, sockets = t.rng.choice(t.lab.gateways), []
    host, _, port = gateway.host.rpartition(":")
    for n in range(400):
        sockets.append(socket.create_connection((host, int(port)), 10))
        sockets[-1].sendall(b"PUT /main/x HTTP/1.1\r\nHost: x\r\n" + b"Content-Length: 5000000000\r\n\r\n" * (n % 2))
    if not wait(15, lambda: ok(t.clients.put(gateway, MAIN, "beside-slow", 9 * MIB))):
        t.breach("memory", f"400 stalled strangers keep {gateway.name} from taking a write")
    for connection in sockets:
        connection.close()


@scenario()
def manners(t):
    """What is not offered or is over a limit changes nothing; dates, a quota, and strangers at the ports."""
    t.clients.cycling = False
    for step in (not_offered, dates, extras, typed, quota, ports, slow_clients):
        step(t)


@scenario("--audit-every", "1h", clients=False, eager=False, profiles=["local", "mbr", "hybrid"])
def calm(t):
    """A cut site and slow or flapping nodes start no repair; a pause holds under a new leader, but not in danger; a site is rebuilt within the budget."""
    lab, rng = t.lab, t.rng
    together(*(lambda g=g: [t.clients.put(g, MAIN, f"data/{g.name}/{n}", 3 * MIB) for n in range(12)] for g in lab.gateways))
    t.heals()
    site, other = rng.sample(lab.sites, 2)

    def rebuilt():
        return wait(SERVICE, lambda: repaired(t))["rebuilt_bytes"]

    def cut():
        undo = break_site(t, site, ("cut", "deaf", "mute"))
        t.sleep(20)
        undo()

    def slow():
        nodes = rng.sample(lab.names("node"), 6)
        lab.do("slow", *nodes, "--by", "700ms")
        t.sleep(15)
        lab.do("slow", *nodes, "--by", "0")

    def flap():
        node = rng.choice(lab.names("node"))
        for _ in range(5):
            lab.do("kill", node)
            lab.do("start", node)
            t.sleep(4)

    before = rebuilt()
    for fault in (cut, slow, flap):
        fault()
        t.heals()
        if rebuilt() > before:
            t.breach("needless", f"`{fault.__name__}` had {rebuilt() - before} bytes rebuilt")
            before = rebuilt()

    t.must("repair", "pause")
    t.sleep(5)
    lab.do("destroy", max(lab.names("node", other), key=lambda n: sum(lab.segments(n).values())))
    lab.do("kill", leaders(t)[other])
    t.sleep(20)
    if rebuilt() > before:
        t.breach("pause", f"{rebuilt() - before} bytes were rebuilt while repair was paused")
    before = rebuilt()
    lab.do("destroy", *lab.names("node", site))
    if not wait(SERVICE, lambda: rebuilt() > before):
        t.breach("pause", "a pause holds back the repair of volumes with a margin under 2")
    budget = 1_000_000
    t.must("repair", "limit", str(budget), "--links")
    t.must("repair", "resume")
    t.start_all()

    def links():
        return [link["bytes"] - link["meta_bytes"] for link in lab.ask("lab", "links")["links"]]

    t.sleep(8)
    began, first = time.monotonic(), links()
    t.sleep(25)
    rate = max(b - a for a, b in zip(first, links())) / (time.monotonic() - began)
    text = f"the busiest link carried {rate:.0f} bytes a second, with a budget of {budget}"
    if rate < budget / 2:
        t.history.event("doubt", text=text)
    t.breach("pause", text) if rate > 1.1 * budget else t.history.event("figure", text=text)
    t.must("repair", "limit", "0", "--links")
