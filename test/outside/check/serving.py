"""Scenarios for the gateways' disk cache and for the bill."""

import contextlib
import glob
import os
import random
import shutil

from clients import MAIN, MIB, together
from lab import ProvesNothing
from scenarios import restart, scenario


def cache_files(t, gateway):
    return sorted(glob.glob(t.lab.path(gateway) + "/cache/*"))


def spoil(t, gateway, how):
    """Does something to the files of a running gateway's cache."""
    rng = t.rng
    for path in cache_files(t, gateway):
        with contextlib.suppress(FileNotFoundError), open(path, "r+b") as file:
            size, handle = os.path.getsize(path) or 1, file.fileno()
            if how == "rot":
                for _ in range(300):
                    os.pwrite(handle, rng.randbytes(1), rng.randrange(size))
            elif how == "shift":  # by whole slots, so that sound blocks lie under the names of others
                os.pwrite(handle, os.pread(handle, 8 * MIB, 8192), 8192 + rng.randint(1, 20) * (65536 + 128))
            elif how == "cut short":
                file.truncate(rng.randrange(size))
            elif how == "another's":
                other = rng.choice([g for g in t.lab.names("gateway") if g != gateway])
                shutil.copyfile(os.path.join(t.lab.path(other), "cache", os.path.basename(path)), path)
            else:
                os.remove(path)
    t.history.event("fault", words=["cache", how, gateway])


def disk_hits(t):
    return sum(g["disk_hit_bytes"] for g in t.lab.ask("cache", "status")["gateways"])


@scenario("--disk-cache", "100MB", "--cache", "0", clients=False)
def cached(t):
    """The gateways' disk caches rot, shift, shrink, change places and vanish under reads, and outlast a kill."""
    lab, gateways = t.lab, t.lab.names("gateway")
    t.stock()
    t.clients.large = False
    t.clients.start()
    for how in t.rng.sample(["rot", "shift", "cut short", "another's", "remove"], 5):
        lab.operate("cache", "fetch", f"{MAIN}/shelf/", "--site", t.rng.choice(lab.sites), "--for", "1m")
        for gateway in gateways:
            spoil(t, gateway, how)
        with t.span("flawless", check="cache", stopped=[], **{"while": f"with spoiled caches ({how})"}):
            t.ranges(lab.sites, f"with spoiled caches ({how})", copies=False)
    if not disk_hits(t):
        raise ProvesNothing("no read was served from a disk cache")
    t.clients.stop()
    name, site = t.clients.shelve(t.insist(lambda g: t.clients.put(g, MAIN, "ahead", 3 * MIB)))["key"], t.rng.choice(lab.sites)
    for gateway in gateways:
        spoil(t, gateway, "remove")
    t.must("cache", "fetch", f"{MAIN}/{name}", "--site", site)
    with t.span("apart", site=None):
        restart(t, gateways)
        t.heals()
    t.insist(lambda _: t.clients.get(t.clients.gateway(t.rng, site), MAIN, name, span="0-"))
    if disk_hits(t) < 2 * MIB:
        t.breach("cache", f"of 3 MiB that were fetched ahead, {disk_hits(t)} bytes came from the disk after a restart")


@scenario("--cache", "0", "--catalog-groups", "1", clients=False, eager=False)
def billed(t):
    """The bill is held against the link meter over writes and reads, and must not shrink when every gateway is killed and some are erased."""
    lab, c = t.lab, t.clients

    def figures():
        t.sleep(15)
        bill = lab.ask("bill")
        return bill["cross_site_bytes"], sum(b["cross_site_bytes"] for b in bill["buckets"] if b["name"] == MAIN), lab.ask("lab", "links")["total_bytes"]

    def work(gateway):
        for n in range(12):
            c.put(gateway, MAIN, f"data/{gateway.name}/{n}", [20_000, 300_000, 20 * MIB][n % 3])
            c.get(c.gateway(random), MAIN, f"data/{gateway.name}/{n}")

    before = figures()
    together(*(lambda g=g: work(g) for g in lab.gateways))
    after = figures()
    charged, bucket, metered = (b - a for a, b in zip(before, after))
    text = f"{charged} bytes were billed, {bucket} of them to the bucket, and the links carried {metered}"
    t.breach("bill", text) if abs(charged / metered - 1) > .03 or not .9 < bucket / charged <= 1 else t.history.event("figure", text=text)
    with t.span("apart", site=None):
        lab.do("destroy", *(t.rng.choice(lab.names("gateway", site)) for site in lab.sites))
        lab.do("kill", *lab.names())
        t.heals()
    again = figures()
    if again[0] < after[0] or not after[1] <= again[1] < 1.01 * after[1]:
        t.breach("bill", f"the bill and the bucket's part were {after[:2]}, and are {again[:2]} after a restart")
