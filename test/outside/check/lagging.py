"""The scenario for slow parts."""

import contextlib
import os
import signal
import statistics
import threading
import time
from typing import Callable, Iterator

from clients import MAIN, MIB, ok
from scenarios import scenario
from trial import Trial, wait

DELAY = 3     # seconds. No sound lab takes so long, even on a starved machine
NOTICE = 60   # only catches a cluster that never notices


@contextlib.contextmanager
def lab_fault(t: Trial, verb: str, flag: str, amount: str, names: list[str]) -> Iterator[None]:
    t.lab.do(verb, *names, flag, amount)
    try:
        yield
    finally:
        t.lab.do(verb, *names, flag, "0")


@contextlib.contextmanager
def starved(t: Trial, name: str) -> Iterator[None]:
    """The process runs for a tenth of each second, which is too often for it to count as silent."""
    pid, over = next(p["pid"] for p in t.lab.ask("lab", "ps")["processes"] if p["name"] == name), threading.Event()

    def stutter() -> None:
        while not over.is_set():
            os.kill(pid, signal.SIGSTOP)
            over.wait(.8)
            os.kill(pid, signal.SIGCONT)
            time.sleep(.1)

    t.history.event("fault", words=["starve", name])
    thread = threading.Thread(target=stutter)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def names(t: Trial, subject: str) -> bool:
    """Says whether the status calls a site or a process late, or a node slow."""
    status = t.status()
    return (any(p["kind"] in ("site-late", "server-late") and p.get("subject") == subject for p in status["problems"])
            or any(n["name"] == subject and n.get("slow") for site in status["sites"] for n in site.get("nodes") or []))


def usual_time(t: Trial, spared: list) -> float:
    """The median time of some coded writes, each with a read of it at another gateway."""
    def once() -> float:
        name, began = f"timed/{next(t.history.numbers)}", time.monotonic()
        served = ok(t.clients.put(t.rng.choice(spared), MAIN, name, 2 * MIB)) and ok(t.clients.get(t.rng.choice(spared), MAIN, name))
        return time.monotonic() - began if served else float("inf")

    return statistics.median(once() for _ in range(7))


def trial_of(t: Trial, what: str, fault: contextlib.AbstractContextManager, hit: list[str], noticed: Callable[[], bool]) -> None:
    spared, stopped = [g for g in t.lab.gateways if g.name not in hit], [g.name for g in t.lab.gateways if g.name in hit]
    quiet = usual_time(t, spared)
    t.clients.avoid.update(stopped)
    with t.span("flawless", check="lagging", stopped=stopped, **{"while": f"with {what}"}), fault:
        if not wait(NOTICE, noticed):
            t.breach("lagging", f"the status does not show {what} after {NOTICE} s")
        took = usual_time(t, spared)
    text = f"with {what}, a write and its read took {took:.2f} s, and {quiet:.2f} s before"
    t.breach("lagging", text) if took > 2 * quiet + DELAY / 2 else t.history.event("figure", text=text)
    t.clients.avoid.difference_update(stopped)
    t.heals()


@scenario("--dead-after", "15m", eager=False)
def lagging(t: Trial) -> None:
    """One part at a time is late, narrow or starved. It must be noticed and gone round, and no request may fail."""
    lab, rng, by = t.lab, t.rng, f"{DELAY}s"
    t.clients.large = False
    site, other = rng.sample(lab.sites, 2)
    narrow, weak = rng.sample(lab.names("node"), 2)
    gateway, ledger = rng.choice(lab.names("gateway")), rng.choice(lab.names("ledger"))

    def leader() -> str:
        return next((g.get("leader", "") for g in t.status()["metadata"] if g.get("orders_log")), "")

    trial_of(t, "a narrow node", lab_fault(t, "narrow", "--rate", "20KB/s", [narrow]), [], lambda: names(t, narrow))
    trial_of(t, "a starved node", starved(t, weak), [], lambda: names(t, weak))
    trial_of(t, "a late gateway", lab_fault(t, "slow", "--by", by, [gateway]), [gateway], lambda: True)
    trial_of(t, "a late ledger", lab_fault(t, "slow", "--by", by, [ledger]), [], lambda: True)
    first = leader()
    trial_of(t, "a starved etcd leader", starved(t, first), [], lambda: leader() not in (first, ""))
    trial_of(t, "a site's late nodes", lab_fault(t, "slow", "--by", "2s", lab.names("node", site)), lab.names(site=site), lambda: names(t, site))
    trial_of(t, "a late site", lab_fault(t, "slow", "--by", "1500ms", [other]), lab.names(site=other), lambda: names(t, other))
