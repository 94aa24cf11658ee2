"""Scenarios that aim at moments and faults which the clients' mix meets too seldom."""

import base64
import contextlib
import hashlib
import os
import random
import shutil
import subprocess
import time

import content
import judge
import s3
from clients import MAIN, MIB, ok, together
from edges import expect
from endurance import beside
from lab import ProvesNothing
from scenarios import lose, repaired, restore, scenario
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
            lab.do("slow", *lab.names("meta", site), *lab.names("ledger", site), "--by", delay)
            with beside(t, *[lambda: overtake(t, late, others)] * 24):
                remake(t, "remade0")
                t.sleep(20)
            lab.do("slow", *lab.names("meta", site), *lab.names("ledger", site), "--by", "0")


@scenario("--link", "200Mbit", eager=False)
def late(t):
    """Copies outlast their clients' patience on slow links. Some then lose a race, or their site, and must say so inside the 200."""
    lab, c, patience = t.lab, t.clients, 8
    c.large = False
    gateway = t.rng.choice(lab.gateways)
    other = next(g for g in lab.gateways if g.site != gateway.site)
    etag = t.insist(lambda g: c.put(g, MAIN, "long/source", 65 * MIB))["etag"]

    def race(names):
        together(*(lambda name=name: c.put(other, MAIN, name, 100) for name in names))

    def cut(_):
        lab.do("cut", gateway.site)
        t.sleep(25)
        lab.do("join", gateway.site)

    def copy(name, sdk):
        return c.copy(gateway, MAIN, name, (MAIN, "long/source"), etag, ["if-none-match", "*"], fixed=True, sdk=sdk, patience=patience if sdk else 2 * SERVICE)

    answers = []
    for trouble in (lambda _: None, race, cut):
        names = [f"long/{next(t.history.numbers)}" for _ in range(10)]
        with t.span("apart", site=None):
            copies = together(lambda: (time.sleep(3), trouble(names)), *(lambda n=n: copy(names[n], n > 2) for n in range(len(names))))[1:]
            t.heals()
        for record in [r for r in copies if r["status"] == 200 and "broken" in r][:1]:
            t.breach("late", f"a copy's answer began, and then fell silent or broke: {judge.describe(record)} {record['broken']}")
        for name in names:
            c.get(other, MAIN, name, span="-70000")
        t.insist(lambda g: c.bulk_delete(g, MAIN, names[1:]))
        answers += copies
    outlasted, failed = sum(ok(r) and r["sdk"] and r["ret"] - r["call"] > patience for r in answers), [r["code"] for r in answers if r.get("late")]
    t.history.event("figure" if outlasted and failed else "doubt",
                    text=f"{outlasted} copies outlasted their clients' patience, and {len(failed)} failed inside a 200: {sorted(set(failed))}")


@scenario("--nodes-per-site", "12", "--racks-per-site", "6", clients=False, profiles=["local"])
def joint(t):
    """Six of the twelve nodes of each of two sites are erased. Most stripes can then be read and rebuilt only with both sites' parities."""
    t.stock()
    t.clients.large = False
    t.clients.start()
    t.sleep(10)
    with t.span("apart", site=None):
        t.lab.do("destroy", *(n for site in t.rng.sample(t.lab.sites, 2) for n in t.rng.sample(t.lab.names("node", site), 6)))
        t.sweep(t.lab.sites, "without twelve nodes")
        t.heals()


@scenario("--grace-period", "1h", eager=False)
def absent(t):
    """The map is restored while a site's nodes are off. They return with every byte, so nothing is rebuilt over the links."""
    lab, c = t.lab, t.clients
    t.sleep(15)
    c.stop()
    t.heals()
    nodes = lab.names("node", t.rng.choice(lab.sites))
    held = sum(map(lab.promised_bytes, nodes))
    with t.span("apart", site=None):
        lab.do("kill", *nodes)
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
        t.as_before()
    c.start()
    t.sleep(10)


def open_upload(t, key, after_part=lambda: None):
    """Begins an upload with checksums, and sends its parts, one of them twice. Returns what completes it at a gateway."""
    c, name, parts = t.clients, f"race/open/{next(t.history.numbers)}", {}
    write, headers = c.version(MAIN, name, [], "")
    note, began = {"upload": write["v"], "adds": key.name == "adder"}, {}

    def begin(gateway):
        record, _, began["body"] = c.send("create-upload", gateway, "POST", MAIN, name, key, note, query={"uploads": ""},
                                          headers={**headers, "x-amz-checksum-algorithm": "SHA256"})
        return t.history.add(record)

    t.insist(begin)
    upload = {"uploadId": s3.parse(began["body"]).findtext("UploadId")}
    for number, size in [(1, 5 * MIB)] * (write["v"] % 2) + [(2, random.choice([100, 300_000]))] * 2:
        pieces = c.fresh(size)
        body = content.render(pieces)
        parts[number] = pieces, hashlib.md5(body).hexdigest(), base64.b64encode(hashlib.sha256(body).digest()).decode()
        t.insist(lambda g: c.simple("part", g, "PUT", MAIN, name, key=key, note=note, query={**upload, "partNumber": number},
                                    body=body, headers={"x-amz-checksum-sha256": parts[number][2]}))
        after_part()
    pieces, etags, sums = zip(*parts.values())
    write.update(etag=f"{hashlib.md5(bytes.fromhex(''.join(etags))).hexdigest()}-{len(parts)}", content=sum(pieces, []), parts=list(map(content.size, pieces)))
    named = "".join(f"<Part><PartNumber>{n}</PartNumber><ETag>{e}</ETag><ChecksumSHA256>{s}</ChecksumSHA256></Part>" for n, e, s in zip(parts, etags, sums))

    def complete(gateway):
        record, _, answer = c.send("complete", gateway, "POST", MAIN, name, key, {**note, "write": write, "if": None}, query=upload,
                                   body=f"<CompleteMultipartUpload>{named}</CompleteMultipartUpload>".encode())
        if ok(record):
            record["etag"] = s3.parse(answer).findtext("ETag").strip('"')
        return c.wrote(record)

    return complete


@scenario("--reclaim-after", "1s", eager=False, clients=False)
def resumed(t):
    """Most objects are deleted, and uploads with checksums are begun, some completed by gateways that die. After a restore all must complete."""
    lab, rng, c = t.lab, t.rng, t.clients
    names = [f"early/{n}" for n in range(40)]
    together(*(lambda name=name: t.insist(lambda g: c.put(g, MAIN, name, c.size(random))) for name in names))
    for name in names[:34]:
        t.insist(lambda g: c.delete(g, MAIN, name) if rng.random() < .7 else c.put(g, MAIN, name, 5000))
    c.large = False
    c.start()
    t.sleep(judge.FEW_SECONDS)
    uploads = together(*(lambda key=key: open_upload(t, key) for key in [c.root, c.keys["adder"]] * 20))
    victims = rng.sample(lab.gateways, 3)
    with t.span("apart", site=None):
        first = together(lambda: (time.sleep(.5), lab.do("kill", *(g.name for g in victims))),
                         *(lambda u=u: (time.sleep(random.uniform(.3, .7)), u(random.choice(victims)))[1] for u in uploads[:30]))[1:]
        t.start_all()
    t.history.event("figure", text=f"{sum(judge.outcome(r) == 'unknown' for r in first)} completions were cut short")
    lose(t, True, rng.choice([lab.metadata(), lab.catalog()]))
    for complete in [u for u, r in zip(uploads, first) if not ok(r)] + uploads[30:]:
        record = wait(SERVICE, lambda: (r := complete(c.gateway(rng)))["status"] in range(200, 500) and r)
        if not record or not ok(record):
            t.breach("uploads", f"an upload cannot be completed after a restore: {record and (judge.describe(record), record.get('message'))}")


@contextlib.contextmanager
def small_disks(t, nodes, size="40m"):
    """Gives each process a file system of its own."""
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

    move(["mount", "-t", "tmpfs", "-o", f"size={size}", "none"])
    try:
        yield
    finally:
        move(["umount", "-l"])


def crowd(lab, names):
    for name in names:
        with contextlib.suppress(OSError), open(lab.path(name) + "/other", "ab", 0) as file:
            while file.write(bytes(MIB)):
                pass


@scenario(eager=False, clients=False)
def cramped(t):
    """Other files take the last byte of two and all ledgers' disks. None ends, and reads and deletes go on. It takes root, as `crowded` does."""
    lab, c, ledgers = t.lab, t.clients, t.lab.names("ledger")
    victims = [f"victim/{n}" for n in range(32)]
    together(*(lambda name=name: t.insist(lambda g: c.put(g, MAIN, name, 1000)) for name in victims))

    def probe(gateway):
        name = victims.pop()
        return all(wait(SERVICE, lambda: ok(request(gateway, MAIN, name))) for request in (c.get, c.delete))

    c.large = False
    with t.span("apart", site=None), small_disks(t, ledgers, "128m"):
        t.heals()
        c.start()
        for full in (t.rng.sample(ledgers, 2), ledgers):
            t.history.event("fault", words=["crowd", *full])
            crowd(lab, full)
            t.sleep(40)
            if not all(together(*(lambda g=g: probe(g) for g in lab.gateways))) or lab.not_running():
                t.breach("full", f"with the disks of {len(full)} ledgers full, reads or deletes fail, or these have ended: {lab.not_running()}")
            for name in full:
                os.remove(lab.path(name) + "/other")
            t.history.event("mend", words=["crowd", *full])
            t.heals()
            t.serves(lab.sites, "after the disks had room again")
        c.stop()


@scenario("--reclaim-after", "15m", eager=False, clients=False)
def crowded(t):
    """Other files take the last byte of one, two and all sites' disks, and reads and deletes go on. It takes root: use `unshare -m`. `all` leaves it out."""
    lab, c = t.lab, t.clients
    victims = [f"victim/{n}" for n in range(64)]
    together(*(lambda name=name: t.insist(lambda g: c.put(g, MAIN, name, 300_000)) for name in victims))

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
            with beside(t, lambda: (crowd(lab, nodes), time.sleep(.5))):  # as a log would, it takes whatever comes free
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
