"""Scenarios for restores that are broken off, and the labs of releases before 0.3.0."""

import concurrent.futures
import contextlib
import random
import re
import subprocess
import threading
import time

from clients import MAIN, ok, together
from corners import open_upload
from lab import ProvesNothing
from scenarios import lose, mend, node_states, repaired, scattered, scenario
from trial import SERVICE, wait


def unanswered(t):
    """Acknowledged keys are overwritten by gateways that die meanwhile: some before all nodes have the bytes, and some after the commit."""
    lab, c = t.lab, t.clients
    victims, names = t.rng.sample(lab.gateways, 3), [f"unanswered/{next(t.history.numbers)}" for _ in range(60)]
    first = together(*(lambda name=name: t.insist(lambda g: c.put(g, MAIN, name, c.size(random))) for name in names))
    usual = sorted(r["ret"] - r["call"] for r in first)[len(first) // 2]

    def overwrite(name):
        time.sleep(random.uniform(0, usual))
        return c.put(random.choice(victims), MAIN, name, c.size(random))

    second = together(lambda: (time.sleep(usual), lab.do("kill", *(g.name for g in victims))), *(lambda name=name: overwrite(name) for name in names))[1:]
    t.start_all()
    return sum(r["sent"] and not r["status"] for r in second)


@scenario()
def again(t):
    """Overwrites get no answer, all metadata is lost, and its restore is killed later each time until one ends."""
    t.clients.large, counts = False, []
    for erase in t.rng.sample([True, False], 2):
        lose(t, erase, t.lab.metadata(), meanwhile=lambda: counts.append(unanswered(t)), kills=[.5 * 1.25 ** n for n in range(16)])
    killed = sum(r.get("event") == "command" and r["exit"] == -9 for r in list(t.history.records))
    t.history.event("figure" if sum(counts) and killed else "doubt", text=f"{sum(counts)} overwrites got no answer, and {killed} restores were killed")


def release_of(program):
    return re.search(r"\d+\.\d+\.\d+", subprocess.run([program, "version"], capture_output=True, text=True).stdout).group()


def stragglers(t, earlier):
    """Commands, a node and a gateway of the earlier release are refused."""
    lab, c = t.lab, t.clients
    node, gateway = t.rng.choice(lab.names("node")), t.rng.choice(lab.gateways)
    lab.do("kill", node, gateway.name)
    lab.binary = earlier
    try:
        for words in [("repair", "pause"), ("key", "create", "--read", MAIN), ("bucket", "public", MAIN)]:
            if lab.operate(*words, timeout=20).returncode == 0:
                t.breach("upgrade", f"the earlier release's `regrow {' '.join(words)}` was accepted")
        lab.operate("lab", "start", node, gateway.name, timeout=20)
    finally:
        lab.binary = lab.upgrade
    t.sleep(10)
    t.history.event("figure", text=f"{len({node, gateway.name} - lab.not_running())} of 2 processes of the earlier release stayed up")
    if ok(c.put(gateway, MAIN, "straggler", 300_000, patience=10)) or ok(c.get(gateway, MAIN, c.shelf[0][0], patience=10)):
        t.breach("upgrade", f"{gateway.name} serves with the earlier release")
    if node_states(t).get(node, {}).get("state") == "up":
        t.breach("upgrade", f"{node} is used with the earlier release")
    lab.do("kill", node, gateway.name)


@contextlib.contextmanager
def uploads_across(t, count=8):
    """Uploads get their first part before the block, and the rest after it."""
    sent, go_on = threading.Semaphore(0), threading.Event()
    with concurrent.futures.ThreadPoolExecutor(count) as pool:
        uploads = [pool.submit(open_upload, t, t.clients.root, lambda: (sent.release(), go_on.wait())) for _ in range(count)]
        try:
            if not all(sent.acquire(timeout=SERVICE) for _ in uploads):
                raise ProvesNothing("an upload did not get its first part")
            yield
        finally:
            go_on.set()
    for upload in uploads:
        if not wait(SERVICE, lambda: ok(upload.result()(t.clients.gateway(t.rng)))):
            return t.breach("uploads", "an upload that was open across the upgrade cannot be completed")


@scenario(clients=False, eager=False)
def reopen(t):
    """The release before 0.3.0 that --earlier gives fills a lab, which is stopped and must open whole. Then old processes start, old data is encrypted, nodes die, and a restore."""
    lab, c, earlier = t.lab, t.clients, t.lab.binary
    t.stock()
    c.large = False
    c.start(only_browse=release_of(earlier) == "0.1.0", versions=False)
    t.sleep(15)
    c.stop()
    t.heals()
    with t.span("apart", site=None):
        with uploads_across(t):
            lab.down()
            lab.binary = lab.upgrade
            lab.up([])
            c.gateways = lab.gateways
            before = wait(SERVICE, lambda: repaired(t))["rebuilt_bytes"]
            t.heals()
        t.sweep(lab.sites, "after the upgrade")
        t.ranges(lab.sites, "after the upgrade")
        if repaired(t)["rebuilt_bytes"] > before:
            t.breach("upgrade", f"the upgrade rebuilt {repaired(t)['rebuilt_bytes'] - before} bytes")
        stragglers(t, earlier)
        t.heals()
        c.start()
        t.must("encrypt", "--start")
        mend(t, scattered(t, 10))
        t.heals()
    lose(t, True, t.rng.choice([lab.metadata(), lab.catalog()]))
