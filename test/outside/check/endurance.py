"""Scenarios in which faults never let up, and requests outlast repair and recoding. They end by opening the disks."""

import collections
import concurrent.futures
import contextlib
import heapq
import itertools
import random
import resource
import struct
import threading
import time
import urllib.parse

import judge
import s3
from clients import CYCLES, MAIN, MIB, ODD, ONCE, PUBLIC, ok, together
from lab import FIRST_SPARE
from scenarios import EAGER, break_process, break_site, leaders, mend, scenario
from trial import HEAL, SERVICE, wait

AT_ONCE = [word for flag in EAGER.items() for word in flag]
HEAD, FIRST_RESERVED = b"rgf\x02", 0xff00  # of a record in a node's file; of the stripes' numbers


# The disks.

def on_disks(lab):
    """Each fragment that is not of the ledgers' log, as (node, volume, position, stripe). A node zeroes the records that it erases."""
    found = set()
    for node in lab.names("node"):
        for path in lab.segments(node):
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                data, at = file.read(), -1
                while (at := data.find(HEAD, at + 1)) >= 0 and at + 43 <= len(data):
                    volume, position, stripe = struct.unpack_from(">IB18s", data, at + 20)
                    if f"/{volume}-{position}-" in path and int.from_bytes(stripe[-2:], "big") < FIRST_RESERVED:
                        found.add((node, volume, position, stripe.hex()))
    return found


def end_uploads(t, bucket):
    """Aborts the bucket's uploads, and says whether it had none."""
    c = t.clients
    record, _, body = c.send("odd", c.gateway(random), "GET", bucket, query={"uploads": ""})
    uploads = s3.parse(body).findall("Upload") if ok(record) else []
    for upload in uploads:
        c.send("odd", c.gateway(random), "DELETE", bucket, upload.findtext("Key"), query={"uploadId": upload.findtext("UploadId")})
    return record["status"] in (200, 404) and not uploads


def orphans(records):
    """How many parts were left in uploads whose bucket was deleted. No client can abort those, and gateways do only every ten minutes."""
    uploads = collections.defaultdict(list)
    for r in records:
        if r.get("upload") and r["bucket"] in CYCLES:
            uploads[r["upload"]].append(r)
    return sum(any(r["op"] == "part" and judge.outcome(r) != "refused" for r in requests)  # each has one part
               for requests in uploads.values() if not any(r["op"] in ("complete", "abort") and ok(r) for r in requests))


def disks(t):
    """Once the clients have stopped, the disks must come to hold each fragment of each object where `explain` says, and no other.

    Those objects may also have spare parities. A deleted one may not.
    """
    lab, c = t.lab, t.clients
    c.stop()
    t.heals()
    t.purge()
    for bucket in (MAIN, ONCE, *CYCLES, *c.versioned.buckets):
        wait(SERVICE, lambda: end_uploads(t, bucket))
    names = [f"{bucket}/{name}" for bucket in (MAIN, ONCE, PUBLIC, ODD, "regrow-set-aside", *CYCLES, *(f"cycle-{s}" for s in lab.sites))
             for name in listed(t, bucket)]

    def explain(name):
        return wait(SERVICE, lambda: lab.ask("explain", name)) or t.stuck("command", f"`regrow explain {name}` keeps failing")

    def agree():
        if "unreferenced-data" in t.problems():  # the writes of gateways that died can add up to that
            t.must("reclaim", "resume")
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            objects = list(pool.map(explain, names))
        wanted = {(f["node"], v["volume"], f["position"], stripe)
                  for o in objects for v in o["volumes"] for f in v["fragments"] for stripe in v["stripes"]}
        found, used = on_disks(lab), {stripe for *_, stripe in wanted}
        others = collections.Counter(stripe for *_, stripe in found if stripe not in used)
        traces = sum("-" in o["etag"] or not o["size"] for o in objects)  # such an object has one more stripe, which is not named
        seen.update(lacking=sorted(wanted - found), astray=sorted(f for f in found - wanted if f[3] in used and f[2] < FIRST_SPARE),
                    garbage=others.most_common()[::-1] if len(others) > traces + left else [], traces=traces, fragments=len(wanted))
        return not (seen["lacking"] or seen["astray"] or seen["garbage"])

    seen, left = {}, orphans(list(t.history.records))
    if wait(HEAL, agree, 5):
        t.history.event("figure", text=f"the disks hold the {seen['fragments']} fragments of {len(names)} objects, and no others")
    else:
        t.breach("disks", ", ".join(f"{len(seen[k])} {k} {seen[k][:6]}" for k in ("lacking", "astray", "garbage"))
                 + f", of which {seen['traces']} may be traces and {left} parts of deleted buckets")


def listed(t, bucket):
    keys = {}
    if not wait(SERVICE, lambda: t.clients.unjudged_list(t.clients.gateway(random), bucket, keys)):
        t.stuck("service", f"{bucket} cannot be listed")
    return [urllib.parse.unquote_plus(key) for key in keys]


def thin(t):
    """Deletes most new objects, so that there is much to free and little to explain."""
    c = t.clients
    c.stop()
    names = [name for name in listed(t, MAIN) if name.startswith(("new/", "race/", "own/", "fill/")) and t.rng.random() < .8]
    for n in range(0, len(names), 100):
        if not wait(SERVICE, lambda: set(c.bulk_delete(c.gateway(random), MAIN, names[n:n + 100]).get("results", {0: 0}).values()) == {"OK"}):
            t.stuck("service", "deletes keep failing")


# Faults that come in a stream.

def limit(t, fault, which, soft, names):
    """Lowers a limit of some processes, and returns what raises it again."""
    before = {}

    def lower(pid):
        with contextlib.suppress(ProcessLookupError):
            before[pid] = resource.prlimit(pid, which)
            resource.prlimit(pid, which, (soft, before[pid][1]))

    def lift():
        for pid, was in before.items():
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, which, was)
        t.history.event("mend", words=[fault, *names])

    t.lab.afflict(fault, names, lower)
    return lift


def disturb(t, kind, names):
    """A fault that costs no disk a byte."""
    lab = t.lab
    if kind == "no-files":
        return limit(t, kind, resource.RLIMIT_NOFILE, 3, names)
    if kind == "read-only":
        return limit(t, kind, resource.RLIMIT_FSIZE, 0, names)
    if kind == "restart":
        lab.do(kind, *names)
        return lambda: None
    if kind in ("slow", "slow-disk"):
        flag, value = ("--by", "900ms") if kind == "slow" else ("--factor", "8")
        lab.do(kind, *names, flag, value)
        return lambda: lab.do(kind, *names, flag, "0")
    lab.do(kind, *names)
    return lambda: lab.do("start" if kind == "kill" else "resume", *names)


def stream(t, seconds, losses, cuts=True):
    """Faults overlap, and none waits for healing. Any number of processes may be away, but only so many disks lose anything."""
    lab, rng = t.lab, t.rng
    busy, due, drained, order, end = set(), [], [], itertools.count(), time.monotonic() + seconds

    def mend_due(now):
        while due and due[0][0] <= now:
            _, _, names, undo = heapq.heappop(due)
            undo()
            busy.difference_update(names)

    def ended():
        for name in sorted(lab.not_running() - lab.stopped - busy):
            t.history.event("ended", name=name)
            lab.do("start", name)

    while time.monotonic() < end:
        t.sleep(.2, 1.6)
        mend_due(time.monotonic())
        ended()
        site, lasts = rng.choice(lab.sites), rng.choice([.5, 2, 4, 5, 6, 8, 12])
        aim = rng.choices(["nodes", "loss", "healer", "gateway", "meta", "ledger", "site", "drain"], [10, 3, 3, 2, 2, 3, .7 * cuts, 1])[0]
        names = {"nodes": rng.sample(lab.names("node", site), rng.choice([1, 1, 2, 3, 5])), "site": ["a site"],
                 "loss": [rng.choice(lab.names("node", site))], "drain": [f"drain {site}"], "meta": rng.sample(lab.names("meta"), 2),
                 "ledger": rng.sample(lab.names("ledger"), rng.choice([1, 2, 3])),
                 "healer": [rng.choice(lab.names("healer", site))], "gateway": [rng.choice(lab.names("gateway", site))]}[aim]
        if busy.intersection(names) or aim == "loss" and not losses:
            continue
        if aim == "nodes":
            undo = disturb(t, rng.choice(["kill", "kill", "pause", "pause", "hang", "fail", "slow", "slow-disk", "no-files", "read-only", "restart"]), names)
        elif aim == "loss":
            losses -= 1
            break_process(t, names[0], ["destroy", "destroy", "old-disk", "rot"])
            undo = lambda name=names[0]: name not in lab.stopped or lab.do("start", name)
        elif aim == "ledger" and rng.random() < .4:
            lab.do("destroy", *names)
            undo = lambda names=names: lab.do("start", *names)
        elif aim == "site":
            undo, lasts = break_site(t, site, ("cut", "deaf", "mute")), 2 * lasts
        elif aim == "drain":
            node = rng.choice(lab.names("node", site))
            lab.operate("drain", node, timeout=4)
            undo = lambda node=node: drained.append(node) or lab.operate("drain", "--cancel", node, timeout=4)
        else:
            undo = disturb(t, rng.choice(["kill", "pause", "pause", "no-files"] + ["read-only"] * (aim != "gateway")), names)
        busy.update(names)
        heapq.heappush(due, (time.monotonic() + lasts, next(order), names, undo))
    mend_due(float("inf"))
    t.start_all()
    for node in set(drained):
        wait(SERVICE, lambda: lab.operate("drain", "--cancel", node).returncode == 0)


def at_pace(seconds, size):
    """Spreads a body over so many seconds."""
    began = time.monotonic()
    return lambda done: time.sleep(max(began + seconds * done / size - time.monotonic(), 0))


@contextlib.contextmanager
def beside(t, *turns):
    """Repeats each turn in a thread of its own, and lets the last ones end."""
    stop = threading.Event()
    thread = threading.Thread(target=together, args=[lambda turn=turn: [turn() for _ in iter(stop.is_set, True)] for turn in turns], daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


@scenario(*AT_ONCE, "--dead-after", "3s")
def churn(t):
    """Faults in a stream, with no wait for healing, under slow uploads and downloads, while garbage is freed at once."""
    c, size = t.clients, 130 * MIB

    def slowly():
        name = f"slow/{random.randrange(2)}"
        if not ok(c.put(c.gateway(random), MAIN, name, size, dawdle=at_pace(25, size))):
            time.sleep(3)
        c.get(c.gateway(random), MAIN, name, dawdle=at_pace(10, size))

    t.sleep(5)
    with t.span("apart", site=None), beside(t, slowly):
        stream(t, 100, losses=10)
        t.heals()
    thin(t)
    disks(t)


@scenario(*AT_ONCE, "--node-capacity", "32MiB")
def brim(t):
    """The disks stay all but full under a stream of faults, so that stripes, packs and repairs are refused and tried again."""
    c, kept = t.clients, []
    c.large = False

    def fill():
        name, gateway = f"fill/{next(t.history.numbers)}", c.gateway(random)
        if random.random() < .2:
            c.upload(random.Random(), gateway.site, MAIN, name, [5 * MIB, 5 * MIB + 1, 99])
            record = c.get(gateway, MAIN, name, "HEAD")
        else:
            record = c.put(gateway, MAIN, name, random.choice([100_000, MIB, 3 * MIB, 20 * MIB]))
        kept.append(name)
        if record["status"] == 507:
            refusals.append(record)
            c.bulk_delete(gateway, MAIN, [kept.pop(random.randrange(len(kept))) for _ in range(min(len(kept), 3))])
        time.sleep(0 if ok(record) else .5)

    refusals = []
    with t.span("apart", site=None):
        with beside(t, *[fill] * 8):
            if not wait(SERVICE, lambda: refusals):
                t.history.event("doubt", text="the disks were never full")
            stream(t, 80, losses=6, cuts=False)
        t.history.event("figure", text=f"{len(refusals)} of the fillers' writes got 507")
        thin(t)
    disks(t)


@scenario(*AT_ONCE, "--node-capacity", "4GiB", eager=False)
def patient(t):
    """Slow uploads must outlast the repair of their stripes, and slow downloads their recoding. One object has hundreds of parts."""
    lab, rng, c = t.lab, t.rng, t.clients
    c.large, size = False, 130 * MIB
    site, *others = rng.sample(lab.sites, len(lab.sites))
    c.avoid.update(lab.names("gateway", site))

    def must(record, when):
        if not ok(record):
            t.breach("slow", f"a slow request failed {when}: {judge.describe(record)} {record.get('message') or record.get('broken')}")

    with t.span("apart", site=None):
        undo = break_site(t, site, ("cut",))
        t.serves(others)
        narrow = t.insist(lambda g: c.put(g, MAIN, "narrow", size))
        paged = wait(SERVICE, lambda: (r := c.assemble(random, "paged", [("narrow", narrow["write"], n * 99_991, 5 * MIB) for n in range(258)])) and ok(r) and r)
        if not paged:
            t.stuck("service", "an upload of 258 parts keeps failing with one site out")
        undo()
        recoded, deadline = threading.Event(), time.monotonic() + HEAL

        def download(name):
            def dawdle(done):
                if done - marks[-1] >= 256 << 10:
                    marks.append(done)
                    recoded.wait(.8)
            marks = [0]
            must(c.get(c.gateway(random), MAIN, name, span=None if name == "narrow" else f"{1100 * MIB}-{1230 * MIB}", dawdle=dawdle), "over recoding")

        def upload(n):
            def dawdle(done):
                if done > 50 * MIB:
                    recoded.wait(4 if done < 120 * MIB else 15)
            must(c.put(c.gateway(random), MAIN, f"slow/{n}", size, dawdle=dawdle), "over repair")

        def faults():
            try:
                t.sleep(10)
                for s in lab.sites:
                    nodes = rng.sample(lab.names("node", s), 2)
                    mends = [break_process(t, nodes[0], ["destroy"]), break_process(t, nodes[1], ["old-disk", "rot", "kill", "fail"]),
                             break_process(t, leaders(t).get(s) or lab.names("healer", s)[0], ["kill", "pause"])]
                    t.sleep(8)
                    mend(t, mends)
                t.heals()
                if not wait(deadline - time.monotonic(), lambda: all(
                        len(v["sites"]) == 4 for name in ("narrow", "paged") for v in (lab.ask("explain", f"{MAIN}/{name}") or {"volumes": [{"sites": []}]})["volumes"]), 3):
                    t.history.event("doubt", text="the objects were not recoded in time")
                t.sleep(8)
            finally:
                recoded.set()

        together(faults, *[lambda name=name: download(name) for name in ("narrow", "paged")], *[lambda n=n: upload(n) for n in range(2)])
    for _ in range(100):
        c.glance(rng, c.gateway(rng), "paged", paged["write"])
    must(c.get(c.gateway(rng), MAIN, "paged"), "after recoding")
    t.insist(lambda g: c.delete(g, MAIN, "paged"))
    c.avoid.clear()
    thin(t)
    disks(t)
